package io.orderbus.transport.simulated;

import io.netty.buffer.ByteBufAllocator;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The event loop of one run of a process. */
public final class SimulatedEventLoop implements EventLoop {

  /** The time between two iterations, so that a task that resubmits itself lets time pass. */
  private static final long ITERATION_NANOS = 5_000;

  private final CountingAllocator allocator = new CountingAllocator();
  private final Simulator simulator;
  private final RandomGenerator random;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private boolean iterationScheduled;
  private long wallClockOffsetMicros;
  private double cpuNanosPerByte;
  private CpuCost cpuCost;
  private long busyEndNanos;
  private long cpuNanos;
  private long iterationCount;
  private long unreadRequestsIteration = Long.MIN_VALUE;
  private long longestIterationNanos;
  private LongSupplier cpuClock = () -> 0;
  private boolean running;
  private boolean paused;
  private boolean stopped;

  /** Creates a loop that stops when a task throws, and then calls {@code fatalErrorHandler}. */
  public SimulatedEventLoop(Simulator simulator, Consumer<Throwable> fatalErrorHandler) {
    this.simulator = simulator;
    this.random = simulator.getRandom().split();
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /** While paused, input and expired timers accumulate. */
  public void setPaused(boolean paused) {
    this.paused = paused;
    scheduleIteration();
  }

  /**
   * Sets how long each byte that the loop sends or receives delays its next iteration; by default
   * 0. Unlike {@link #setCpuCost}, this delays neither the loop's clock nor its output.
   */
  public void setCpuNanosPerByte(double nanos) {
    cpuNanosPerByte = nanos;
  }

  /**
   * Makes input and output take time. The loop's clock advances within an iteration, a message
   * leaves when the work before it is done, and the next iteration takes all that arrived
   * meanwhile.
   */
  public void setCpuCost(CpuCost cost) {
    cpuCost = cost;
  }

  /** Charges each task what {@code clock} advances in it. A real clock ends the determinism. */
  public void setCpuClock(LongSupplier clock) {
    cpuClock = clock;
  }

  /** Returns the most time that one iteration was charged since the last call. */
  public long takeLongestIterationNanos() {
    long nanos = longestIterationNanos;
    longestIterationNanos = 0;
    return nanos;
  }

  /** Returns the time that has been charged to this loop. */
  public long getCpuNanos() {
    return cpuNanos;
  }

  /** Keeps the loop busy for {@code nanos} more, as a slow task or a stolen core would. */
  public void chargeCpuNanos(long nanos) {
    cpuNanos += nanos;
    busyEndNanos = Math.max(busyEndNanos, simulator.getTimeNanos()) + nanos;
  }

  /** Returns null if input and output take no time. */
  CpuCost getCpuCost() {
    return cpuCost;
  }

  public long getIterationCount() {
    return iterationCount;
  }

  void recordUnreadRequests() {
    unreadRequestsIteration = iterationCount;
  }

  void chargeMessage(int byteCount) {
    simulator.recordEffect();
    chargeCpuNanos(
        cpuCost == null
            ? (long) (byteCount * cpuNanosPerByte)
            : cpuCost.computeMessageNanos(byteCount));
  }

  /** Runs no further task. {@link SimulatedNetwork#closeSockets} tells the peers. */
  public void stop() {
    stopped = true;
    readyTasks.clear();
    deferredTasks.clear();
  }

  /** Makes the wall clock jump by {@code deltaMicros}. */
  public void shiftWallClock(long deltaMicros) {
    wallClockOffsetMicros += deltaMicros;
  }

  /**
   * Returns the initial capacity of the buffers from {@link #getAllocator} that are not released.
   */
  public long getAllocatedBytes() {
    return allocator.getAllocatedBytes();
  }

  /** Returns whether the caller runs in a task of this loop. */
  public boolean isRunningTask() {
    return running;
  }

  public boolean isStopped() {
    return stopped;
  }

  @Override
  public long getTimeNanos() {
    return Math.max(simulator.getTimeNanos(), cpuCost == null ? 0 : busyEndNanos);
  }

  @Override
  public long getWallTimeMicros() {
    return getTimeNanos() / 1000 + wallClockOffsetMicros;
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
  public void execute(Runnable task) {
    addTask(readyTasks, task);
  }

  @Override
  public void defer(Runnable task) {
    addTask(deferredTasks, task);
  }

  @Override
  public boolean hasUnreadRequests() {
    return unreadRequestsIteration >= iterationCount - 1;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return new Timer(delayNanos, /* repeating= */ false, task).start();
  }

  @Override
  public Cancellable scheduleRepeating(long intervalNanos, Runnable task) {
    return new Timer(intervalNanos, /* repeating= */ true, task).start();
  }

  private void addTask(Queue<Runnable> queue, Runnable task) {
    if (!stopped) {
      simulator.recordEffect();
      queue.add(task);
      scheduleIteration();
    }
  }

  private void scheduleIteration() {
    if (!iterationScheduled && !paused && !(readyTasks.isEmpty() && deferredTasks.isEmpty())) {
      iterationScheduled = true;
      simulator.schedule(
          Math.max(ITERATION_NANOS, busyEndNanos - simulator.getTimeNanos()), this::runIteration);
    }
  }

  private void runIteration() {
    running = true;
    iterationCount++;
    long startCpuNanos = cpuNanos;
    try {
      for (int count = readyTasks.size(); count > 0 && !paused && !stopped; count--) {
        runCharged(readyTasks.remove());
      }
      while (!paused && !deferredTasks.isEmpty()) {
        runCharged(deferredTasks.remove());
      }
    } catch (RuntimeException | Error e) {
      stop();
      fatalErrorHandler.accept(e);
    }
    longestIterationNanos = Math.max(longestIterationNanos, cpuNanos - startCpuNanos);
    running = false;
    iterationScheduled = false;
    scheduleIteration();
  }

  private void runCharged(Runnable task) {
    long startNanos = cpuClock.getAsLong();
    task.run();
    long taskNanos = cpuClock.getAsLong() - startNanos;
    if (taskNanos > 0) {
      chargeCpuNanos(taskNanos);
    }
  }

  private final class Timer implements Cancellable {
    private final long delayNanos;
    private final boolean repeating;
    private final Runnable task;
    private boolean cancelled;

    Timer(long delayNanos, boolean repeating, Runnable task) {
      this.delayNanos = delayNanos;
      this.repeating = repeating;
      this.task = task;
    }

    Timer start() {
      simulator.schedule(
          getTimeNanos() - simulator.getTimeNanos() + delayNanos, this::handleExpiry);
      return this;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    private void handleExpiry() {
      if (!cancelled) {
        execute(this::runTask);
      }
    }

    private void runTask() {
      if (!cancelled) {
        task.run();
        if (repeating) {
          start();
        }
      }
    }
  }
}
