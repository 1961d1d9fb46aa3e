package io.orderbus.archive.identity;

import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Bounds the age of a broker's metadata, with one linearizable read for all concurrent callers. */
final class MetadataFreshness {
  private final MetadataRefresher refresher;
  private final EventLoop loop;
  private final long maxAgeNanos;
  private final List<Consumer<Boolean>> callbacks = new ArrayList<>();
  private long expiryNanos;

  MetadataFreshness(MetadataRefresher refresher, EventLoop loop, long maxAgeNanos) {
    this.refresher = refresher;
    this.loop = loop;
    this.maxAgeNanos = maxAgeNanos;
    this.expiryNanos = loop.getTimeNanos();
  }

  /** Passes true to {@code callback} if a recent or a new read has succeeded, and else false. */
  void requireFreshMetadata(Consumer<Boolean> callback) {
    long startNanos = loop.getTimeNanos();
    if (startNanos - expiryNanos < 0) {
      callback.accept(true);
      return;
    }
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      refresher.refreshMetadata(isCurrent -> handleResult(startNanos, isCurrent));
    }
  }

  private void handleResult(long startNanos, boolean isCurrent) {
    if (isCurrent) {
      expiryNanos = startNanos + maxAgeNanos;
    }
    List<Consumer<Boolean>> answered = List.copyOf(callbacks);
    callbacks.clear();
    answered.forEach(callback -> callback.accept(isCurrent));
  }
}
