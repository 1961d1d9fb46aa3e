package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * One comparison of a bucket with the cluster's {@link BucketIdentity}. The bucket is the cluster's
 * if no other incarnation has claimed the prefix, it has the latest offload, and its location is a
 * recorded one or was proven to name the same bucket. A claim needs the votes of most brokers. See
 * journal/bucket-identity.md.
 */
final class BucketCheck {
  /** The first handler call is the result. Concurrent requests can add a refusal or failure. */
  interface Listener {
    void handleAccepted();

    /**
     * Handles a bucket that is not the cluster's.
     *
     * @param isReadable whether it lacks only the latest offload
     */
    void handleRefused(String cause, boolean isReadable);

    /** Handles a bucket that too few brokers have voted in so far. */
    void handleUndecided(String cause);

    void handleFailure(RuntimeException failure);

    /**
     * Runs {@code onConfirmed} if the identity is the controllers' current one, or ends the check.
     */
    void confirmIdentity(Runnable onConfirmed);
  }

  private static final int MAX_KEY_COUNT = 1000;

  private final ObjectStore store;
  private final String brokerId;
  private final BucketMarkers markers;
  private final BucketIdentity identity;
  private final Listener listener;

  /** The keys with the claim prefix. */
  private List<String> markerKeys = List.of();

  BucketCheck(
      ObjectStore store,
      String brokerId,
      BucketMarkers markers,
      BucketIdentity identity,
      Listener listener) {
    this.store = store;
    this.brokerId = brokerId;
    this.markers = markers;
    this.identity = identity;
    this.listener = listener;
  }

  /** Checks a bucket that was accepted before, with one request if it has the latest object. */
  void startShortCheck() {
    StreamMetadata stream = identity.latestStream();
    if (stream != null && identity.allowsLocation(store.getLocation())) {
      findLatestObject(stream, listener::handleAccepted, this::startFullCheck);
    } else {
      startFullCheck();
    }
  }

  /** Checks all conditions, and stores the markers that an accepted bucket lacks. */
  void startFullCheck() {
    if (identity.latestStream() == null && identity.locations().isEmpty()) {
      checkUnrecordedBucket();
    } else {
      listMarkers(this::checkHistory);
    }
  }

  private void listMarkers(Runnable onNoForeignClaim) {
    String prefix = markers.formatClaimPrefix();
    listKeys(
        prefix,
        prefix,
        MAX_KEY_COUNT,
        keys -> {
          markerKeys = keys;
          keys.stream()
              .filter(markers::isForeignClaim)
              .findFirst()
              .ifPresentOrElse(this::refuseForeignObject, onNoForeignClaim);
        });
  }

  private void checkHistory() {
    StreamMetadata stream = identity.latestStream();
    if (stream == null || (hasClaim() && identity.offloadVersion() == 0)) {
      checkLocation();
    } else {
      findLatestObject(stream, this::checkLocation, () -> findOffloadMarker(stream));
    }
  }

  /** Only the exact end counts: a later object can be an upload that went to the wrong bucket. */
  private void findLatestObject(StreamMetadata stream, Runnable onFound, Runnable onMissing) {
    String prefix = formatLatestObjectPrefix(stream);
    findKey(prefix, prefix, onFound, onMissing);
  }

  /** The marker replaces an object that a lifecycle rule deleted, or whose loss was accepted. */
  private void findOffloadMarker(StreamMetadata stream) {
    Runnable onMissing =
        () ->
            listener.handleRefused(
                "it lacks the cluster's latest object, %s*"
                    .formatted(formatLatestObjectPrefix(stream)),
                hasClaim() && isLocationProven());
    if (!hasClaim()) {
      // The marker alone can be a misrouted put. See MarkerRefresh.
      onMissing.run();
      return;
    }
    findKey(
        markers.formatOffloadPrefix(),
        markers.formatOffloadKey(Math.max(0, identity.offloadVersion() - 1)),
        this::checkLocation,
        onMissing);
  }

  /** A new cluster needs its claim, or an empty prefix in a bucket that admits it. */
  private void checkUnrecordedBucket() {
    String prefix = markers.clusterId() + "/";
    List<String> clusterIds = new ArrayList<>();
    List<String> objectKeys = new ArrayList<>();
    Runnable onListed =
        createCountdown(
            3,
            () -> {
              objectKeys.remove(BucketMarkers.formatProbeKey(markers.clusterId()));
              if (hasClaim()) {
                checkLocation();
              } else if (!clusterIds.isEmpty() && !clusterIds.contains(markers.clusterId())) {
                refuseBucket("the bucket belongs to cluster_id=" + String.join(",", clusterIds));
              } else if (objectKeys.isEmpty()) {
                checkLocation();
              } else {
                // Another broker of this cluster may have stored its claim and an object meanwhile.
                listMarkers(() -> requireClaim(prefix));
              }
            });
    listMarkers(onListed);
    store.list(
        BucketMarkers.CLUSTER_PREFIX,
        BucketMarkers.CLUSTER_PREFIX,
        MAX_KEY_COUNT,
        page -> {
          clusterIds.addAll(BucketMarkers.parseClusterIds(page));
          onListed.run();
        },
        listener::handleFailure);
    listKeys(
        prefix,
        prefix,
        /* maxKeyCount= */ 2,
        keys -> {
          objectKeys.addAll(keys);
          onListed.run();
        });
  }

  private void requireClaim(String prefix) {
    if (hasClaim()) {
      checkLocation();
    } else {
      refuseForeignObject(prefix);
    }
  }

  /**
   * A copy of an idle cluster's bucket has every object. But only in the bucket itself does another
   * broker see a request that is stored now, and answer it.
   */
  private void checkLocation() {
    if (isLocationProven()) {
      checkVotes();
      return;
    }
    storeMissingMarkers(
        hasClaim() ? List.of(markers.formatRequestKey(store.getLocation())) : List.of(),
        () ->
            refuseBucket(
                "the cluster uses %s, and no broker there has confirmed that both are one bucket"
                    .formatted(String.join(", ", identity.locations()))));
  }

  /**
   * Only the other brokers can tell a new cluster's bucket from another empty one, and a bucket
   * whose claim has expired from one that took a misrouted upload of the latest object.
   */
  private void checkVotes() {
    boolean isOnlyBroker = identity.voterIds().stream().allMatch(brokerId::equals);
    if (isOnlyBroker || (hasClaim() && (identity.hasOffloaded() || hasLocationMarker()))) {
      completeMarkers();
      return;
    }
    String voteKey = markers.formatVoteKey(brokerId);
    if (!markerKeys.contains(voteKey)) {
      storeElectionMarkers(List.of(voteKey), () -> listMarkers(this::countVotes));
    } else {
      countVotes();
    }
  }

  private void countVotes() {
    List<String> absentIds =
        identity.voterIds().stream()
            .filter(voterId -> !markerKeys.contains(markers.formatVoteKey(voterId)))
            .toList();
    int voteMargin = identity.voterIds().size() - 2 * absentIds.size();
    // The latest object decides a tie, so that one of two brokers can replace an expired claim.
    if (voteMargin > 0 || (voteMargin == 0 && identity.latestStream() != null)) {
      completeMarkers();
    } else {
      listener.handleUndecided(
          "claiming it needs the votes of most brokers, and it has none of %s"
              .formatted(String.join(", ", absentIds)));
    }
  }

  /**
   * A claim holds if a listing that starts after it was stored shows no other. Listings are
   * strongly consistent, so two claims never both hold, and the store needs no conditional write. A
   * listed vote has passed that test already.
   */
  private void completeMarkers() {
    if (hasClaim()) {
      storeMissingMarkers(markers.listRequestedKeys(markerKeys), listener::handleAccepted);
    } else {
      storeElectionMarkers(
          List.of(markers.formatClusterKey(), markers.formatClaimKey()),
          markerKeys.contains(markers.formatVoteKey(brokerId))
              ? listener::handleAccepted
              : () -> listMarkers(listener::handleAccepted));
    }
  }

  /** Stale metadata can lack the first offload or most voters, and so admit any empty bucket. */
  private void storeElectionMarkers(List<String> keys, Runnable onStored) {
    if (identity.latestStream() == null) {
      listener.confirmIdentity(() -> storeMissingMarkers(keys, onStored));
    } else {
      storeMissingMarkers(keys, onStored);
    }
  }

  private boolean hasClaim() {
    return markerKeys.contains(markers.formatClaimKey());
  }

  private boolean isLocationProven() {
    return identity.allowsLocation(store.getLocation()) || hasLocationMarker();
  }

  private boolean hasLocationMarker() {
    return markerKeys.contains(markers.formatLocationKey(store.getLocation()));
  }

  private void refuseForeignObject(String key) {
    refuseBucket("it has %s, of another cluster with this cluster_id".formatted(key));
  }

  private void refuseBucket(String cause) {
    listener.handleRefused(cause, /* isReadable= */ false);
  }

  private void storeMissingMarkers(List<String> keys, Runnable onStored) {
    List<String> missingKeys = new ArrayList<>(keys);
    missingKeys.removeAll(markerKeys);
    if (missingKeys.isEmpty()) {
      onStored.run();
      return;
    }
    Runnable onEachStored = createCountdown(missingKeys.size(), onStored);
    for (String key : missingKeys) {
      store.put(key, () -> BucketMarkers.encodeContent(key), onEachStored, listener::handleFailure);
    }
  }

  /** Returns a callback that runs {@code onZero} when it has been called {@code count} times. */
  private static Runnable createCountdown(int count, Runnable onZero) {
    AtomicInteger remainingCount = new AtomicInteger(count);
    return () -> {
      if (remainingCount.decrementAndGet() == 0) {
        onZero.run();
      }
    };
  }

  private void findKey(String prefix, String startAfter, Runnable onFound, Runnable onMissing) {
    listKeys(prefix, startAfter, 1, keys -> (keys.isEmpty() ? onMissing : onFound).run());
  }

  private void listKeys(
      String prefix, String startAfter, int maxKeyCount, Consumer<List<String>> onListed) {
    store.list(
        prefix,
        startAfter,
        maxKeyCount,
        page -> onListed.accept(page.objects().stream().map(Summary::key).toList()),
        listener::handleFailure);
  }

  private String formatLatestObjectPrefix(StreamMetadata stream) {
    return ObjectKey.formatEndPrefix(
        markers.clusterId(),
        stream.streamId(),
        new LogPosition(stream.offloadedIndex() + 1, stream.offloadedOffset()));
  }
}
