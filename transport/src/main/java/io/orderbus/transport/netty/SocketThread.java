package io.orderbus.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A Netty thread that reads, writes and encrypts the sockets that are registered with it. */
class SocketThread extends SingleThreadIoEventLoop {
  private final SocketBuffers buffers;
  private final Consumer<Throwable> errorHandler;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private long probeStartNanos;
  private CompletableFuture<Long> probeDelay = CompletableFuture.completedFuture(0L);

  /**
   * @param errorHandler receives the error that ends the thread, on that thread
   */
  SocketThread(
      String name,
      IoHandlerFactory ioHandlerFactory,
      ByteBufAllocator allocator,
      Consumer<Throwable> errorHandler) {
    super(null, new DefaultThreadFactory(name), ioHandlerFactory);
    this.buffers = new SocketBuffers(allocator);
    this.errorHandler = errorHandler;
  }

  final void start() {
    execute(() -> {}); // Netty starts the thread with its first task.
  }

  final SocketBuffers getBuffers() {
    return buffers;
  }

  /** Returns a future that completes when the thread has stopped and closed its sockets. */
  final CompletableFuture<Void> getTermination() {
    return termination;
  }

  /**
   * Returns how long the last probe has waited for this thread, and starts the next one if that has
   * run. Call it on the event loop.
   */
  final long measureDelayNanos(long nowNanos) {
    long delayNanos = probeDelay.getNow(nowNanos - probeStartNanos);
    if (probeDelay.isDone() && !isShuttingDown()) {
      probeStartNanos = nowNanos;
      probeDelay = CompletableFuture.supplyAsync(() -> System.nanoTime() - nowNanos, this);
    }
    return delayNanos;
  }

  final void requestStop() {
    shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  /** Runs last on the thread, after its sockets have closed. */
  void releaseResources() {
    buffers.release();
  }

  @Override
  protected final void run() {
    try {
      super.run();
    } catch (Throwable error) {
      errorHandler.accept(error);
    } finally {
      // Netty closes the sockets only in an iteration that starts during shutdown.
      ioHandler().prepareToDestroy();
      runAllTasks();
      releaseResources();
      termination.complete(null);
    }
  }
}
