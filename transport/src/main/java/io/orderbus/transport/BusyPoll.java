package io.orderbus.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a thread that has run out of work polls for more before it sleeps. Waking a
 * sleeping thread delays both it and its waker. So a thread polls while its idle periods are short,
 * unless threads compete for the cores. See journal/latency.md. Confined to one thread.
 */
public final class BusyPoll {
  /** Linux only. Its second field is the time for which the thread has waited for a core. */
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

  private static final long CONTENTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Above the 10% that a loaded thread which sleeps spends on its own wake-ups. */
  private static final int MAX_WAIT_PERCENT = 20;

  private static final int MIN_CORE_COUNT = 4;

  private final long maxPollNanos;
  private final boolean needsOwnCore;
  private long idleStartNanos;
  private long meanIdleNanos;
  private long intervalStartNanos = System.nanoTime();
  private long totalWaitNanos;
  private int processCoreCount = 1;
  private boolean contended;

  /** Polls for at most {@code maxPollNanos} at a time; 0 disables polling. */
  public BusyPoll(long maxPollNanos) {
    this(maxPollNanos, /* needsOwnCore= */ false);
  }

  /** With {@code needsOwnCore}, it polls only while the thread is pinned to one core. */
  public BusyPoll(long maxPollNanos, boolean needsOwnCore) {
    this.needsOwnCore = needsOwnCore;
    this.contended = lacksCores();
    this.maxPollNanos = Files.exists(SCHEDULER_STATISTICS) ? maxPollNanos : 0;
    this.meanIdleNanos = maxPollNanos;
  }

  public void startIdlePeriod() {
    idleStartNanos = System.nanoTime();
    long intervalNanos = idleStartNanos - intervalStartNanos;
    if (isLoaded() && intervalNanos >= CONTENTION_INTERVAL_NANOS) {
      long waitNanos = readWaitNanos() - totalWaitNanos;
      contended = lacksCores() || waitNanos > intervalNanos / 100 * MAX_WAIT_PERCENT;
      totalWaitNanos += waitNanos;
      intervalStartNanos = idleStartNanos;
    }
  }

  public void endIdlePeriod() {
    long idleNanos = Math.min(System.nanoTime() - idleStartNanos, 2 * maxPollNanos);
    meanIdleNanos += (idleNanos - meanIdleNanos) / 16;
  }

  public boolean shouldPoll() {
    return isLoaded() && !contended && System.nanoTime() - idleStartNanos < maxPollNanos;
  }

  /**
   * Returns {@link #shouldPoll}, after offering the core to other threads if that is true. Linux
   * often queues a woken thread on its waker's core, where it would wait for a whole time slice.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  public boolean yieldIfPolling() {
    boolean polling = shouldPoll();
    if (polling) {
      Thread.yield();
    }
    return polling;
  }

  private boolean isLoaded() {
    return meanIdleNanos < maxPollNanos / 2;
  }

  /**
   * The affinity of a running process can change. The JVM counts the cores of the calling thread,
   * so a pinned thread keeps the last count of its process.
   */
  private boolean lacksCores() {
    int count = Runtime.getRuntime().availableProcessors();
    processCoreCount = count > 1 ? count : processCoreCount;
    return processCoreCount < MIN_CORE_COUNT || (needsOwnCore && count > 1);
  }

  private long readWaitNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
    } catch (IOException e) {
      // The process can be out of file descriptors, which must not stop the thread.
      return totalWaitNanos;
    }
  }
}
