package io.orderbus.broker.read;

import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs one step of bulk work per event loop iteration, in turn, so that catch-up reads and offload
 * add at most one step to the latency of an append, however many there are.
 */
public final class BackgroundQueue {
  private final EventLoop eventLoop;
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private boolean scheduled;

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
      eventLoop.execute(this::runStep);
    }
  }

  private void runStep() {
    steps.remove().run();
    scheduled = false;
    scheduleStep();
  }
}
