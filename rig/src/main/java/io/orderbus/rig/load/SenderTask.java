package io.orderbus.rig.load;

import io.orderbus.rig.plan.Schedule;
import io.orderbus.rig.plan.WorkerPlan;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Sends the orders of some producers of a worker, and skips those due while it was suspended. */
final class SenderTask implements Task {
  private static final long REQUEST_POLL_INTERVAL_NANOS = 1_000_000;

  /** After a restart, orders count from this time on even if a producer has not opened yet. */
  private static final long MAX_REOPEN_NANOS = 2_000_000_000L;

  /** Bounds the time between two checks of the suspension and of the requests. */
  private static final int MAX_ORDERS_PER_POLL = 64;

  private final WorkerContext context;
  private final WorkerPlan worker;
  private final List<OrderProducer> producers;
  private final PriorityQueue<OrderProducer> producersBySendTime =
      new PriorityQueue<>(Comparator.comparingLong(OrderProducer::getNextSendNanos));
  private final RequestPoller requests;
  private final WorkerStartRecorder startRecorder;
  private final ByteBuffer payloadBuffer;
  private final long reopenDeadlineNanos;
  private int incompleteIndex;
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
    this.producers = producers;
    producersBySendTime.addAll(producers);
    requests = new RequestPoller(producers);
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
      requests.pollRequests(phase, nowNanos);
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
    int sentCount = 0;
    for (; sentCount < MAX_ORDERS_PER_POLL && getNextSendNanos() <= nowNanos; sentCount++) {
      OrderProducer producer = producersBySendTime.remove();
      producer.sendOrder(payloadBuffer);
      producersBySendTime.add(producer);
      requests.addProducer(producer);
    }
    return sentCount > 0;
  }

  /** Returns how long the thread may sleep before the next order or request poll is due. */
  long getIdleNanos() {
    long nowNanos = context.control().getNowNanos();
    return Math.min(nowNanos + REQUEST_POLL_INTERVAL_NANOS, getNextSendNanos()) - nowNanos;
  }

  private long getNextSendNanos() {
    OrderProducer first = producersBySendTime.peek();
    return first == null ? Schedule.END : first.getNextSendNanos();
  }

  @Override
  public boolean hasCompleted(Phase phase) {
    // The search starts at the last incomplete producer, so that most calls visit only that one.
    for (int count = 0; count < producers.size(); count++) {
      if (!producers.get(incompleteIndex).hasCompleted(phase)) {
        return false;
      }
      incompleteIndex = (incompleteIndex + 1) % producers.size();
    }
    return true;
  }

  /** Resumes only after a quick pass, so that skipping a long backlog delays no sent order. */
  private void skipOrdersAndResume(long version, long nowNanos) {
    while (getNextSendNanos() < nowNanos) {
      OrderProducer producer = producersBySendTime.remove();
      producer.skipOrdersUntil(nowNanos);
      producersBySendTime.add(producer);
      requests.addProducer(producer);
    }
    if (version % 2 == 0
        && (nowNanos >= reopenDeadlineNanos || hasCompleted(Phase.CONNECT))
        && context.control().getNowNanos() - nowNanos < REQUEST_POLL_INTERVAL_NANOS) {
      runningVersion = version;
      startRecorder.addRunningSender(version, nowNanos);
    }
  }
}
