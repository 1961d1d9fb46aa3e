package io.orderbus.archive.identity;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.CopyMonitor;
import io.orderbus.archive.LeftoverKeys;
import io.orderbus.archive.ObjectProof;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.ProofMarker;
import io.orderbus.archive.ProvenListing;
import io.orderbus.archive.ProvenListing.Conclusion;
import io.orderbus.archive.ProvingStore;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange.RecordBucket;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A broker's only path to the bucket. It passes on requests while a {@link BucketCheck} shows that
 * the bucket is the cluster's, and fails them otherwise. An endpoint can lead to another bucket at
 * any time, so every change needs a recent check.
 */
public final class BucketGate implements ProvingStore {
  /** Concurrent listings get different copies, and a store that refuses deletions keeps few. */
  private static final int LISTING_KEY_COUNT = 16;

  private final CopyMonitor store;
  private final String clusterId;
  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final MetadataFreshness freshness;
  private final LeftoverKeys leftovers;
  private final GenerationChain generations;
  private final ConfirmationScheduler scheduler;
  private final RateLimitedLog log;

  /** Identifies this run's request at an unrecorded location, so that no copy has the answer. */
  private final long requestId;

  /** Whether the copy of the claim beside a stream is stored, or only requested. */
  private final Map<Integer, Boolean> isClaimedByStreamId = new HashMap<>();

  private long listingCount;

  private final BucketChecks checks;

  public BucketGate(
      ObjectStore store,
      String clusterId,
      String brokerId,
      EventLoop loop,
      ClusterMetadata metadata,
      MetadataRefresher refresher,
      Consumer<ProposeChange> proposer) {
    this.store = new CopyMonitor(store);
    this.clusterId = clusterId;
    this.requestId = loop.getRandom().nextLong();
    this.loop = loop;
    this.metadata = metadata;
    this.freshness = new MetadataFreshness(refresher, loop, BucketChecks.MAX_CHECK_AGE_NANOS);
    this.leftovers = new LeftoverKeys(this, loop);
    this.generations =
        new GenerationChain(
            this::getGenerationMarkers,
            leftovers,
            this::formatAdoptionKey,
            loop,
            metadata,
            refresher,
            proposer);
    this.scheduler = new ConfirmationScheduler(loop);
    this.log = new RateLimitedLog(BucketGate.class, loop);
    this.checks =
        new BucketChecks(
            this.store, clusterId, brokerId, requestId, loop, metadata, refresher, log);
  }

  /**
   * Starts the checks. Call it once. Earlier requests wait: a controller with an empty log can
   * forward the leader's metadata before it knows the incarnation.
   */
  public void startChecks(long incarnation) {
    checks.startChecks(incarnation);
  }

  /** {@code listener} runs when a check accepts a bucket that was undecided or refused. */
  public void setAcceptListener(Runnable listener) {
    checks.setAcceptListener(listener);
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    checks.reportProblems(sink);
  }

  /** Returns why no check has given a verdict since the start, or empty if one has. */
  public Optional<String> findUncheckedCause() {
    return checks.findUncheckedCause();
  }

  /** Returns why the latest copy of a marker failed, or empty if it did not. */
  public Optional<String> findCopyFailure() {
    return store.findFailure();
  }

  /**
   * Returns the change that records this bucket for a stream, once the bucket is accepted and has a
   * copy of the claim beside that stream. From then on, no other bucket can be elected.
   */
  public Optional<RecordBucket> createRecordChange(int streamId) {
    if (isClaimedByStreamId.size() > 2 * metadata.getStreams().size()) {
      isClaimedByStreamId.keySet().removeIf(id -> metadata.findDeletedStream(id).isPresent());
    }
    if (checks.findAcceptedIdentity().isPresent()
        && isClaimedByStreamId.putIfAbsent(streamId, false) == null) {
      store.copy(
          checks.getMarkers().formatClaimKey(),
          BucketMarkers.formatStreamClaimKey(clusterId, streamId),
          () -> isClaimedByStreamId.put(streamId, true),
          failure -> {
            log.logWarning(
                "Cannot copy the claim for streamId=%d: %s".formatted(streamId, failure));
            loop.schedule(
                BucketChecks.MAX_CHECK_AGE_NANOS, () -> isClaimedByStreamId.remove(streamId));
          });
    }
    return checks
        .findAcceptedIdentity()
        .filter(_ -> isClaimedByStreamId.getOrDefault(streamId, false))
        .map(identity -> new RecordBucket(getLocation(), identity.locations().isEmpty()));
  }

  /**
   * Checks the bucket anew, and then passes on the end of the stream's objects that adjoin from
   * {@code start}, up to {@code end}. The watermark may advance only that far: an acknowledged put
   * alone does not show which bucket has the object. The check needs fresh metadata, because stale
   * metadata admits a copy that lacks the later objects of other owners.
   */
  public void confirmObjects(
      int streamId,
      LogPosition start,
      LogPosition end,
      Consumer<LogPosition> onConfirmed,
      Consumer<RuntimeException> onFailure) {
    confirmObjects(streamId, start, /* isStartExact= */ false, end, onConfirmed, onFailure);
  }

  /** The same. With {@code isStartExact}, the first object must not start before {@code start}. */
  public void confirmObjects(
      int streamId,
      LogPosition start,
      boolean isStartExact,
      LogPosition end,
      Consumer<LogPosition> onConfirmed,
      Consumer<RuntimeException> onFailure) {
    var confirmation =
        new OffloadConfirmation(
            this,
            scheduler,
            loop,
            clusterId,
            streamId,
            start,
            isStartExact,
            /* onListing= */ _ -> {},
            (_, listedEnd) -> onConfirmed.accept(listedEnd),
            onFailure);
    confirmation.addObjects(end, /* sizeBytes= */ 0);
    confirmation.startRound();
  }

  /**
   * Like {@link #confirmObjects}, but for a growing range, and until it is cancelled.
   *
   * @param onListing gets an end whose generation is committed, when its listing starts
   * @param onConfirmed gets an end that was checked, and the confirmed end. If they differ, the
   *     bucket lacks an object, and the confirmation has ended.
   */
  public OffloadConfirmation createConfirmation(
      int streamId,
      LogPosition start,
      Consumer<LogPosition> onListing,
      BiConsumer<LogPosition, LogPosition> onConfirmed) {
    return new OffloadConfirmation(
        this,
        scheduler,
        loop,
        clusterId,
        streamId,
        start,
        /* isStartExact= */ false,
        onListing,
        onConfirmed,
        /* onFailure= */ null);
  }

  /**
   * Checks the bucket anew. Acceptance shows that the earlier requests reached the cluster's
   * bucket.
   */
  public void confirmBucket(Runnable onAccepted, Consumer<RuntimeException> onFailure) {
    checks.confirmBucket(onAccepted, onFailure);
  }

  @Override
  public String getLocation() {
    return store.getLocation();
  }

  @Override
  public void put(
      String key,
      Supplier<ByteBuf> encoder,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    Runnable start = () -> store.put(key, encoder, onStored, onFailure);
    if (key.equals(BucketMarkers.formatProbeKey(clusterId))) {
      checks.submitChange(start, onFailure);
    } else {
      checks.submitRecordedChange(start, onFailure);
    }
  }

  @Override
  public void copy(
      String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    checks.submitChange(() -> store.copy(sourceKey, key, onCopied, onFailure), onFailure);
  }

  @Override
  public void deleteIntermediateVersions(
      String key, long maxMillis, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    checks.submitChange(
        () -> store.deleteIntermediateVersions(key, maxMillis, onDeleted, onFailure), onFailure);
  }

  @Override
  public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    checks.submitRecordedChange(() -> store.delete(key, onDeleted, onFailure), onFailure);
  }

  @Override
  public <T> void get(
      Summary object,
      Function<ByteBuf, T> decoder,
      Consumer<T> onDecoded,
      Consumer<RuntimeException> onFailure) {
    checks.submitRead(() -> store.get(object, decoder, onDecoded, onFailure), onFailure);
  }

  @Override
  public void list(
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    Consumer<Page> handlePage =
        page -> {
          // The scan of the history lists each retained key, so this finds every crash's copies.
          if (prefix.startsWith(clusterId + "/")) {
            ProvenListing.listAbandonedCopies(page).forEach(leftovers::addKey);
          }
          onPage.accept(page);
        };
    checks.submitRead(
        () -> store.list(prefix, startAfter, maxKeyCount, handlePage, onFailure), onFailure);
  }

  @Override
  public void listProven(
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    checks.submitRead(
        () -> listWithProof(directory, startAfter, Conclusion.ABSENCE, onPage, onFailure),
        onFailure);
  }

  @Override
  public void listConfirmed(
      int streamId,
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    advanceGeneration(
        streamId, () -> listPresent(directory, startAfter, onPage, onFailure), onFailure);
  }

  @Override
  public void advanceGeneration(
      int streamId, Runnable onAdvanced, Consumer<RuntimeException> onFailure) {
    var onUnproven = logUnproven("the objects of streamId=" + streamId, onFailure);
    requireFreshMetadata(
        () ->
            checks.submitProof(
                () -> generations.advanceGeneration(streamId, onAdvanced, onUnproven), onFailure),
        onFailure);
  }

  @Override
  public void copyGenerationMarker(
      String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    checks.submitProof(
        () -> copyMarker(metadata.getBucketGeneration(), key, onCopied, onFailure), onFailure);
  }

  @Override
  public void proveObject(String key, Runnable onProven, Consumer<RuntimeException> onFailure) {
    checks.submitProof(
        () ->
            new ObjectProof(createProofMarker(), key, onProven, logUnproven(key, onFailure))
                .proveObject(),
        onFailure);
  }

  /** Lists only objects that the server with the current generation has. */
  void listPresent(
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    checks.submitProof(
        () -> listWithProof(directory, startAfter, Conclusion.PRESENCE, onPage, onFailure),
        onFailure);
  }

  void checkWithFreshMetadata(Runnable onAccepted, Consumer<RuntimeException> onFailure) {
    requireFreshMetadata(() -> confirmBucket(onAccepted, onFailure), onFailure);
  }

  private void requireFreshMetadata(Runnable onFresh, Consumer<RuntimeException> onFailure) {
    freshness.requireFreshMetadata(
        isFresh -> {
          if (isFresh) {
            onFresh.run();
          } else {
            onFailure.accept(new IllegalStateException("no controller confirms the metadata"));
          }
        });
  }

  private void listWithProof(
      String directory,
      String startAfter,
      Conclusion conclusion,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    var onUnproven = logUnproven("the objects in " + directory, onFailure);
    new ProvenListing(createProofMarker(), directory, conclusion, onPage, onUnproven)
        .listObjects(startAfter);
  }

  private ProofMarker createProofMarker() {
    BucketGeneration generation = metadata.getBucketGeneration();
    return new ProofMarker(
        store,
        generation.number(),
        requestId + (listingCount % LISTING_KEY_COUNT),
        checks
            .getMarkers()
            .formatObjectProofPrefix(generation.number(), requestId + listingCount++),
        (key, onCopied, onFailure) -> copyMarker(generation, key, onCopied, onFailure),
        leftovers::addKey);
  }

  private void copyMarker(
      BucketGeneration generation,
      String key,
      Runnable onCopied,
      Consumer<RuntimeException> onFailure) {
    getGenerationMarkers()
        .copyMarker(generation, this::formatAdoptionKey, _ -> key, _ -> onCopied.run(), onFailure);
  }

  private Consumer<RuntimeException> logUnproven(
      String subject, Consumer<RuntimeException> onFailure) {
    return failure -> {
      log.logWarning("Cannot confirm %s: %s".formatted(subject, failure));
      onFailure.accept(failure);
    };
  }

  private GenerationMarkers getGenerationMarkers() {
    return new GenerationMarkers(store, checks.getMarkers());
  }

  private String formatAdoptionKey() {
    return checks
        .getMarkers()
        .formatAdoptionKey(getLocation(), BucketIdentity.of(metadata).adoptionVersion());
  }
}
