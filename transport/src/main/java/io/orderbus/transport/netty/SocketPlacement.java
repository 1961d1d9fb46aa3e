package io.orderbus.transport.netty;

import java.util.List;

/** Selects the thread of each socket. Thread 0 is the event loop itself. */
interface SocketPlacement {
  /** A socket's current thread, and its recent input plus output, weighted by their cost. */
  record Load(int threadIndex, double bytesPerSecond) {}

  /** Moves every socket each time, so that a warm-up takes all the code paths. */
  SocketPlacement ROTATING =
      (loads, threadCount) ->
          loads.stream().mapToInt(load -> (load.threadIndex() + 1) % threadCount).toArray();

  /** Returns the rate below which a socket on the event loop is left out of the loads. */
  default double getMinBytesPerSecond() {
    return 0;
  }

  /** Returns a thread index below {@code threadCount} for each of {@code loads}. */
  int[] assignThreads(List<Load> loads, int threadCount);
}
