package io.orderbus.node.disk;

import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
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

  /** The total time of the disk's transfers. What a task adds to it delays that task's callback. */
  private final LongSupplier transferNanos;

  private final BooleanSupplier isDiskHung;
  private final Queue<PendingTask<?>> pendingTasks = new ArrayDeque<>();
  private Cancellable timer = Cancellable.NONE;
  private boolean transferring;
  private boolean blocked;
  private boolean closed;

  SimulatedIoThread(
      EventLoop eventLoop,
      LongSupplier latencyNanos,
      LongSupplier transferNanos,
      BooleanSupplier isDiskHung) {
    this.isDiskHung = isDiskHung;
    this.eventLoop = eventLoop;
    this.latencyNanos = latencyNanos;
    this.transferNanos = transferNanos;
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    if (!closed) {
      pendingTasks.add(new PendingTask<>(task, onSuccess, onFailure));
      if (pendingTasks.size() == 1 && !transferring) {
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
    if (current != null && !transferring) {
      var _ = current.run();
    }
  }

  /** Continues with the task that a hung disk has blocked, if any. */
  void resumeTasks() {
    if (blocked && !closed) {
      blocked = false;
      scheduleNextTask();
    }
  }

  private void scheduleNextTask() {
    timer = eventLoop.schedule(latencyNanos.getAsLong(), this::runNextTask);
  }

  private void runNextTask() {
    if (isDiskHung.getAsBoolean()) {
      blocked = true;
      return;
    }
    long startNanos = transferNanos.getAsLong();
    Runnable callback = pendingTasks.remove().run();
    long delayNanos = transferNanos.getAsLong() - startNanos;
    transferring = delayNanos > 0;
    if (transferring) {
      timer = eventLoop.schedule(delayNanos, () -> finishTask(callback));
    } else {
      finishTask(callback);
    }
  }

  private void finishTask(Runnable callback) {
    transferring = false;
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
