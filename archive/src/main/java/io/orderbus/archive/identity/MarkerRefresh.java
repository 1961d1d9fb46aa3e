package io.orderbus.archive.identity;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.RefreshInterval;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Keeps an idle cluster's markers younger than its latest object, so that they outlast that object
 * under a lifecycle rule. It renews the claim, and after another check the offload marker. A bucket
 * without the latest object needs both, and only the latter can be misrouted.
 */
final class MarkerRefresh {
  private final ObjectStore store;
  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final Runnable requestCheck;
  private final RateLimitedLog log;

  /** The time without an offload that precedes a refresh. */
  private final Backoff backoff = new Backoff(RefreshInterval.MIN_NANOS, RefreshInterval.MAX_NANOS);

  private OptionalLong renewalNanos = OptionalLong.empty();
  private boolean isRenewing;
  private long offloadVersion;
  private long storedVersion;
  private long intervalNanos = backoff.increaseDelay();
  private long intervalStartNanos;

  /** When the claim was stored, until the offload marker follows it. */
  private OptionalLong claimNanos = OptionalLong.empty();

  MarkerRefresh(
      ObjectStore store, EventLoop loop, ClusterMetadata metadata, Runnable requestCheck) {
    this.metadata = metadata;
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
      renewClaim(
          markers,
          () -> {
            claimNanos = OptionalLong.of(loop.getTimeNanos());
            requestCheck.run();
          });
    }
  }

  /** Renews the claim of a cluster that is not idle, or has not offloaded yet. */
  void renewOldClaim(BucketMarkers markers, long maxAgeNanos) {
    if (!isRenewing
        && (renewalNanos.isEmpty()
            || loop.getTimeNanos() - renewalNanos.getAsLong() >= maxAgeNanos)) {
      renewClaim(markers, () -> {});
    }
  }

  /** Copies the claim there and back, since a put could give it to another server. */
  private void renewClaim(BucketMarkers markers, Runnable onRenewed) {
    isRenewing = true;
    long startNanos = loop.getTimeNanos();
    String claimKey = markers.formatClaimKey();
    String copyKey = claimKey + ".copy";
    Consumer<RuntimeException> onFailure =
        failure -> {
          isRenewing = false;
          log.logWarning("Cannot renew key=%s: %s".formatted(claimKey, failure));
        };
    Runnable onCopiedBack =
        () -> {
          isRenewing = false;
          renewalNanos = OptionalLong.of(startNanos);
          onRenewed.run();
        };
    renewGeneration(markers);
    store.copy(
        claimKey, copyKey, () -> store.copy(copyKey, claimKey, onCopiedBack, onFailure), onFailure);
  }

  private void renewGeneration(BucketMarkers markers) {
    BucketGeneration generation = metadata.getBucketGeneration();
    if (!generation.equals(BucketGeneration.NONE)) {
      String key = markers.formatGenerationKey(generation);
      String backupKey = markers.formatBackupKey(generation);
      Consumer<RuntimeException> onFailure =
          failure -> log.logWarning("Cannot renew key=%s: %s".formatted(key, failure));
      Runnable onRenewed = () -> new GenerationMarkers(store, markers).deleteOldBackups(generation);
      store.copy(key, backupKey, () -> store.copy(backupKey, key, onRenewed, onFailure), onFailure);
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
