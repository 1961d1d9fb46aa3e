package io.orderbus.node.disk;

import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** A platform thread. It is never interrupted, because that would close the file that it uses. */
final class LocalIoThread implements IoThread {
  private final EventLoop eventLoop;
  private final ExecutorService executor;
  private volatile boolean closed;

  LocalIoThread(String name, EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    if (!closed) {
      executor.execute(() -> runTask(task, onSuccess, onFailure));
    }
  }

  @Override
  public void close() {
    closed = true;
    executor.close();
  }

  private <T> void runTask(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    if (closed) {
      return;
    }
    Runnable callback;
    try {
      T result = task.run();
      callback = () -> onSuccess.accept(result);
    } catch (IOException e) {
      callback = () -> onFailure.accept(e);
    } catch (RuntimeException | Error e) {
      callback =
          () -> {
            throw e;
          };
    }
    complete(callback);
  }

  private void complete(Runnable callback) {
    eventLoop.execute(
        () -> {
          if (!closed) {
            callback.run();
          }
        });
  }
}
