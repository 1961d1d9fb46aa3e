package io.orderbus.transport.netty;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.concurrent.Ticker;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Production's event loop with real sockets, on a given clock. It runs one iteration for each call,
 * so the work of an iteration does not depend on the speed or the load of the machine.
 */
public final class SteppedLoop {
  /** What a thread has used. */
  public record Usage(long cpuNanos, long allocatedBytes) {
    public static final Usage ZERO = new Usage(0, 0);

    public static Usage ofCurrentThread() {
      return new Usage(THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes());
    }

    public Usage add(Usage other) {
      return new Usage(cpuNanos + other.cpuNanos, allocatedBytes + other.allocatedBytes);
    }

    public Usage subtract(Usage other) {
      return new Usage(cpuNanos - other.cpuNanos, allocatedBytes - other.allocatedBytes);
    }
  }

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final Semaphore started = new Semaphore(0);
  private final Semaphore finished = new Semaphore(0);
  private final NettyRuntime runtime;
  private final NettyEventLoop eventLoop;
  private Usage startUsage = Usage.ZERO;
  private Usage iterationUsage = Usage.ZERO;

  /** The loop runs freely until {@link #startStepping}. */
  public SteppedLoop(String threadName, Ticker clock) {
    runtime =
        new NettyRuntime(
            threadName,
            SocketDriver.getDefault(),
            PooledByteBufAllocator.DEFAULT,
            NettyRuntime.Options.DEFAULT,
            new SocketBalancer(),
            clock,
            failure::completeExceptionally);
    eventLoop = (NettyEventLoop) runtime.getEventLoop();
  }

  public NettyRuntime getRuntime() {
    return runtime;
  }

  public void startStepping() throws InterruptedException {
    requestPause();
    waitForIteration();
  }

  /** Runs one iteration, and returns what it has used. */
  public Usage runIteration() throws InterruptedException {
    started.release();
    waitForIteration();
    return iterationUsage;
  }

  private void waitForIteration() throws InterruptedException {
    while (!finished.tryAcquire(1, TimeUnit.SECONDS)) {
      failure.getNow(null);
    }
  }

  /** The second deferral places the pause after the writes that the deferred tasks request. */
  private void requestPause() {
    eventLoop.execute(() -> eventLoop.deferFlush(() -> eventLoop.deferFlush(this::pause)));
  }

  private void pause() {
    iterationUsage = Usage.ofCurrentThread().subtract(startUsage);
    finished.release();
    started.acquireUninterruptibly();
    requestPause();
    startUsage = Usage.ofCurrentThread();
  }
}
