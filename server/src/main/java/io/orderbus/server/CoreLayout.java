package io.orderbus.server;

import java.util.BitSet;

/**
 * Divides the cores of a process among its threads. The event loop has thread number 0, and the
 * socket threads follow. Each of those can be pinned to a core of its own.
 *
 * @param startsAtLastCore whether the socket threads take their cores from the last one down. A
 *     target's do, so that it can share all but its first core with a broker.
 * @param pinnedNumbers the numbers of the threads that should be pinned
 */
record CoreLayout(BitSet cores, boolean startsAtLastCore, BitSet pinnedNumbers) {
  /** With fewer, the background threads need the first core too. */
  private static final int MIN_CORE_COUNT = 3;

  /** The event loop is the limit beyond these. */
  private static final int MAX_SOCKET_THREAD_COUNT = 4;

  /**
   * Returns how many socket threads a broker or target with {@code coreCount} cores gets. They
   * leave one core to the loop, one to the uploads, and one to the disk or to another server's
   * socket thread. See journal/hot-stream.md.
   */
  static int countSocketThreads(int coreCount) {
    return Math.clamp(coreCount - MIN_CORE_COUNT, 0, MAX_SOCKET_THREAD_COUNT);
  }

  BitSet getIoThreadCores(int threadNumber) {
    if (!isPinned(threadNumber)) {
      return cores;
    }
    int[] numbers = cores.stream().toArray();
    BitSet result = new BitSet();
    result.set(
        numbers[
            threadNumber > 0 && startsAtLastCore ? numbers.length - threadNumber : threadNumber]);
    return result;
  }

  /** With the fewest cores, the others belong to the uploads of a broker beside this target. */
  BitSet getWalWriterCores() {
    return cores.cardinality() == MIN_CORE_COUNT ? getIoThreadCores(0) : cores;
  }

  /** Returns the cores other than the first and those of the pinned threads. */
  BitSet getBackgroundCores() {
    BitSet result = (BitSet) cores.clone();
    if (cores.cardinality() >= MIN_CORE_COUNT) {
      result.clear(cores.nextSetBit(0));
      pinnedNumbers.stream()
          .filter(this::isPinned)
          .forEach(number -> result.andNot(getIoThreadCores(number)));
    }
    return result;
  }

  private boolean isPinned(int threadNumber) {
    // The cores can have become fewer since the socket threads started.
    if (!pinnedNumbers.get(threadNumber)
        || threadNumber > countSocketThreads(cores.cardinality())) {
      return false;
    }
    // With more cores, a loaded loop polls, and so keeps its core unless a socket thread wakes.
    return cores.cardinality() == MIN_CORE_COUNT
        || (cores.cardinality() > MIN_CORE_COUNT && pinnedNumbers.nextSetBit(1) > 0);
  }
}
