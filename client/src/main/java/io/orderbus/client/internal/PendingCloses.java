package io.orderbus.client.internal;

import io.orderbus.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The producers of one client that close. Beyond a {@link CallWindow}, their requests wait in the
 * client, and that time must not count toward their timeouts.
 *
 * <p>The closes of one stream start in turn, because the retry timers of thousands of waiting
 * requests would occupy the loop. An unavailable stream then delays no other.
 */
final class PendingCloses {
  private static final class StreamCloses {
    final Set<Close> waiting = new LinkedHashSet<>();
    int startedCount;
  }

  /** One producer's close. */
  final class Close {
    private final EventLoop eventLoop;
    private final int streamId;
    private final Runnable onTurn;
    private boolean started;
    private boolean finished;

    private Close(EventLoop eventLoop, int streamId, Runnable onTurn) {
      this.eventLoop = eventLoop;
      this.streamId = streamId;
      this.onTurn = onTurn;
    }

    boolean hasStarted() {
      return started;
    }

    /** Returns how much of {@code timeoutNanos} remains for a request that may have waited. */
    long getRemainingNanos(long timeoutNanos) {
      return hasQueueProgress ? timeoutNanos - (eventLoop.getTimeNanos() - queueProgressNanos) : 0;
    }

    /** Starts the stream's next close. Idempotent. */
    void finish(boolean hasEndedEpoch) {
      StreamCloses closes = closesByStreamId.get(streamId);
      if (finished || closes == null) {
        return;
      }
      finished = true;
      if (hasEndedEpoch) {
        recordProgress(eventLoop);
      }
      count--;
      if (!started) {
        closes.waiting.remove(this);
      } else if (!closes.waiting.isEmpty()) {
        Close next = closes.waiting.iterator().next();
        closes.waiting.remove(next);
        next.started = true;
        eventLoop.execute(next.onTurn);
      } else if (--closes.startedCount == 0) {
        closesByStreamId.remove(streamId);
      }
    }
  }

  private final Map<Integer, StreamCloses> closesByStreamId = new HashMap<>();
  private int count;

  /** When a close last joined or left more than a window of them. */
  private long queueProgressNanos;

  private boolean hasQueueProgress;

  /** Unless the result has started already, {@code onTurn} runs when it does. */
  Close addClose(EventLoop eventLoop, int streamId, Runnable onTurn) {
    var close = new Close(eventLoop, streamId, onTurn);
    StreamCloses closes = closesByStreamId.computeIfAbsent(streamId, id -> new StreamCloses());
    if (closes.startedCount < CallWindow.MAX_SENT_COUNT) {
      closes.startedCount++;
      close.started = true;
    } else {
      closes.waiting.add(close);
    }
    count++;
    recordProgress(eventLoop);
    return close;
  }

  private void recordProgress(EventLoop eventLoop) {
    if (count > CallWindow.MAX_SENT_COUNT) {
      hasQueueProgress = true;
      queueProgressNanos = eventLoop.getTimeNanos();
    }
  }
}
