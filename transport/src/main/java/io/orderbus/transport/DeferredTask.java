package io.orderbus.transport;

/**
 * A task that runs once at the end of the event loop's iteration, however often it is requested.
 */
public final class DeferredTask {
  private final EventLoop eventLoop;
  private final Runnable runner;
  private boolean requested;

  public DeferredTask(EventLoop eventLoop, Runnable task) {
    this.eventLoop = eventLoop;
    this.runner =
        () -> {
          requested = false;
          task.run();
        };
  }

  public void request() {
    if (!requested) {
      requested = true;
      eventLoop.defer(runner);
    }
  }
}
