package io.orderbus.rig.load;

import io.orderbus.rig.plan.WorkerPlan;
import java.nio.ByteBuffer;
import java.util.List;

/** Sends the orders of some producers of a worker, and skips those due while it was suspended. */
final class SenderTask implements Task {
  private static final long REQUEST_POLL_INTERVAL_NANOS = 1_000_000;

  /** After a restart, orders count from this time on even if a producer has not opened yet. */
  private static final long MAX_REOPEN_NANOS = 2_000_000_000L;

  private final WorkerContext context;
  private final WorkerPlan worker;
  private final OrderProducer[] producers;
  private final WorkerStartRecorder startRecorder;
  private final ByteBuffer payloadBuffer;
  private final long reopenDeadlineNanos;
  private long runningVersion;
  private long nextRequestPollNanoTime = System.nanoTime();

  SenderTask(
      WorkerContext context,
      WorkerPlan worker,
      List<OrderProducer> producers,
      WorkerStartRecorder startRecorder) {
    this.startRecorder = startRecorder;
    this.context = context;
    this.worker = worker;
    this.producers = producers.toArray(OrderProducer[]::new);
    this.payloadBuffer =
        ByteBuffer.allocate(
            context.plan().workload().streamGroups().stream()
                .mapToInt(group -> group.size().getMaxBytes())
                .max()
                .orElseThrow());
    this.reopenDeadlineNanos = context.control().getNowNanos() + MAX_REOPEN_NANOS;
    this.runningVersion = context.control().getPhase() == Phase.CONNECT ? 0 : -1;
  }

  @Override
  public boolean pollWork(Phase phase) {
    long nowNanos = context.control().getNowNanos();
    if (System.nanoTime() - nextRequestPollNanoTime >= 0) {
      nextRequestPollNanoTime = System.nanoTime() + REQUEST_POLL_INTERVAL_NANOS;
      for (OrderProducer producer : producers) {
        producer.pollRequests(phase, nowNanos);
      }
    }
    if (phase == Phase.CONNECT) {
      return false;
    }
    // Read after the clock, so that a time from after a pause never meets a version from before it.
    long version = context.control().getSuspensionVersion(worker);
    if (version != runningVersion) {
      skipOrdersAndResume(version, nowNanos);
      return false;
    }
    boolean hasSent = false;
    for (OrderProducer producer : producers) {
      if (producer.getNextSendNanos() <= nowNanos) {
        producer.sendOrder(payloadBuffer);
        hasSent = true;
      }
    }
    return hasSent;
  }

  /** Returns how long the thread may sleep before the next order or request poll is due. */
  long getIdleNanos() {
    long nowNanos = context.control().getNowNanos();
    long wakeNanos = nowNanos + REQUEST_POLL_INTERVAL_NANOS;
    for (OrderProducer producer : producers) {
      wakeNanos = Math.min(wakeNanos, producer.getNextSendNanos());
    }
    return wakeNanos - nowNanos;
  }

  @Override
  public boolean hasCompleted(Phase phase) {
    for (OrderProducer producer : producers) {
      if (!producer.hasCompleted(phase)) {
        return false;
      }
    }
    return true;
  }

  /** Resumes only after a quick pass, so that skipping a long backlog delays no sent order. */
  private void skipOrdersAndResume(long version, long nowNanos) {
    for (OrderProducer producer : producers) {
      producer.skipOrdersUntil(nowNanos);
    }
    if (version % 2 == 0
        && (hasCompleted(Phase.CONNECT) || nowNanos >= reopenDeadlineNanos)
        && context.control().getNowNanos() - nowNanos < REQUEST_POLL_INTERVAL_NANOS) {
      runningVersion = version;
      startRecorder.addRunningSender(version, nowNanos);
    }
  }
}
