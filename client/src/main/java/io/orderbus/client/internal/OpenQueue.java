package io.orderbus.client.internal;

import io.orderbus.transport.Cancellable;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Limits the producer opens that run at once. Their requests share a connection and two event loops
 * with the client's writes, which would otherwise wait behind thousands of them.
 *
 * <p>Opens of an unavailable stream can use up the limit. So each stream may always run one, and
 * none waits for more than half of its timeout.
 */
final class OpenQueue {
  private static final int MAX_RUNNING_COUNT = 256;

  private static final class WaitingOpen {
    final String streamName;
    final Operation<?> operation;
    final Runnable action;
    Cancellable timer = Cancellable.NONE;

    WaitingOpen(String streamName, Operation<?> operation, Runnable action) {
      this.streamName = streamName;
      this.operation = operation;
      this.action = action;
    }
  }

  private final EventLoop eventLoop;
  private final DeferredTask startTask;
  private final Map<String, Set<WaitingOpen>> waitingByStream = new LinkedHashMap<>();
  private final Map<String, Integer> runningCountByStream = new HashMap<>();
  private int runningCount;

  OpenQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.startTask = new DeferredTask(eventLoop, this::startWaitingOpens);
  }

  /** Runs {@code action}, which starts {@code operation}, now or later. */
  void addOpen(String streamName, Operation<?> operation, Runnable action) {
    WaitingOpen open = new WaitingOpen(streamName, operation, action);
    if (canStart(streamName) && !waitingByStream.containsKey(streamName)) {
      startOpen(open);
    } else {
      waitingByStream.computeIfAbsent(streamName, unused -> new LinkedHashSet<>()).add(open);
      long delayNanos = Math.max(0, operation.getRemainingNanos() / 2);
      open.timer = eventLoop.schedule(delayNanos, () -> startWaitingOpen(open));
      operation.setFinishHandler(() -> removeWaitingOpen(open));
    }
  }

  private boolean canStart(String streamName) {
    return runningCount < MAX_RUNNING_COUNT || !runningCountByStream.containsKey(streamName);
  }

  private void startWaitingOpens() {
    for (String streamName : List.copyOf(waitingByStream.keySet())) {
      while (canStart(streamName) && waitingByStream.containsKey(streamName)) {
        startWaitingOpen(waitingByStream.get(streamName).iterator().next());
      }
    }
  }

  private void startWaitingOpen(WaitingOpen open) {
    removeWaitingOpen(open);
    startOpen(open);
  }

  private void removeWaitingOpen(WaitingOpen open) {
    open.timer.cancel();
    waitingByStream.computeIfPresent(
        open.streamName,
        (unused, waiting) -> waiting.remove(open) && waiting.isEmpty() ? null : waiting);
  }

  private void startOpen(WaitingOpen open) {
    runningCount++;
    runningCountByStream.merge(open.streamName, 1, Integer::sum);
    open.operation.setFinishHandler(() -> finishOpen(open.streamName));
    open.action.run();
  }

  private void finishOpen(String streamName) {
    runningCount--;
    runningCountByStream.computeIfPresent(
        streamName, (unused, count) -> count == 1 ? null : count - 1);
    if (!waitingByStream.isEmpty()) {
      startTask.request();
    }
  }
}
