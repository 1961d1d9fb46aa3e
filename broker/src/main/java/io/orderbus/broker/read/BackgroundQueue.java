package io.orderbus.broker.read;

import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs the steps of catch-up reads, searches and offload in turn, between the event loop's other
 * work. Each iteration gives them one step, and more for as long as that other work took. So they
 * add little to the latency of an append, however many there are, and still keep up when the loop
 * is saturated.
 */
public final class BackgroundQueue {
  private static final int MAX_STEPS_PER_ITERATION = 16;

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
    long budgetNanos = startNanos - scheduleNanos;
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
