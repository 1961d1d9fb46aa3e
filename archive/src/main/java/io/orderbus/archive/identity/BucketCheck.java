package io.orderbus.archive.identity;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.FilteredListing;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.protocol.metadata.StreamAttribute.MetadataLoss;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One comparison of a bucket with the cluster's {@link BucketIdentity}. The bucket is the cluster's
 * if no other incarnation has claimed the prefix, it has the latest offload, and its location is a
 * recorded one or was proven to name the same bucket. A claim is always a copy, of a vote, an
 * adoption or an earlier claim, so it never reaches a server that has none of those. See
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

  /** The first broker to register is a majority, and can be the one with a wrong bucket. */
  private static final int MIN_VOTE_COUNT = 2;

  private final ObjectStore store;
  private final BrokerVote vote;
  private final long requestId;
  private final BucketMarkers markers;
  private final BucketIdentity identity;
  private final Listener listener;

  /** The keys with the claim prefix. */
  private List<String> markerKeys = List.of();

  /** The marker of the identity's generation or a later one, if the bucket has it. */
  private Optional<String> generationKey = Optional.empty();

  BucketCheck(
      ObjectStore store,
      BrokerVote vote,
      long requestId,
      BucketMarkers markers,
      BucketIdentity identity,
      Listener listener) {
    this.store = store;
    this.vote = vote;
    this.requestId = requestId;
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
    // The confirmation of a tombstone can create a generation before a stream records the bucket.
    if (identity.latestStream() == null
        && identity.locations().isEmpty()
        && identity.generation().equals(BucketGeneration.NONE)) {
      checkUnrecordedBucket();
    } else if (identity.generation().equals(BucketGeneration.NONE)) {
      listMarkers(this::checkHistory);
    } else {
      Runnable onListed = createCountdown(2, this::checkHistory);
      listMarkers(onListed);
      new GenerationMarkers(store, markers)
          .findMarker(
              identity.generation(),
              found -> {
                generationKey = found.map(markers::formatGenerationKey);
                onListed.run();
              },
              listener::handleFailure);
    }
  }

  private void listMarkers(Runnable onNoForeignClaim) {
    String prefix = markers.formatClaimPrefix();
    listAllKeys(
        prefix,
        keys -> {
          markerKeys = keys;
          Stream.of(markers.formatClaimKey(), markers.formatVoteKey(vote.getBrokerId()))
              .filter(keys::contains)
              .findFirst()
              .ifPresent(vote::recordEvidence);
          keys.stream()
              .filter(markers::isForeignClaim)
              .findFirst()
              .ifPresentOrElse(this::refuseForeignObject, onNoForeignClaim);
        });
  }

  private void checkHistory() {
    StreamMetadata stream = identity.latestStream();
    if (stream == null || isAdopted() || (hasClaim() && identity.offloadVersion() == 0)) {
      checkLocation();
    } else if (generationKey.isPresent() && stream.findAttribute(MetadataLoss.class).isPresent()) {
      // The lost changes may have expired the object at this watermark.
      checkLocation();
    } else {
      findLatestObject(stream, this::checkLocation, () -> findOffloadMarker(stream));
    }
  }

  /** Only the exact end counts: a later object can be an upload that went to the wrong bucket. */
  private void findLatestObject(StreamMetadata stream, Runnable onFound, Runnable onMissing) {
    String prefix = markers.formatLatestObjectPrefix(stream);
    findKey(prefix, prefix, onFound, onMissing);
  }

  /** The marker replaces an object that a lifecycle rule deleted, or whose loss was accepted. */
  private void findOffloadMarker(StreamMetadata stream) {
    Runnable onMissing =
        () ->
            listener.handleRefused(
                "it lacks the cluster's latest object, %s*"
                    .formatted(markers.formatLatestObjectPrefix(stream)),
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
              if (hasClaim() || isAdopted()) {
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
    listAllKeys(
        BucketMarkers.CLUSTER_PREFIX,
        keys -> {
          keys.forEach(key -> clusterIds.add(key.substring(BucketMarkers.CLUSTER_PREFIX.length())));
          onListed.run();
        });
    listFirstObjects(prefix, objectKeys, onListed);
  }

  /** Skips the probe and the copies of the claim, which precede the record of the bucket. */
  private void listFirstObjects(String startAfter, List<String> objectKeys, Runnable onListed) {
    String probeKey = BucketMarkers.formatProbeKey(markers.clusterId());
    listKeys(
        markers.clusterId() + "/",
        startAfter,
        /* maxKeyCount= */ 2,
        new ArrayList<>(),
        keys -> {
          keys.stream()
              .filter(
                  key ->
                      !key.equals(probeKey) && !key.endsWith(BucketMarkers.DIRECTORY_CLAIM_SUFFIX))
              .forEach(objectKeys::add);
          if (objectKeys.isEmpty() && keys.size() == 2) {
            listFirstObjects(keys.getLast(), objectKeys, onListed);
          } else {
            onListed.run();
          }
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
        hasClaim() ? List.of(markers.formatRequestKey(requestId)) : List.of(),
        () ->
            refuseBucket(
                "the cluster uses %s, and no broker there has confirmed that both are one bucket"
                    .formatted(String.join(", ", identity.locations()))));
  }

  /** Only the other brokers, or an operator, can tell a new cluster's bucket from another one. */
  private void checkVotes() {
    boolean isRecorded = !identity.locations().isEmpty();
    if (isAdopted()) {
      completeMarkers(formatAdoptionKey());
    } else if (generationKey.isPresent()) {
      completeMarkers(generationKey.get());
    } else if (!identity.generation().equals(BucketGeneration.NONE)) {
      restoreGeneration();
    } else if (hasClaim() && (isRecorded || identity.hasOffloaded())) {
      answerRequests();
    } else if (isRecorded && findStreamClaimKey().isPresent()) {
      completeMarkers(findStreamClaimKey().get());
    } else if (markerKeys.contains(markers.formatVoteKey(vote.getBrokerId()))) {
      countVotes();
    } else {
      confirmIdentity(this::storeVote);
    }
  }

  private void restoreGeneration() {
    String key = markers.formatGenerationKey(identity.generation());
    store.copy(
        markers.formatBackupKey(identity.generation()),
        key,
        () -> completeMarkers(key),
        failure -> {
          if (failure instanceof ObjectStore.NoSuchObjectException) {
            listener.handleRefused(
                "it lacks the cluster's current marker, " + key, /* isReadable= */ hasClaim());
          } else {
            listener.handleFailure(failure);
          }
        });
  }

  private void storeVote() {
    if (vote.isCast() && !hasClaim()) {
      vote.probeServers(store);
      countVotes();
      return;
    }
    vote.recordPutStart();
    String key = markers.formatVoteKey(vote.getBrokerId());
    store.put(
        key,
        () -> BucketMarkers.encodeContent(key),
        () -> {
          vote.recordPutEnd();
          vote.recordEvidence(key);
          listMarkers(this::countVotes);
        },
        failure -> {
          vote.recordPutEnd();
          listener.handleFailure(failure);
        });
  }

  /**
   * A vote holds if a listing shows it, and none of another incarnation. Listings are strongly
   * consistent, so two incarnations never both claim, and the store needs no conditional write.
   */
  private void countVotes() {
    List<String> voteKeys = markerKeys.stream().filter(markers::isVote).toList();
    List<String> absentIds =
        identity.voterIds().stream()
            .filter(voterId -> !voteKeys.contains(markers.formatVoteKey(voterId)))
            .toList();
    if (!absentIds.isEmpty() && 2 * absentIds.size() >= identity.voterIds().size()) {
      listener.handleUndecided(
          "claiming it needs the votes of most brokers, and it has none of %s"
              .formatted(String.join(", ", absentIds)));
    } else if (voteKeys.size() < MIN_VOTE_COUNT) {
      listener.handleUndecided("claiming it needs the vote of a second broker, or adopt-bucket");
    } else {
      completeMarkers(findStreamClaimKey().orElse(voteKeys.getFirst()));
    }
  }

  /** Accepts the bucket, with a copy of {@code sourceKey} as its claim if it has none. */
  private void completeMarkers(String sourceKey) {
    if (hasClaim()) {
      answerRequests();
    } else {
      confirmIdentity(() -> copyClaim(sourceKey));
    }
  }

  private void copyClaim(String sourceKey) {
    store.copy(
        sourceKey,
        markers.formatClaimKey(),
        () -> {
          storeMissingMarkers(List.of(markers.formatClusterKey()), () -> {});
          answerRequests();
        },
        failure -> {
          if (failure instanceof ObjectStore.NoSuchObjectException) {
            refuseBucket(
                "it lacks the cluster's claim, %s, and %s"
                    .formatted(markers.formatClaimKey(), sourceKey));
          } else {
            listener.handleFailure(failure);
          }
        });
  }

  private void answerRequests() {
    storeMissingMarkers(markers.listRequestedKeys(markerKeys), listener::handleAccepted);
  }

  /** Stale metadata can lack the first offload or most voters, and so admit any empty bucket. */
  private void confirmIdentity(Runnable onConfirmed) {
    if (identity.latestStream() == null) {
      listener.confirmIdentity(onConfirmed);
    } else {
      onConfirmed.run();
    }
  }

  private Optional<String> findStreamClaimKey() {
    return identity.claimedStreamId().stream()
        .mapToObj(streamId -> BucketMarkers.formatStreamClaimKey(markers.clusterId(), streamId))
        .findFirst();
  }

  private boolean isAdopted() {
    return markerKeys.contains(formatAdoptionKey());
  }

  private String formatAdoptionKey() {
    return markers.formatAdoptionKey(store.getLocation(), identity.adoptionVersion());
  }

  private boolean hasClaim() {
    return markerKeys.contains(markers.formatClaimKey());
  }

  private boolean isLocationProven() {
    return identity.allowsLocation(store.getLocation())
        || isAdopted()
        || markerKeys.contains(markers.formatLocationKey(requestId));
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
    FilteredListing.listObjects(
        store,
        prefix,
        startAfter,
        /* maxKeyCount= */ 1,
        page -> (page.objects().isEmpty() ? onMissing : onFound).run(),
        listener::handleFailure);
  }

  private void listAllKeys(String prefix, Consumer<List<String>> onListed) {
    listKeys(prefix, prefix, Integer.MAX_VALUE, new ArrayList<>(), onListed);
  }

  /** Extends {@code keys} to at most {@code maxKeyCount}. A server may return short pages. */
  private void listKeys(
      String prefix,
      String startAfter,
      int maxKeyCount,
      List<String> keys,
      Consumer<List<String>> onListed) {
    store.list(
        prefix,
        startAfter,
        Math.min(maxKeyCount - keys.size(), MAX_KEY_COUNT),
        page -> {
          page.objects().stream().map(Summary::key).forEach(keys::add);
          if (page.isTruncated() && keys.size() < maxKeyCount) {
            listKeys(prefix, keys.getLast(), maxKeyCount, keys, onListed);
          } else {
            onListed.accept(keys);
          }
        },
        listener::handleFailure);
  }
}
