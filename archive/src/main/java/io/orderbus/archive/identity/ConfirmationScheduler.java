package io.orderbus.archive.identity;

import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Starts the confirmations of a broker's streams in rounds. A confirmation takes five requests for
 * any number of objects, and those of one round share a generation and a check. So the more streams
 * a round has, the later the next one starts. See journal/offload-requests.md.
 */
final class ConfirmationScheduler {
  /** Each stream of a round delays the next by this, up to {@link #MAX_INTERVAL_NANOS}. */
  private static final long INTERVAL_PER_STREAM_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Longer than the 5 s between a quiet stream's uploads, so that they share confirmations. */
  private static final long MAX_THROTTLED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The longer limit applies for this long after a {@code SlowDown}. */
  private static final long THROTTLING_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A round takes this many streams, largest first, and more only for the two limits below. */
  private static final int ROUND_STREAM_COUNT = 32;

  /** With an upload's 5 s and a round's interval, this stays below {@code offload_stalled}. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The targets must hold what a round leaves unconfirmed. */
  private static final long MAX_DEFERRED_BYTES = 64 << 20;

  /** A stream's uploads that no round has taken. */
  private static final class Request {
    final OffloadConfirmation confirmation;
    final long startNanos;
    long sizeBytes;
    boolean isUrgent;

    Request(OffloadConfirmation confirmation, long startNanos) {
      this.confirmation = confirmation;
      this.startNanos = startNanos;
    }
  }

  private final EventLoop loop;
  private final Map<OffloadConfirmation, Request> requests = new LinkedHashMap<>();
  private Cancellable timer = Cancellable.NONE;
  private boolean hasUrgentRequest;
  private long roundStartNanos;
  private long intervalNanos;
  private long throttlingEndNanos;

  ConfirmationScheduler(EventLoop loop) {
    this.loop = loop;
    this.throttlingEndNanos = loop.getTimeNanos();
    this.roundStartNanos = loop.getTimeNanos() - INTERVAL_PER_STREAM_NANOS;
  }

  /**
   * Adds a stream to a later round, or updates its request.
   *
   * @param sizeBytes that of all its uploads since its last round
   * @param isUrgent whether its targets need the space
   */
  void requestRound(OffloadConfirmation confirmation, long sizeBytes, boolean isUrgent) {
    boolean needsTimer = requests.isEmpty() || (isUrgent && !hasUrgentRequest);
    Request request =
        requests.computeIfAbsent(confirmation, _ -> new Request(confirmation, loop.getTimeNanos()));
    request.sizeBytes = sizeBytes;
    request.isUrgent |= isUrgent;
    hasUrgentRequest |= isUrgent;
    if (needsTimer) {
      scheduleRound();
    }
  }

  void recordSlowDown() {
    throttlingEndNanos = loop.getTimeNanos() + THROTTLING_NANOS;
  }

  void cancelRequest(OffloadConfirmation confirmation) {
    requests.remove(confirmation);
  }

  private void scheduleRound() {
    long startNanos =
        roundStartNanos + (hasUrgentRequest ? INTERVAL_PER_STREAM_NANOS : intervalNanos);
    timer.cancel();
    timer = loop.schedule(Math.max(0, startNanos - loop.getTimeNanos()), this::startRound);
  }

  private void startRound() {
    roundStartNanos = loop.getTimeNanos();
    hasUrgentRequest = false;
    List<Request> round = selectRequests();
    long maxNanos =
        roundStartNanos - throttlingEndNanos < 0
            ? MAX_THROTTLED_INTERVAL_NANOS
            : MAX_INTERVAL_NANOS;
    intervalNanos = Math.min(round.size() * INTERVAL_PER_STREAM_NANOS, maxNanos);
    round.forEach(request -> requests.remove(request.confirmation));
    if (!requests.isEmpty()) {
      scheduleRound();
    }
    round.forEach(request -> request.confirmation.startRound());
  }

  private List<Request> selectRequests() {
    List<Request> round = new ArrayList<>();
    List<Request> optional = new ArrayList<>();
    for (Request request : requests.values()) {
      boolean isDue =
          request.isUrgent || roundStartNanos - request.startNanos >= MAX_DEFERRAL_NANOS;
      (isDue ? round : optional).add(request);
    }
    optional.sort(Comparator.comparingLong(request -> -request.sizeBytes));
    long deferredBytes = optional.stream().mapToLong(request -> request.sizeBytes).sum();
    for (Request request : optional) {
      if (round.size() >= ROUND_STREAM_COUNT && deferredBytes <= MAX_DEFERRED_BYTES) {
        break;
      }
      round.add(request);
      deferredBytes -= request.sizeBytes;
    }
    return round;
  }
}
