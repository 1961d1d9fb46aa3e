package io.orderbus.transport.netty;

import io.orderbus.transport.ApplicationCallback;
import io.orderbus.transport.EventLoop;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves an event loop to a standby thread when an application's callback blocks the current one.
 *
 * <p>The loop's state is consistent during a callback, and belongs to whichever thread clears
 * {@link #callingThread}: the caller when the callback returns, or else the standby thread. So a
 * callback costs one atomic operation, and no change of thread.
 */
final class LoopThreads {
  /** Unwinds the stack of a thread that no longer runs the loop. */
  static final class ThreadReplacedError extends Error {
    private static final long serialVersionUID = 1;
  }

  /** Time is counted in samples, so a pause of the process counts as one at most. */
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The waits of one iteration's callbacks, which must end well before a peer's idle timeout. */
  private static final int MAX_WAITING_SAMPLE_COUNT = 5;

  /** One callback that spins or does I/O. It cannot be told from one that waits for a core. */
  private static final int MAX_RUNNABLE_SAMPLE_COUNT = 50;

  private final EventLoop eventLoop;
  private final ThreadFactory threadFactory;
  private final BooleanSupplier isStopped;
  private final Runnable runLoop;
  private final AtomicReference<@Nullable Thread> callingThread = new AtomicReference<>();
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicInteger iterationCount = new AtomicInteger();
  private final Set<Thread> blockedThreads = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Thread substitute;

  // These belong to the loop's state.
  private @Nullable ApplicationCallback currentCallback;
  private boolean hasStandby;

  /** {@code runLoop} runs the loop on the calling thread, until it stops or that is replaced. */
  LoopThreads(
      EventLoop eventLoop,
      ThreadFactory threadFactory,
      BooleanSupplier isStopped,
      Runnable runLoop) {
    this.eventLoop = eventLoop;
    this.threadFactory = threadFactory;
    this.isStopped = isStopped;
    this.runLoop = runLoop;
  }

  /** Returns the thread that runs the loop, or null if that is the original one. */
  @Nullable Thread getSubstitute() {
    return substitute;
  }

  /** Returns the stopped loop to its original thread. */
  void removeSubstitute() {
    substitute = null;
  }

  boolean isBlocked(Thread thread) {
    return blockedThreads.contains(thread);
  }

  void countIteration() {
    iterationCount.lazySet(iterationCount.get() + 1);
  }

  /** See {@link EventLoop#runCallback}. */
  void runCallback(ApplicationCallback callback) {
    if (!hasStandby) {
      hasStandby = true;
      threadFactory.newThread(this::runStandby).start();
    }
    Thread thread = Thread.currentThread();
    currentCallback = callback;
    callCount.lazySet(callCount.get() + 1);
    callingThread.lazySet(thread);
    callback.run();
    if (!callingThread.compareAndSet(thread, null)) {
      blockedThreads.remove(thread);
      eventLoop.execute(callback::handleUnblock);
      throw new ThreadReplacedError();
    }
  }

  private void runStandby() {
    for (Thread thread = waitForBlock(); thread != null; thread = waitForBlock()) {
      blockedThreads.add(thread);
      if (callingThread.compareAndSet(thread, null)) {
        substitute = Thread.currentThread();
        hasStandby = false;
        Objects.requireNonNull(currentCallback).handleBlock(thread);
        runLoop.run();
        return;
      }
      blockedThreads.remove(thread);
    }
  }

  /** Returns the loop's thread once a callback blocks it, or null once the loop has stopped. */
  private @Nullable Thread waitForBlock() {
    int waitingCount = 0;
    int runnableCount = 0;
    while (!isStopped.getAsBoolean()) {
      int previousCallCount = callCount.get();
      int previousIterationCount = iterationCount.get();
      LockSupport.parkNanos(this, SAMPLE_INTERVAL_NANOS);
      Thread thread = callingThread.get();
      boolean isSameCall = thread != null && callCount.get() == previousCallCount;
      runnableCount = isSameCall ? runnableCount + 1 : 0;
      waitingCount = iterationCount.get() == previousIterationCount ? waitingCount : 0;
      // Many callbacks can wait for the same event, and their delays add up.
      int maxWaitingCount = blockedThreads.isEmpty() ? MAX_WAITING_SAMPLE_COUNT : 1;
      if (runnableCount >= MAX_RUNNABLE_SAMPLE_COUNT
          || (thread != null
              && thread.getState() != Thread.State.RUNNABLE
              && ++waitingCount >= maxWaitingCount)) {
        return thread;
      }
    }
    return null;
  }
}
