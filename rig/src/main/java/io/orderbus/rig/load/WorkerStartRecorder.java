package io.orderbus.rig.load;

import io.orderbus.rig.history.HistoryFiles;
import io.orderbus.rig.plan.WorkerPlan;

/**
 * Records a worker's start once all its senders run, so that no order is skipped after it.
 * Thread-safe.
 */
final class WorkerStartRecorder {
  private final HistoryFiles files;
  private final WorkerPlan worker;
  private final int senderCount;
  private long suspensionVersion = -1;
  private int runningSenderCount;
  private long startNanos = Long.MIN_VALUE;

  WorkerStartRecorder(HistoryFiles files, WorkerPlan worker, int senderCount) {
    this.files = files;
    this.worker = worker;
    this.senderCount = senderCount;
  }

  /**
   * Notes that a sender sends the orders from {@code nowNanos} on, in suspension {@code version}.
   */
  synchronized void addRunningSender(long version, long nowNanos) {
    if (version > suspensionVersion) {
      suspensionVersion = version;
      runningSenderCount = 0;
    }
    startNanos = Math.max(startNanos, nowNanos);
    if (version == suspensionVersion && ++runningSenderCount == senderCount) {
      files.recordWorkerStart(worker, startNanos);
    }
  }
}
