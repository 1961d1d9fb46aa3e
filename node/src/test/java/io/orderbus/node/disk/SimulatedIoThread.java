package io.orderbus.node.disk;

import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Runs each task on the event loop, at the end of its simulated duration. */
final class SimulatedIoThread implements IoThread {
  private record PendingTask<T>(
      Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    /** Runs the task, and returns its callback. */
    Runnable run() {
      try {
        T result = task.run();
        return () -> onSuccess.accept(result);
      } catch (IOException e) {
        return () -> onFailure.accept(e);
      }
    }
  }

  private final EventLoop eventLoop;
  private final LongSupplier latencyNanos;
  private final Queue<PendingTask<?>> pendingTasks = new ArrayDeque<>();
  private Cancellable timer = Cancellable.NONE;
  private boolean closed;

  SimulatedIoThread(EventLoop eventLoop, LongSupplier latencyNanos) {
    this.eventLoop = eventLoop;
    this.latencyNanos = latencyNanos;
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    if (!closed) {
      pendingTasks.add(new PendingTask<>(task, onSuccess, onFailure));
      if (pendingTasks.size() == 1) {
        scheduleNextTask();
      }
    }
  }

  /** Runs the current task, if any, without its callback. */
  @Override
  public void close() {
    PendingTask<?> current = pendingTasks.peek();
    closed = true;
    pendingTasks.clear();
    timer.cancel();
    if (current != null) {
      var _ = current.run();
    }
  }

  private void scheduleNextTask() {
    timer = eventLoop.schedule(latencyNanos.getAsLong(), this::runNextTask);
  }

  private void runNextTask() {
    Runnable callback = pendingTasks.remove().run();
    if (!pendingTasks.isEmpty()) {
      scheduleNextTask();
    }
    // Other events can run between a task and its callback, as they do with a real thread.
    eventLoop.execute(
        () -> {
          if (!closed) {
            callback.run();
          }
        });
  }
}
