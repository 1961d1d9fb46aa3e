package io.orderbus.broker.read;

import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs the steps of catch-up reads, searches and offload in turn, between the event loop's other
 * work. Each iteration gives them one step, and more for a quarter of the time that the other work
 * took. So they add little to the latency of an append, however many there are, and still keep up
 * when the loop is saturated.
 */
public final class BackgroundQueue {
  private static final int MAX_STEPS_PER_ITERATION = 16;

  /**
   * The other work includes the socket writes that the steps cause, which cost more than they do.
   */
  private static final int BUDGET_DIVISOR = 4;

  private final EventLoop eventLoop;
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private boolean scheduled;
  private long scheduleNanos;

  public BackgroundQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Queues {@code step}. Each cursor has at most one queued, which bounds the queue. */
  void add(Runnable step) {
    steps.add(step);
    scheduleStep();
  }

  private void scheduleStep() {
    if (!scheduled && !steps.isEmpty()) {
      scheduled = true;
      scheduleNanos = eventLoop.getTimeNanos();
      eventLoop.execute(this::runSteps);
    }
  }

  private void runSteps() {
    long startNanos = eventLoop.getTimeNanos();
    long budgetNanos = (startNanos - scheduleNanos) / BUDGET_DIVISOR;
    int stepCount = 0;
    do {
      steps.remove().run();
    } while (!steps.isEmpty()
        && ++stepCount < MAX_STEPS_PER_ITERATION
        && eventLoop.getTimeNanos() - startNanos < budgetNanos);
    scheduled = false;
    scheduleStep();
  }
}
