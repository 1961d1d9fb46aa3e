package io.orderbus.transport.netty;

import java.util.List;

/**
 * Keeps the sockets on the event loop while it can absorb a burst, because a hand-off between
 * threads costs a wake-up. Above that load, it moves sockets from the busiest thread to the least
 * busy one. A load is in bytes per second: CPU time says nothing about a thread that batches. See
 * journal/socket-thread.md.
 */
final class SocketBalancer implements SocketPlacement {
  /**
   * A thread with less keeps its sockets. With TLS, this is about a third of a core, so a burst of
   * three times the rate fits.
   */
  private static final double MAX_THREAD_LOAD = 600e6;

  /** The event loop's own work for each byte of any socket, relative to that socket's. */
  private static final double PROTOCOL_LOAD_FACTOR = 0.5;

  /** A socket with less returns to the event loop, however busy that is. */
  private static final double MIN_SOCKET_LOAD = 3e6;

  /** A move must lower the busiest thread's load by this fraction, so that noise moves nothing. */
  private static final double MIN_GAIN = 0.05;

  /** Thousands of quiet clients then cost nothing here. */
  @Override
  public double getMinBytesPerSecond() {
    return MIN_SOCKET_LOAD / 10;
  }

  @Override
  public int[] assignThreads(List<Load> loads, int threadCount) {
    int[] indexes = loads.stream().mapToInt(Load::threadIndex).toArray();
    double[] threadLoads = new double[threadCount];
    for (Load load : loads) {
      threadLoads[load.threadIndex()] += load.bytesPerSecond();
      threadLoads[0] += PROTOCOL_LOAD_FACTOR * load.bytesPerSecond();
    }
    returnSocketsToLoop(loads, indexes, threadLoads);
    relieveBusiestThread(loads, indexes, threadLoads);
    return indexes;
  }

  private static void returnSocketsToLoop(List<Load> loads, int[] indexes, double[] threadLoads) {
    for (int socket = 0; socket < indexes.length; socket++) {
      double rate = loads.get(socket).bytesPerSecond();
      if (indexes[socket] != 0
          && (rate < MIN_SOCKET_LOAD || threadLoads[0] + rate < MAX_THREAD_LOAD / 2)) {
        threadLoads[indexes[socket]] -= rate;
        threadLoads[0] += rate;
        indexes[socket] = 0;
      }
    }
  }

  private static void relieveBusiestThread(List<Load> loads, int[] indexes, double[] threadLoads) {
    int busiest = 0;
    int leastBusy = 0;
    for (int thread = 1; thread < threadLoads.length; thread++) {
      busiest = threadLoads[thread] > threadLoads[busiest] ? thread : busiest;
      leastBusy = threadLoads[thread] < threadLoads[leastBusy] ? thread : leastBusy;
    }
    if (threadLoads[busiest] < MAX_THREAD_LOAD) {
      return;
    }
    int bestSocket = -1;
    double bestLoad = threadLoads[busiest] * (1 - MIN_GAIN);
    for (int socket = 0; socket < indexes.length; socket++) {
      double rate = loads.get(socket).bytesPerSecond();
      double load = Math.max(threadLoads[busiest] - rate, threadLoads[leastBusy] + rate);
      if (indexes[socket] == busiest && load < bestLoad) {
        bestSocket = socket;
        bestLoad = load;
      }
    }
    if (bestSocket >= 0) {
      indexes[bestSocket] = leastBusy;
    }
  }
}
