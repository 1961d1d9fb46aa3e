package io.orderbus.archive;

import io.orderbus.transport.Backoff;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an idle cluster's markers younger than its latest object, so that they outlast that object
 * under a lifecycle rule. It stores the claim, and after another check the offload marker. A bucket
 * without the latest object needs both, and an endpoint that switches misroutes only one.
 */
final class MarkerRefresh {
  /** The first refresh follows this time without an offload. The interval then doubles. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Far below one day, which is the lowest age at which a lifecycle rule deletes an object. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ObjectStore store;
  private final EventLoop loop;
  private final Runnable requestCheck;
  private final RateLimitedLog log;
  private final Backoff backoff = new Backoff(MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
  private long offloadVersion;
  private long storedVersion;
  private long intervalNanos = backoff.increaseDelay();
  private long intervalStartNanos;

  /** When the claim was stored, until the offload marker follows it. */
  private OptionalLong claimNanos = OptionalLong.empty();

  MarkerRefresh(ObjectStore store, EventLoop loop, Runnable requestCheck) {
    this.store = store;
    this.loop = loop;
    this.requestCheck = requestCheck;
    this.log = new RateLimitedLog(MarkerRefresh.class, loop);
  }

  /** Handles a check that found the offload of {@code checkedVersion} in the cluster's bucket. */
  void handleAccepted(BucketMarkers markers, long checkedVersion, long checkStartNanos) {
    long nowNanos = loop.getTimeNanos();
    if (checkedVersion != offloadVersion) {
      offloadVersion = checkedVersion;
      backoff.reset();
      intervalNanos = backoff.increaseDelay();
      intervalStartNanos = nowNanos;
      claimNanos = OptionalLong.empty();
    } else if (claimNanos.isPresent() && checkStartNanos - claimNanos.getAsLong() >= 0) {
      claimNanos = OptionalLong.empty();
      storeMarker(markers.formatClusterKey(), () -> {});
      storeMarker(
          markers.formatOffloadKey(checkedVersion), () -> replaceMarker(markers, checkedVersion));
    } else if (offloadVersion > 0 && nowNanos - intervalStartNanos >= intervalNanos) {
      intervalStartNanos = nowNanos;
      intervalNanos = backoff.increaseDelay();
      storeMarker(
          markers.formatClaimKey(),
          () -> {
            claimNanos = OptionalLong.of(loop.getTimeNanos());
            requestCheck.run();
          });
    }
  }

  /** A marker that remains is harmless, so the deletion needs neither a right nor a retry. */
  private void replaceMarker(BucketMarkers markers, long version) {
    if (storedVersion > 0 && storedVersion < version) {
      store.delete(markers.formatOffloadKey(storedVersion), () -> {}, _ -> {});
    }
    storedVersion = version;
  }

  private void storeMarker(String key, Runnable onStored) {
    store.put(
        key,
        () -> BucketMarkers.encodeContent(key),
        onStored,
        failure -> log.logWarning("Cannot store key=%s: %s".formatted(key, failure)));
  }
}
