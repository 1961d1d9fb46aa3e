package io.orderbus.client.internal.warmup;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Detects when the JIT compilers have little left to do. */
public final class CompilationMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A compilation counts only when it ends, so the window is longer than nearly all of them. */
  private static final int WINDOW_SAMPLE_COUNT = 8;

  /** A quarter of the window. */
  private static final long MAX_SETTLED_MILLIS = 200;

  /** Null in a JVM without a compiler. */
  private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();

  private final Deque<Long> samplesMillis = new ArrayDeque<>();
  private final long deadlineNanos;
  private long nextSampleNanos = System.nanoTime();
  private boolean settled;

  /** Creates a monitor that stops waiting for the compilers {@code timeout} from now. */
  public CompilationMonitor(Duration timeout) {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /**
   * Returns whether compilation has settled or the timeout has passed. Call it often.
   *
   * @param hasEnoughCalls whether the code has run often enough to be queued for compilation
   */
  boolean isFinished(boolean hasEnoughCalls) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      samplesMillis.addLast(getCompilationMillis());
      settled =
          samplesMillis.size() > WINDOW_SAMPLE_COUNT
              && samplesMillis.getLast() - samplesMillis.removeFirst() <= MAX_SETTLED_MILLIS
              && hasEnoughCalls;
    }
    return settled || nowNanos - deadlineNanos >= 0;
  }

  public boolean isSettled() {
    return settled;
  }

  private long getCompilationMillis() {
    return compiler != null && compiler.isCompilationTimeMonitoringSupported()
        ? compiler.getTotalCompilationTime()
        : 0;
  }
}
