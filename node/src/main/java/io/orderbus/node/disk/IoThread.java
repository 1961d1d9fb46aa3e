package io.orderbus.node.disk;

import java.io.IOException;
import java.util.function.Consumer;

/**
 * A thread that runs blocking tasks in submission order. Called on the event loop. The caller
 * bounds the number of pending tasks.
 */
public interface IoThread extends AutoCloseable {
  /** Blocking work. It must not touch state that the event loop may change meanwhile. */
  @FunctionalInterface
  interface Task<T> {
    T run() throws IOException;
  }

  /** A {@link Task} without a result. */
  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  /**
   * Runs {@code task}, and then one of the callbacks on the event loop. Callbacks run in submission
   * order, never within this call. An unchecked exception of {@code task} is rethrown on the event
   * loop, where it is fatal.
   */
  <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure);

  /** Like {@link #submit}, for a task without a result. */
  default void execute(Action action, Runnable onSuccess, Consumer<IOException> onFailure) {
    submit(
        () -> {
          action.run();
          return true;
        },
        _ -> onSuccess.run(),
        onFailure);
  }

  /** Waits for the running task, and drops the other tasks and all pending callbacks. */
  @Override
  void close();
}
