package io.orderbus.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Ticker;
import io.orderbus.transport.BusyPoll;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * An {@link EventLoop} on one Netty thread. An iteration reads each ready socket up to its limit,
 * then runs the due timers, the tasks submitted so far and the deferred tasks, and then writes each
 * socket that has output once. Then the loop pauses, polls or sleeps; see {@link LoopPacer}.
 *
 * <p>A loop with prioritized sockets reads those first, and the others in a second pass. It runs
 * the deferred tasks and writes after each pass, so an answer does not wait for unrelated input.
 */
final class NettyEventLoop implements EventLoop {
  private static final Runnable END_OF_TASKS = () -> {};

  /** Linux ends a sleep this much late. */
  private static final long TIMER_SLACK_NANOS = 50_000;

  /**
   * The shortest iteration plus pause while socket threads are in use. A loop that is free of its
   * busy sockets would otherwise give those threads many small writes, each with a wake-up.
   */
  private static final long MIN_HAND_OFF_PERIOD_NANOS = 200_000;

  // Netty drains its own queue until it is empty, so a task that resubmitted itself there would
  // starve the sockets. An array queue, so that a thread allocates nothing to wake the loop.
  private final Queue<Runnable> tasks = new MpscUnboundedAtomicArrayQueue<>(1024);
  private final Queue<Runnable> socketEvents = new MpscUnboundedAtomicArrayQueue<>(1024);
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Ticker clock;
  private final ByteBufAllocator allocator;
  private final SocketLimits socketLimits;
  private final MemoryReserve memoryReserve;
  private final Consumer<Throwable> fatalErrorHandler;
  private final BusyPoll busyPoll;
  private final LoopPacer pacer;
  private final IoLoop ioLoop;
  private final SocketThreads socketThreads;
  private boolean stopping;
  private boolean working;
  private boolean readLimitReached;
  private boolean previousReadLimitReached;
  private long unreadSinceNanos;
  private long workStartNanos;
  private long outputBytes;
  private volatile boolean stopped;

  NettyEventLoop(
      String threadName,
      SocketDriver driver,
      ByteBufAllocator allocator,
      NettyRuntime.Options options,
      SocketPlacement placement,
      Ticker clock,
      Consumer<Throwable> fatalErrorHandler) {
    this.clock = clock;
    long maxPollNanos = options.maxPollTime().toNanos();
    this.busyPoll = new BusyPoll(maxPollNanos);
    this.pacer =
        new LoopPacer(
            maxPollNanos > 0 ? LoopPacer.Budget.DEDICATED : LoopPacer.Budget.SHARED,
            System.nanoTime());
    this.allocator = allocator;
    this.socketLimits = options.hasSmallBuffers() ? SocketLimits.SMALL : SocketLimits.DEFAULT;
    this.memoryReserve = new MemoryReserve(allocator);
    this.fatalErrorHandler = fatalErrorHandler;
    this.ioLoop = new IoLoop(threadName, driver);
    List<SocketThread> threads = new ArrayList<>(List.of(ioLoop));
    for (int number = 1; number <= options.socketThreadCount(); number++) {
      String name = "socket-" + number + "-" + threadName;
      threads.add(
          new PollingSocketThread(
              name,
              driver.createIoHandlerFactory(),
              allocator,
              maxPollNanos,
              error -> runOnLoop(() -> fail(error))));
    }
    this.socketThreads = new SocketThreads(threads, placement);
    threads.forEach(SocketThread::start);
    if (socketThreads.hasOtherThreads()) {
      scheduleRepeating(SocketThreads.INTERVAL_NANOS, socketThreads::placeSockets);
    }
  }

  @Override
  public long getTimeNanos() {
    return clock.initialNanoTime() + clock.nanoTime();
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
    }
  }

  @Override
  public void defer(Runnable task) {
    checkThread();
    deferredTasks.add(task);
  }

  @Override
  public boolean hasUnreadRequests() {
    return readLimitReached || previousReadLimitReached;
  }

  @Override
  public long getSocketDelayNanos() {
    long unreadNanos = previousReadLimitReached ? System.nanoTime() - unreadSinceNanos : 0;
    return Math.max(unreadNanos, socketThreads.getDelayNanos());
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

  /**
   * Runs {@code event} of a socket on this loop: now, if this is its thread. Unlike a task, it also
   * runs while the loop stops, so that it can release buffers.
   */
  void runOnLoop(Runnable event) {
    if (isLoopThread()) {
      event.run();
    } else {
      submitSocketEvent(event);
    }
  }

  /** The same, but never during the call. */
  void submitSocketEvent(Runnable event) {
    socketEvents.add(event);
    ioLoop.wakeUp();
  }

  SocketThreads getSocketThreads() {
    return socketThreads;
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
    execute(this::flushAndStop);
  }

  /** Returns a future that completes when the loop has stopped and closed its sockets. */
  CompletableFuture<Void> getTermination() {
    return ioLoop.getTermination();
  }

  ChannelFuture register(Channel channel) {
    return ioLoop.register(channel);
  }

  /** Sets whether each iteration reads {@code channel} first. Reset it when the channel closes. */
  void setPrioritized(Channel channel, boolean prioritized) {
    ioLoop.getIoHandler().setPrioritized(channel, prioritized);
  }

  /** Notes that this iteration has read {@code byteCount} bytes from a socket. */
  void recordInput(int byteCount) {
    markWorking();
    pacer.recordInput(byteCount);
  }

  void recordUnreadRequests() {
    readLimitReached = true;
  }

  void recordOutput(long byteCount) {
    outputBytes += byteCount;
  }

  long getOutputBytes() {
    return outputBytes;
  }

  SocketLimits getSocketLimits() {
    return socketLimits;
  }

  boolean isStopped() {
    return stopped;
  }

  boolean isStopping() {
    return stopping || stopped;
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

  private void flushAndStop() {
    stopping = true;
    if (socketThreads.hasUnregisteredSockets()) {
      requestStop();
      return;
    }
    flushOutput();
    if (socketThreads.hasOtherThreads()) {
      // A connection holds back its output until an earlier write is confirmed.
      socketThreads.waitForWrites();
      runSocketEvents();
      runAll(flushTasks);
      socketThreads.waitForWrites();
    }
    stop();
  }

  private void stop() {
    stopped = true;
    ioLoop.requestStop();
  }

  /** Runs the events that are queued now. Like input from a socket, they precede the timers. */
  private void runSocketEvents() {
    for (int remainingCount = socketEvents.size(); remainingCount > 0; remainingCount--) {
      try {
        socketEvents.remove().run();
      } catch (Throwable error) {
        fail(error);
      }
    }
  }

  private void finishIteration() {
    if (!tasks.isEmpty()) {
      markWorking();
      tasks.add(END_OF_TASKS);
      for (Runnable task = tasks.remove(); !END_OF_TASKS.equals(task); task = tasks.remove()) {
        runTask(task);
      }
    }
    flushOutput();
    if (readLimitReached && !previousReadLimitReached) {
      unreadSinceNanos = System.nanoTime();
    }
    previousReadLimitReached = readLimitReached;
    readLimitReached = false;
    if (working) {
      working = false;
      long nowNanos = System.nanoTime();
      long pauseNanos = pacer.finishIteration(workStartNanos, nowNanos);
      if (socketThreads.areOtherThreadsInUse()) {
        pauseNanos = Math.max(pauseNanos, workStartNanos + MIN_HAND_OFF_PERIOD_NANOS - nowNanos);
      }
      // Neither a packet nor a task ends the pause, so their senders pay for no wake-up.
      LockSupport.parkNanos(pauseNanos - TIMER_SLACK_NANOS);
      busyPoll.startIdlePeriod();
    }
    if (pacer.hasFullShare()) {
      busyPoll.yieldIfPolling();
    }
  }

  private void flushOutput() {
    runAll(deferredTasks);
    runAll(flushTasks);
  }

  private void markWorking() {
    if (!working) {
      working = true;
      workStartNanos = System.nanoTime();
      busyPoll.endIdlePeriod();
    }
  }

  private void runAll(Queue<Runnable> queue) {
    for (Runnable task = queue.poll(); task != null; task = queue.poll()) {
      runTask(task);
    }
  }

  private static Cancellable toCancellable(Future<?> timer) {
    return () -> timer.cancel(false);
  }

  private final class IoLoop extends SocketThread {
    IoLoop(String threadName, SocketDriver driver) {
      super(
          threadName,
          executor ->
              new PrioritizingIoHandler(
                  driver.createIoHandlerFactory().newHandler(executor),
                  NettyEventLoop.this::flushOutput),
          allocator,
          NettyEventLoop.this::fail);
    }

    PrioritizingIoHandler getIoHandler() {
      return (PrioritizingIoHandler) ioHandler();
    }

    @Override
    public Ticker ticker() {
      return clock;
    }

    void wakeUp() {
      wakeup(inEventLoop());
    }

    @Override
    protected boolean hasTasks() {
      return super.hasTasks()
          || !tasks.isEmpty()
          || !socketEvents.isEmpty()
          || (pacer.hasFullShare() && busyPoll.shouldPoll());
    }

    @Override
    protected int runIo() {
      int readyCount = super.runIo();
      runSocketEvents();
      return readyCount;
    }

    @Override
    protected void afterRunningAllTasks() {
      super.afterRunningAllTasks();
      finishIteration();
    }

    @Override
    void releaseResources() {
      socketThreads.stopOtherThreads();
      while (!socketEvents.isEmpty()) {
        runSocketEvents();
      }
      super.releaseResources();
      memoryReserve.release();
    }
  }
}
