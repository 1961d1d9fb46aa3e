package io.orderbus.node.background;

import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's background work between the event loop's other work. Tasks are charged in bytes to
 * one token bucket, which fills at the {@link BackgroundRate}. The {@link WorkClass}es share it by
 * weight, and the tasks of a class run in order. See journal/background-scheduler.md.
 */
public final class BackgroundScheduler {
  /** A short step of some work. */
  @FunctionalInterface
  public interface Task {
    /** Returns the bytes that the step has read, sent or written. */
    long runStep();
  }

  /**
   * The charge for a roll, a takeover or a similar operation, whose cost is mostly on other threads
   * and nodes.
   */
  public static final long OPERATION_BYTES = 1 << 20;

  /** A byte that the loop sends or receives costs as much as this many copies in memory. */
  public static final int COPIES_PER_TRANSFER = 8;

  /** The least that a step is charged. */
  public static final int MIN_CHARGE_BYTES = 8 << 10;

  private static final int DEFAULT_BURST_BYTES = 128 << 10;

  /**
   * The part of an iteration that earns the minimum rate. So an iteration runs a bounded amount,
   * and the share of background work falls to nothing as the appends fill the loop.
   */
  private static final long MAX_CREDITED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Also bounds how long the charges for work outside of tasks can delay a task. */
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A class with a rate of its own saves it up while it waits for two object store requests. */
  private static final long MAX_SAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** In this many sample intervals, a backlog of operations starts, however low the rate is. */
  private static final int OPERATION_DEADLINE_SAMPLES = 100;

  /** Holds the credit of a late, large commit, in steps. */
  private static final int MAX_TAIL_CREDIT_STEPS = 32;

  /** The iterations of a saturated loop lengthen, so this limit leaves most of it to appends. */
  private static final int TAIL_CREDIT_STEPS_PER_ITERATION = 6;

  private static final class WorkQueue {
    final WorkClass workClass;
    final SequencedSet<Task> tasks = new LinkedHashSet<>();
    int bufferCount;

    /** The most tasks that have waited at a sample, since none did. */
    int backlogTaskCount;

    int startCountSinceSample;

    /** The charges divided by the weight. The queue with the lowest value runs next. */
    long virtualTime;

    /** If the class has a rate of its own, the time until which its charges have used that. */
    long earliestStartNanos;

    WorkQueue(WorkClass workClass, long nowNanos) {
      this.earliestStartNanos = nowNanos;
      this.workClass = workClass;
    }

    boolean hasRunnableTask() {
      return !tasks.isEmpty()
          && (workClass != WorkClass.UPLOAD || bufferCount < workClass.maxBufferCount);
    }

    long runTask() {
      if (workClass == WorkClass.UPLOAD) {
        bufferCount++;
      }
      startCountSinceSample++;
      return Math.max(MIN_CHARGE_BYTES, tasks.removeFirst().runStep());
    }
  }

  private final EventLoop eventLoop;
  private final int burstBytes;
  private final BackgroundRate rate = new BackgroundRate();
  private final Map<WorkClass, WorkQueue> queues = new EnumMap<>(WorkClass.class);

  /** Negative after a charge that exceeded it. */
  private double tokenBytes;

  private long tailCreditBytes;
  private long refillNanos;
  private long virtualTime;
  private boolean runRequested;
  private @Nullable Cancellable refillTimer;
  private long sampleNanos;
  private long sampleAppendedBytes;
  private long chargedBytesSinceSample;

  /** Starts a scheduler with the default burst. */
  public BackgroundScheduler(
      EventLoop eventLoop, LongSupplier appendDelayNanos, LongSupplier appendedBytes) {
    this(eventLoop, DEFAULT_BURST_BYTES, appendDelayNanos, appendedBytes);
  }

  /**
   * Starts a scheduler.
   *
   * @param burstBytes what one iteration may run beyond the minimum rate. So the surplus falls at
   *     once on a busy loop.
   * @param appendDelayNanos gives the current delay of the node's append path, or 0
   * @param appendedBytes gives the total size of the appends that later need this node's background
   *     work
   */
  public BackgroundScheduler(
      EventLoop eventLoop,
      int burstBytes,
      LongSupplier appendDelayNanos,
      LongSupplier appendedBytes) {
    this.eventLoop = eventLoop;
    this.burstBytes = burstBytes;
    this.tokenBytes = burstBytes;
    this.refillNanos = eventLoop.getTimeNanos();
    this.sampleNanos = refillNanos;
    for (WorkClass workClass : WorkClass.values()) {
      queues.put(workClass, new WorkQueue(workClass, refillNanos));
    }
    eventLoop.scheduleRepeating(
        SAMPLE_INTERVAL_NANOS,
        () -> updateRate(appendDelayNanos.getAsLong(), appendedBytes.getAsLong()));
  }

  /**
   * Runs {@code task} once, never within this call. Has no effect while the same instance waits.
   */
  public void submitTask(WorkClass workClass, Task task) {
    WorkQueue queue = getQueue(workClass);
    if (queue.tasks.add(task)) {
      wakeUpFor(queue);
    }
  }

  public void cancelTask(WorkClass workClass, Task task) {
    getQueue(workClass).tasks.remove(task);
  }

  /** Returns how much a step should handle before it lets the event loop do other work. */
  public int getStepBytes() {
    return burstBytes;
  }

  /** Charges work that cannot wait, so that other work makes way for it. */
  public void chargeBytes(long byteCount) {
    refillTokens();
    takeTokens(Math.clamp((long) (tokenBytes + getMaxDebtBytes()), 0, byteCount));
  }

  /** Charges optional work that can only run now. Returns false instead if the node is too busy. */
  public boolean tryChargeBytes(long byteCount) {
    refillTokens();
    if (tokenBytes - byteCount < -getMaxDebtBytes()) {
      return false;
    }
    takeTokens(byteCount);
    return true;
  }

  /**
   * Lets {@link WorkClass#TAIL_FETCH} run {@code byteCount} beyond its steps of each iteration.
   * Those alone are less than a busy stream commits in a long iteration.
   */
  public void addTailCredit(long byteCount) {
    tailCreditBytes =
        Math.min(tailCreditBytes + byteCount, (long) MAX_TAIL_CREDIT_STEPS * burstBytes);
  }

  public boolean tryAcquireBuffer(WorkClass workClass) {
    WorkQueue queue = getQueue(workClass);
    if (queue.bufferCount == workClass.maxBufferCount) {
      return false;
    }
    queue.bufferCount++;
    return true;
  }

  /**
   * Returns whether all buffers of {@code workClass} are taken, and a task other than {@code task}
   * waits.
   */
  public boolean isBufferNeededByOthers(WorkClass workClass, Task task) {
    WorkQueue queue = getQueue(workClass);
    return queue.bufferCount == workClass.maxBufferCount
        && queue.tasks.size() > (queue.tasks.contains(task) ? 1 : 0);
  }

  /** Returns whether a buffer of {@code workClass} is left once each waiting task has one. */
  public boolean hasFreeBuffer(WorkClass workClass) {
    WorkQueue queue = getQueue(workClass);
    return queue.bufferCount + queue.tasks.size() < workClass.maxBufferCount;
  }

  public void releaseBuffers(WorkClass workClass, int bufferCount) {
    WorkQueue queue = getQueue(workClass);
    queue.bufferCount -= bufferCount;
    wakeUpFor(queue);
  }

  private WorkQueue getQueue(WorkClass workClass) {
    return Objects.requireNonNull(queues.get(workClass));
  }

  private void updateRate(long delayNanos, long appendedBytes) {
    refillTokens();
    double elapsedSeconds = (refillNanos - sampleNanos) / 1e9;
    rate.addSample(
        delayNanos,
        (appendedBytes - sampleAppendedBytes) / elapsedSeconds,
        chargedBytesSinceSample / elapsedSeconds);
    sampleNanos = refillNanos;
    sampleAppendedBytes = appendedBytes;
    chargedBytesSinceSample = 0;
    startOverdueOperations(getQueue(WorkClass.ROLL));
    startOverdueOperations(getQueue(WorkClass.ARCHIVE_START));
  }

  /**
   * The minimum rate follows the appends, so it ends a backlog of bytes. A backlog of operations
   * follows the number of streams instead, and needs a minimum of its own.
   */
  private void startOverdueOperations(WorkQueue queue) {
    int minStartCount = Math.ceilDiv(queue.backlogTaskCount, OPERATION_DEADLINE_SAMPLES);
    while (queue.startCountSinceSample < minStartCount && queue.hasRunnableTask()) {
      chargeBytes(queue.runTask());
    }
    queue.startCountSinceSample = 0;
    queue.backlogTaskCount =
        queue.tasks.isEmpty() ? 0 : Math.max(queue.backlogTaskCount, queue.tasks.size());
  }

  private void wakeUpFor(WorkQueue queue) {
    if (queue.hasRunnableTask() && (refillTimer == null || queue.workClass.unpacedStepCount > 0)) {
      if (!runRequested) {
        refillTokens();
      }
      requestRun();
    }
  }

  private void spendTailCredit() {
    WorkQueue queue = getQueue(WorkClass.TAIL_FETCH);
    long endBytes =
        Math.max(0, tailCreditBytes - (long) TAIL_CREDIT_STEPS_PER_ITERATION * burstBytes);
    while (tailCreditBytes > endBytes && queue.hasRunnableTask()) {
      tailCreditBytes -= queue.runTask();
    }
  }

  private void requestRun() {
    if (!runRequested) {
      runRequested = true;
      // Deferred, so that the iteration writes the sockets of appends before those of the tasks.
      eventLoop.execute(() -> eventLoop.defer(this::runTasks));
    }
  }

  private void runTasks() {
    for (WorkQueue queue : queues.values()) {
      long byteCount = 0;
      while (byteCount < (long) queue.workClass.unpacedStepCount * burstBytes
          && queue.hasRunnableTask()) {
        byteCount += queue.runTask();
      }
    }
    spendTailCredit();
    refillTokens();
    WorkQueue next = findNextPacedQueue();
    for (; next != null && tokenBytes >= 0; next = findNextPacedQueue()) {
      // A class that was idle has saved up nothing.
      virtualTime = Math.max(virtualTime, next.virtualTime);
      long byteCount = next.runTask();
      next.virtualTime = virtualTime + byteCount / next.workClass.weight;
      takeTokens(byteCount);
      if (next.workClass == WorkClass.OFFLOAD) {
        limitRate(next, byteCount, rate.getMaxOffloadBytesPerSecond());
      }
    }
    runRequested = false;
    WorkQueue offload = getQueue(WorkClass.OFFLOAD);
    if ((next != null || offload.hasRunnableTask()) && refillTimer == null) {
      long delayNanos =
          next != null
              ? (long) Math.ceil(-tokenBytes * 1e9 / rate.getBytesPerSecond())
              : offload.earliestStartNanos - refillNanos;
      refillTimer =
          eventLoop.schedule(Math.min(delayNanos, SAMPLE_INTERVAL_NANOS), this::handleRefillTimer);
    }
    queues.values().forEach(this::wakeUpFor);
  }

  private void limitRate(WorkQueue queue, long byteCount, double bytesPerSecond) {
    queue.earliestStartNanos =
        refillNanos
            + Math.max(queue.earliestStartNanos - refillNanos, -MAX_SAVED_NANOS)
            + (long) (byteCount * 1e9 / bytesPerSecond);
  }

  private void handleRefillTimer() {
    refillTimer = null;
    requestRun();
  }

  private @Nullable WorkQueue findNextPacedQueue() {
    WorkQueue next = null;
    for (WorkQueue queue : queues.values()) {
      if (queue.workClass.weight > 0
          && queue.hasRunnableTask()
          && queue.earliestStartNanos - refillNanos <= 0
          && (next == null || queue.virtualTime < next.virtualTime)) {
        next = queue;
      }
    }
    return next;
  }

  private void refillTokens() {
    long elapsedNanos = eventLoop.getTimeNanos() - refillNanos;
    refillNanos += elapsedNanos;
    long waitNanos =
        runRequested || refillTimer != null ? Math.min(elapsedNanos, MAX_CREDITED_WAIT_NANOS) : 0;
    double limitBytes =
        Math.max(tokenBytes, burstBytes + rate.getMinBytesPerSecond() * waitNanos / 1e9);
    tokenBytes = Math.min(tokenBytes + getRefillBytesPerSecond() * elapsedNanos / 1e9, limitBytes);
  }

  /**
   * While appends wait for the loop, the rate only suffices to offload them from the tail cache.
   */
  private double getRefillBytesPerSecond() {
    return eventLoop.hasUnreadRequests()
        ? rate.getMinBytesPerSecond() / COPIES_PER_TRANSFER
        : rate.getBytesPerSecond();
  }

  private void takeTokens(long byteCount) {
    chargedBytesSinceSample += byteCount;
    tokenBytes -= (double) byteCount;
  }

  private double getMaxDebtBytes() {
    return rate.getBytesPerSecond() * SAMPLE_INTERVAL_NANOS / 1e9;
  }
}
