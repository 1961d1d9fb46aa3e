package io.orderbus.client.internal;

import io.orderbus.protocol.message.Command.GetEndOffset;
import io.orderbus.protocol.message.Result.EndOffset;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Advances the watermark of a reader whose stream is idle. Only the log can bound the timestamps of
 * later records across a change of owner, and a request for its end commits a new entry.
 */
final class WatermarkRequests {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final Route route;
  private final long intervalNanos;
  private final Consumer<EndOffset> output;
  private @Nullable Cancellable request;
  private long lastProgressNanos;

  WatermarkRequests(
      EventLoop eventLoop, Route route, long intervalNanos, Consumer<EndOffset> output) {
    this.eventLoop = eventLoop;
    this.route = route;
    this.intervalNanos = intervalNanos;
    this.output = output;
    this.lastProgressNanos = eventLoop.getTimeNanos();
  }

  /**
   * A request is of no use unless the reader {@code isIdle}: it has got nothing new, and has all or
   * can take no more.
   */
  void handleTick(long nowNanos, boolean isIdle) {
    if (!isIdle) {
      lastProgressNanos = nowNanos;
    } else if (request == null && nowNanos - lastProgressNanos >= intervalNanos) {
      lastProgressNanos = nowNanos;
      request =
          RetriedRequest.start(
              eventLoop,
              route::getBrokers,
              new GetEndOffset(route.getStreamId(), /* isForWatermark= */ true),
              nowNanos + REQUEST_TIMEOUT_NANOS,
              result -> {
                request = null;
                if (result instanceof EndOffset end && end.generation() == route.getGeneration()) {
                  output.accept(end);
                }
              });
    }
  }

  void close() {
    if (request != null) {
      request.cancel();
    }
  }
}
