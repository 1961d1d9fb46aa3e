package io.orderbus.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.orderbus.transport.BusyPoll;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Knobs;
import java.util.concurrent.locks.LockSupport;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * An {@link EventLoop} on one Netty thread. An iteration reads up to 1 MiB from each ready socket,
 * then runs the due timers, the tasks submitted so far and the deferred tasks, and then writes each
 * socket that has output once.
 */
final class NettyEventLoop implements EventLoop {
  private static final Runnable END_OF_TASKS = () -> {};

  // Netty drains its own queue until it is empty, so a task that resubmitted itself there would
  // starve the sockets. An array queue, so that a thread allocates nothing to wake the loop.
  private final Queue<Runnable> tasks = new MpscUnboundedAtomicArrayQueue<>(1024);
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final ByteBufAllocator allocator;
  private final SharedReadBuffer readBuffer;
  private final MemoryReserve memoryReserve;
  private final Consumer<Throwable> fatalErrorHandler;
  private final BusyPoll busyPoll;
  private final IoLoop ioLoop;
  private boolean working;
  private long workStart;
  private final int knob;
  private volatile Thread paused;
  private volatile boolean stopped;

  NettyEventLoop(
      String threadName,
      SocketDriver driver,
      ByteBufAllocator allocator,
      long maxPollNanos,
      Consumer<Throwable> fatalErrorHandler) {
    this.busyPoll = new BusyPoll(maxPollNanos);
    this.allocator = allocator;
    knob = threadName.startsWith("orderbus-client") ? 0 : threadName.startsWith("broker") ? 2 : threadName.startsWith("storage") ? 4 : 30;
    this.readBuffer = new SharedReadBuffer(allocator);
    this.memoryReserve = new MemoryReserve(allocator);
    this.fatalErrorHandler = fatalErrorHandler;
    this.ioLoop = new IoLoop(threadName, driver);
    ioLoop.execute(() -> {}); // Netty starts the thread with its first task.
  }

  @Override
  public long getTimeNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallTimeMicros() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toMicros(now.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(now.getNano());
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return allocator;
  }

  @Override
  public void reserveMemory(long byteCount) {
    checkThread();
    memoryReserve.reserveBytes(byteCount);
  }

  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      tasks.add(task);
      ioLoop.wakeUp();
      Thread t = paused;
      if (t != null) LockSupport.unpark(t);
    }
  }

  @Override
  public void defer(Runnable task) {
    checkThread();
    deferredTasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return stopped
        ? Cancellable.NONE
        : toCancellable(ioLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS));
  }

  @Override
  public Cancellable scheduleRepeating(long intervalNanos, Runnable task) {
    return stopped
        ? Cancellable.NONE
        : toCancellable(
            ioLoop.scheduleWithFixedDelay(
                () -> runTask(task), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS));
  }

  /** Runs {@code task}, which writes to a socket, after this iteration's deferred tasks. */
  void deferFlush(Runnable task) {
    flushTasks.add(task);
  }

  /** Runs {@code task} now, unless the loop has stopped. An exception stops the loop. */
  void runTask(Runnable task) {
    if (!stopped) {
      try {
        task.run();
      } catch (Throwable error) {
        fail(error);
      }
    }
  }

  /** Stops the loop without writing queued output, and reports {@code error}. */
  void fail(Throwable error) {
    if (!stopped) {
      stop();
      fatalErrorHandler.accept(error);
    }
  }

  /** Stops the loop once it has run the tasks submitted so far and written their output. */
  void requestStop() {
    execute(
        () -> {
          runAll(deferredTasks);
          runAll(flushTasks);
          stop();
        });
  }

  /** Returns a future that completes when the loop has stopped and closed its sockets. */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  ChannelFuture register(Channel channel) {
    return ioLoop.register(channel);
  }

  /** Notes that this iteration has input or tasks. */
  void markWorking() {
    if (!working) {
      working = true;
      workStart = System.nanoTime();
      busyPoll.endIdlePeriod();
    }
  }

  SharedReadBuffer getReadBuffer() {
    return readBuffer;
  }

  boolean isStopped() {
    return stopped;
  }

  boolean isLoopThread() {
    return ioLoop.inEventLoop();
  }

  void checkThread() {
    if (!isLoopThread()) {
      throw new IllegalStateException(
          "called outside the event loop: thread=" + Thread.currentThread().getName());
    }
  }

  private void stop() {
    stopped = true;
    ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private void finishIteration() {
    if (!tasks.isEmpty()) {
      markWorking();
      tasks.add(END_OF_TASKS);
      for (Runnable task = tasks.remove(); !END_OF_TASKS.equals(task); task = tasks.remove()) {
        runTask(task);
      }
    }
    runAll(deferredTasks);
    runAll(flushTasks);
    if (working) {
      working = false;
      long[] k = Knobs.values;
      if (k[knob] > 0) {
        long work = System.nanoTime() - workStart;
        long pause = Math.min(k[knob + 1] * 1000, work * 100 / k[knob]) - work - 50_000;
        if (pause > 0) {
          if (knob == 4 && k[8] > 0) {
            paused = Thread.currentThread();
            if (tasks.isEmpty()) LockSupport.parkNanos(pause);
            paused = null;
          } else {
            LockSupport.parkNanos(pause);
          }
        }
      }
      busyPoll.startIdlePeriod();
    }
    busyPoll.yieldIfPolling();
  }

  private void runAll(Queue<Runnable> queue) {
    for (Runnable task = queue.poll(); task != null; task = queue.poll()) {
      runTask(task);
    }
  }

  private static Cancellable toCancellable(Future<?> timer) {
    return () -> timer.cancel(false);
  }

  private final class IoLoop extends SingleThreadIoEventLoop {
    IoLoop(String threadName, SocketDriver driver) {
      super(null, new DefaultThreadFactory(threadName), driver.createIoHandlerFactory());
    }

    void wakeUp() {
      wakeup(inEventLoop());
    }

    @Override
    protected boolean hasTasks() {
      return super.hasTasks() || !tasks.isEmpty() || busyPoll.shouldPoll();
    }

    @Override
    protected void afterRunningAllTasks() {
      super.afterRunningAllTasks();
      finishIteration();
    }

    @Override
    protected void run() {
      try {
        super.run();
      } catch (Throwable error) {
        fail(error);
      } finally {
        // Netty closes the sockets only in an iteration that starts during shutdown.
        ioHandler().prepareToDestroy();
        runAllTasks();
        readBuffer.release();
        memoryReserve.release();
        termination.complete(null);
      }
    }
  }
}
