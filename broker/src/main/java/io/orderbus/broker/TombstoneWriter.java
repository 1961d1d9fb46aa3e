package io.orderbus.broker;

import io.orderbus.archive.stream.Archive;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Stores the tombstones of deleted streams, without which a restore revives them. Every broker does
 * so, and waits for no deletion of an object.
 */
final class TombstoneWriter {
  private static final int MAX_RUNNING_COUNT = 8;

  private final Archive archive;
  private final Queue<Integer> queuedStreamIds = new ArrayDeque<>();
  private int runningCount;

  TombstoneWriter(Archive archive) {
    this.archive = archive;
  }

  void storeTombstone(int streamId) {
    queuedStreamIds.add(streamId);
    startNextPut();
  }

  private void startNextPut() {
    if (runningCount < MAX_RUNNING_COUNT && !queuedStreamIds.isEmpty()) {
      runningCount++;
      archive.storeTombstone(
          queuedStreamIds.remove(),
          () -> {
            runningCount--;
            startNextPut();
          });
    }
  }
}
