package io.orderbus.client.internal.write;

import io.orderbus.client.AppendListener;
import io.orderbus.transport.ApplicationCallback;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a client's futures at the end of an iteration, where one whose dependent blocks delays
 * no other, and knows which callbacks are blocked.
 */
public final class CallbackDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallbackDispatcher.class);

  private final EventLoop eventLoop;
  private final Queue<Runnable> completions = new ArrayDeque<>();
  private final DeferredTask completionTask;

  /** Those that have not reported their last result. */
  private final Set<ResultQueue> resultQueues = new LinkedHashSet<>();

  /** By listener or completion. Any thread may read it. */
  private final Map<Object, Thread> blockedThreads =
      Collections.synchronizedMap(new IdentityHashMap<>());

  private int blockedCount;
  private long totalBlockCount;

  public CallbackDispatcher(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.completionTask = new DeferredTask(eventLoop, this::runCompletions);
  }

  /** Queues {@code completion}, which completes a future and uses no state of the loop. */
  public void addCompletion(Runnable completion) {
    completions.add(completion);
    completionTask.request();
  }

  /** Returns whether no callback is queued or running, and no producer will add one. */
  public boolean isIdle() {
    return completions.isEmpty() && resultQueues.isEmpty() && blockedCount == 0;
  }

  /** Runs all callbacks that are not blocked, after the event loop has stopped. */
  public void flush() {
    List.copyOf(resultQueues).forEach(ResultQueue::flush);
    runCompletions();
  }

  /** Returns a thread that any callback blocks. Thread-safe. */
  public Optional<Thread> findBlockedThread() {
    synchronized (blockedThreads) {
      return blockedThreads.values().stream().findFirst();
    }
  }

  /** Returns the thread that {@code listener} blocks. Thread-safe. */
  Optional<Thread> findBlockedThread(AppendListener listener) {
    return Optional.ofNullable(blockedThreads.get(listener));
  }

  /** Producers can share a listener, which is never called on two threads at once. */
  boolean isBlocked(AppendListener listener) {
    return blockedCount > 0 && blockedThreads.containsKey(listener);
  }

  void addQueue(ResultQueue queue) {
    resultQueues.add(queue);
  }

  void removeQueue(ResultQueue queue) {
    resultQueues.remove(queue);
  }

  /** Runs {@code completion} now. If it blocks, {@code continuation} replaces the caller. */
  void runCompletion(Runnable completion, DeferredTask continuation) {
    eventLoop.runCallback(
        new ApplicationCallback() {
          @Override
          public void run() {
            completion.run();
          }

          @Override
          public void handleBlock(Thread thread) {
            markBlocked(completion, thread);
            continuation.request();
          }

          @Override
          public void handleUnblock() {
            markUnblocked(completion);
          }
        });
  }

  void markBlocked(Object callback, Thread thread) {
    blockedThreads.put(callback, thread);
    blockedCount++;
    if (Long.bitCount(++totalBlockCount) == 1) {
      LOGGER.warn(
          "a callback blocks, so the client continues on another thread: blockCount={}",
          totalBlockCount,
          captureStack(thread));
    }
  }

  void markUnblocked(Object callback) {
    blockedThreads.remove(callback);
    blockedCount--;
    if (callback instanceof AppendListener) {
      resultQueues.forEach(ResultQueue::resumeListener);
    }
  }

  /** Returns a throwable with the current stack of {@code thread}. */
  public static Throwable captureStack(Thread thread) {
    Throwable stack = new Throwable("stack of thread " + thread.getName());
    stack.setStackTrace(thread.getStackTrace());
    return stack;
  }

  private void runCompletions() {
    while (!completions.isEmpty()) {
      runCompletion(completions.remove(), completionTask);
    }
  }
}
