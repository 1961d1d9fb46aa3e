package io.orderbus.transport.netty;

import java.util.List;

/**
 * Keeps the sockets on the event loop while it can absorb a burst, because a hand-off between
 * threads costs a wake-up. Above that load, it moves sockets from the busiest thread to the least
 * busy one. A load is in bytes per second: CPU time says nothing about a thread that batches. See
 * journal/socket-thread.md.
 */
final class SocketBalancer implements SocketPlacement {
  /** A move must lower the busiest thread's load by this fraction, so that noise moves nothing. */
  private static final double MIN_GAIN = 0.05;

  @Override
  public int[] assignThreads(List<Load> loads, int allThreadCount) {
    int threadCount = Math.min(allThreadCount, Switches.threadCount + 1);
    int[] indexes = new int[loads.size()];
    double[] threadLoads = new double[threadCount];
    for (int socket = 0; socket < indexes.length; socket++) {
      Load load = loads.get(socket);
      indexes[socket] = load.threadIndex() < threadCount ? load.threadIndex() : 0;
      threadLoads[indexes[socket]] += load.bytesPerSecond();
      threadLoads[0] += Switches.protocolShare * load.bytesPerSecond();
    }
    for (int socket = 0; socket < indexes.length; socket++) {
      double rate = loads.get(socket).bytesPerSecond();
      if (indexes[socket] != 0
          && (rate < Switches.splitBytes / 200
              || threadLoads[0] + rate < Switches.splitBytes / 2)) {
        threadLoads[indexes[socket]] -= rate;
        threadLoads[0] += rate;
        indexes[socket] = 0;
      }
    }
    relieveBusiestThread(loads, indexes, threadLoads);
    return indexes;
  }

  private static void relieveBusiestThread(List<Load> loads, int[] indexes, double[] threadLoads) {
    int busiest = 0;
    int leastBusy = 0;
    for (int thread = 1; thread < threadLoads.length; thread++) {
      busiest = threadLoads[thread] > threadLoads[busiest] ? thread : busiest;
      leastBusy = threadLoads[thread] < threadLoads[leastBusy] ? thread : leastBusy;
    }
    if (threadLoads[busiest] < Switches.splitBytes) {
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
