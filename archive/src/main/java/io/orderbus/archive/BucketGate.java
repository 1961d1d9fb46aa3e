package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.ProvenListing.Conclusion;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange.RecordBucket;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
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
  /** A linearizable read of the controllers' metadata into the broker's copy. */
  public interface MetadataRefresher {
    /** Passes to {@code callback} whether the read succeeded. */
    void refreshMetadata(Consumer<Boolean> callback);
  }

  private record Request(boolean isRead, Runnable start, Consumer<RuntimeException> onFailure) {}

  /** The requests of this interval share one check. */
  private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A put or delete needs a check that started at most this long ago. */
  private static final long MAX_CHECK_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long FULL_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Brokers that start together have voted by then. A longer election is a problem. */
  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long FIRST_VERDICT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RECORD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Concurrent listings get different copies, and a store that refuses deletions keeps few. */
  private static final int LISTING_KEY_COUNT = 16;

  private final CopyMonitor store;
  private final String clusterId;
  private final BrokerVote vote;
  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final MetadataRefresher refresher;
  private final MetadataFreshness freshness;
  private final LeftoverKeys leftovers;
  private final GenerationChain generations;
  private final ConfirmationScheduler scheduler;
  private final RateLimitedLog log;
  private final MarkerRefresh markerRefresh;

  /** The requests that wait for the next check. Their callers bound their number. */
  private final List<Request> waitingRequests = new ArrayList<>();

  /** Identifies this run's request at an unrecorded location, so that no copy has the answer. */
  private final long requestId;

  /** Whether the copy of the claim beside a stream is stored, or only requested. */
  private final Map<Integer, Boolean> isClaimedByStreamId = new HashMap<>();

  private long incarnation = Incarnation.UNKNOWN;
  private long listingCount;
  private boolean isCheckScheduled;
  private boolean isRetryScheduled;
  private long checkStartNanos;
  private long fullCheckStartNanos;

  /** The start of the latest check that gave a verdict, which the fields below hold. */
  private long verdictNanos;

  private Optional<BucketIdentity> acceptedIdentity = Optional.empty();
  private Optional<ReportedProblem> refusal = Optional.empty();
  private Optional<String> uncheckedCause = Optional.of("the bucket is not checked yet");
  private Runnable acceptListener = () -> {};
  private boolean allowsReads;

  /** Whether a later verdict overtook a refusal. A short check can pass where a full one fails. */
  private boolean isRefusalOvertaken;

  private OptionalLong electionStartNanos = OptionalLong.empty();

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
    this.vote = new BrokerVote(brokerId);
    this.requestId = loop.getRandom().nextLong();
    this.loop = loop;
    this.metadata = metadata;
    this.refresher = refresher;
    this.freshness = new MetadataFreshness(refresher, loop, MAX_CHECK_AGE_NANOS);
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
    long nowNanos = loop.getTimeNanos();
    checkStartNanos = nowNanos - MIN_CHECK_INTERVAL_NANOS;
    fullCheckStartNanos = nowNanos;
    markerRefresh = new MarkerRefresh(this.store, loop, metadata, this::scheduleCheck);
    verdictNanos = nowNanos;
  }

  /**
   * Starts the checks. Call it once. Earlier requests wait: a controller with an empty log can
   * forward the leader's metadata before it knows the incarnation.
   */
  public void startChecks(long incarnation) {
    this.incarnation = incarnation;
    scheduleCheck();
    loop.scheduleRepeating(
        MAX_CHECK_AGE_NANOS,
        () -> {
          if (isFullCheckDue()) {
            scheduleCheck();
          }
        });
  }

  /** A broker can neither read nor offload before its first verdict, so it checks more often. */
  private void scheduleFirstVerdictRetry() {
    if (uncheckedCause.isPresent() && !isRetryScheduled) {
      isRetryScheduled = true;
      loop.schedule(
          FIRST_VERDICT_RETRY_NANOS,
          () -> {
            isRetryScheduled = false;
            scheduleCheck();
          });
    }
  }

  /** {@code listener} runs when a check accepts a bucket that was undecided or refused. */
  public void setAcceptListener(Runnable listener) {
    acceptListener = listener;
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    refusal.ifPresent(sink);
  }

  /** Returns why no check has given a verdict since the start, or empty if one has. */
  public Optional<String> findUncheckedCause() {
    return uncheckedCause;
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
    if (acceptedIdentity.isPresent() && isClaimedByStreamId.putIfAbsent(streamId, false) == null) {
      store.copy(
          getMarkers().formatClaimKey(),
          BucketMarkers.formatStreamClaimKey(clusterId, streamId),
          () -> isClaimedByStreamId.put(streamId, true),
          failure -> {
            log.logWarning(
                "Cannot copy the claim for streamId=%d: %s".formatted(streamId, failure));
            loop.schedule(MAX_CHECK_AGE_NANOS, () -> isClaimedByStreamId.remove(streamId));
          });
    }
    return acceptedIdentity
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
    awaitCheck(new Request(/* isRead= */ false, onAccepted, onFailure));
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
      submitChange(start, onFailure);
    } else {
      submitRecordedChange(start, onFailure);
    }
  }

  @Override
  public void copy(
      String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    submitChange(() -> store.copy(sourceKey, key, onCopied, onFailure), onFailure);
  }

  @Override
  public void deleteIntermediateVersions(
      String key, long maxMillis, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    submitChange(
        () -> store.deleteIntermediateVersions(key, maxMillis, onDeleted, onFailure), onFailure);
  }

  @Override
  public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    submitRecordedChange(() -> store.delete(key, onDeleted, onFailure), onFailure);
  }

  @Override
  public <T> void get(
      Summary object,
      Function<ByteBuf, T> decoder,
      Consumer<T> onDecoded,
      Consumer<RuntimeException> onFailure) {
    submitRead(() -> store.get(object, decoder, onDecoded, onFailure), onFailure);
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
    submitRead(() -> store.list(prefix, startAfter, maxKeyCount, handlePage, onFailure), onFailure);
  }

  @Override
  public void listProven(
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    submitRead(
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
            submitProof(
                () -> generations.advanceGeneration(streamId, onAdvanced, onUnproven), onFailure),
        onFailure);
  }

  @Override
  public void copyGenerationMarker(
      String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    submitProof(
        () -> copyMarker(metadata.getBucketGeneration(), key, onCopied, onFailure), onFailure);
  }

  @Override
  public void proveObject(String key, Runnable onProven, Consumer<RuntimeException> onFailure) {
    submitProof(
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
    submitProof(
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
        getMarkers().formatObjectProofPrefix(generation.number(), requestId + listingCount++),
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
    return new GenerationMarkers(store, getMarkers());
  }

  private String formatAdoptionKey() {
    return getMarkers()
        .formatAdoptionKey(getLocation(), BucketIdentity.of(metadata).adoptionVersion());
  }

  private void submitRead(Runnable start, Consumer<RuntimeException> onFailure) {
    if (allowsReads) {
      start.run();
    } else {
      awaitCheck(new Request(/* isRead= */ true, start, onFailure));
    }
  }

  /** A proof changes only a server that has the marker, so its check can have any age. */
  private void submitProof(Runnable start, Consumer<RuntimeException> onFailure) {
    if (acceptedIdentity.isPresent()) {
      start.run();
    } else {
      awaitCheck(new Request(/* isRead= */ false, start, onFailure));
    }
  }

  private void submitChange(Runnable start, Consumer<RuntimeException> onFailure) {
    if (acceptedIdentity.isPresent() && loop.getTimeNanos() - verdictNanos < MAX_CHECK_AGE_NANOS) {
      start.run();
    } else {
      awaitCheck(new Request(/* isRead= */ false, start, onFailure));
    }
  }

  /**
   * An object that precedes the first {@link RecordBucket} would seem to be another cluster's once
   * the markers have expired. Without a stream, no owner proposes that change.
   */
  private void submitRecordedChange(Runnable start, Consumer<RuntimeException> onFailure) {
    submitChange(
        () -> {
          if (isRecorded()) {
            start.run();
          } else {
            loop.schedule(RECORD_POLL_NANOS, () -> submitRecordedChange(start, onFailure));
          }
        },
        onFailure);
  }

  /** If another location was recorded first, the next check refuses this one. */
  private boolean isRecorded() {
    return acceptedIdentity.filter(identity -> !identity.locations().isEmpty()).isPresent()
        || metadata.getStreams().isEmpty()
        || metadata.getBucketIndex().getLocations().contains(getLocation());
  }

  private void awaitCheck(Request request) {
    waitingRequests.add(request);
    scheduleCheck();
  }

  private boolean isFullCheckDue() {
    // Until the record, an owner needs the claim, and only most brokers together can replace it.
    return acceptedIdentity.isEmpty()
        || !isRecorded()
        || store.findFailure().isPresent()
        || isRefusalOvertaken
        || loop.getTimeNanos() - fullCheckStartNanos >= FULL_CHECK_INTERVAL_NANOS;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && incarnation != Incarnation.UNKNOWN) {
      isCheckScheduled = true;
      long delayNanos = checkStartNanos + MIN_CHECK_INTERVAL_NANOS - loop.getTimeNanos();
      loop.schedule(Math.max(0, delayNanos), this::startCheck);
    }
  }

  private void startCheck() {
    isCheckScheduled = false;
    checkStartNanos = loop.getTimeNanos();
    if (metadata.getVersion() == 0) {
      // Without metadata, the cluster would seem to be new, and accept any empty bucket.
      scheduleCheck();
      return;
    }
    var identity = BucketIdentity.of(metadata);
    var listener = new CheckListener(identity, List.copyOf(waitingRequests));
    waitingRequests.clear();
    var check = new BucketCheck(store, vote, requestId, getMarkers(), identity, listener);
    if (isFullCheckDue()) {
      fullCheckStartNanos = checkStartNanos;
      check.startFullCheck();
    } else {
      check.startShortCheck();
    }
  }

  private BucketMarkers getMarkers() {
    return new BucketMarkers(clusterId, incarnation);
  }

  /** Checks overlap, so that one request that hangs delays no later ones. */
  private final class CheckListener implements BucketCheck.Listener {
    private final long startNanos = loop.getTimeNanos();
    private final boolean isFull = isFullCheckDue();
    private final BucketIdentity identity;
    private List<Request> requests;

    CheckListener(BucketIdentity identity, List<Request> requests) {
      this.identity = identity;
      this.requests = requests;
    }

    @Override
    public void handleAccepted() {
      if (!isFull && refusal.isPresent()) {
        // A full check has refused the bucket meanwhile, for a cause that this one does not test.
        takeRequests().forEach(BucketGate.this::awaitCheck);
        return;
      }
      if (startNanos - verdictNanos >= 0) {
        verdictNanos = startNanos;
        if (acceptedIdentity.isEmpty() && identity.locations().isEmpty()) {
          // An election takes most of MAX_CHECK_AGE_NANOS, so the first upload needs a newer check.
          scheduleCheck();
        }
        if (acceptedIdentity.isEmpty()) {
          acceptListener.run();
        }
        acceptedIdentity = Optional.of(identity);
        isRefusalOvertaken &= !isFull;
        refusal = Optional.empty();
        allowsReads = true;
        uncheckedCause = Optional.empty();
        electionStartNanos = OptionalLong.empty();
        markerRefresh.handleAccepted(getMarkers(), identity.offloadVersion(), startNanos);
        // After a failed copy, the renewal is the probe that ends the problem.
        markerRefresh.renewOldClaim(
            getMarkers(),
            store.findFailure().isPresent() ? 0 : RefreshInterval.computeNanos(metadata));
      }
      takeRequests().forEach(request -> request.start().run());
    }

    @Override
    public void handleUndecided(String cause) {
      if (electionStartNanos.isEmpty()) {
        electionStartNanos = OptionalLong.of(startNanos);
      }
      if (startNanos - electionStartNanos.getAsLong() >= ELECTION_TIMEOUT_NANOS) {
        handleRefused(cause, /* isReadable= */ identity.hasOffloaded());
        return;
      }
      if (startNanos - verdictNanos >= 0) {
        verdictNanos = startNanos;
        acceptedIdentity = Optional.empty();
      }
      takeRequests().forEach(BucketGate.this::awaitCheck);
    }

    @Override
    public void handleRefused(String cause, boolean isReadable) {
      if (startNanos - verdictNanos < 0 || isLatestObjectObsolete()) {
        isRefusalOvertaken = true;
        takeRequests().forEach(BucketGate.this::awaitCheck);
        return;
      }
      String description = "offloads nothing to bucket %s: %s.".formatted(getLocation(), cause);
      String action =
          ("Correct the broker's object_store, or put the missing objects back. If the cluster's"
                  + " bucket was moved here or is lost: orderbus adopt-bucket --config FILE --token"
                  + " %s. If the controllers lost their metadata: stop, and use orderbus restore.")
              .formatted(
                  getMarkers().formatAdoptionToken(getLocation(), identity.adoptionVersion()));
      verdictNanos = startNanos;
      acceptedIdentity = Optional.empty();
      refusal = Optional.of(ReportedProblem.ofNode(Kind.WRONG_BUCKET, description, action));
      allowsReads = isReadable;
      uncheckedCause = Optional.empty();
      log.logWarning("This broker " + description);
      for (Request request : takeRequests()) {
        if (isReadable && request.isRead()) {
          request.start().run();
        } else {
          request.onFailure().accept(new IllegalStateException("wrong bucket: " + cause));
        }
      }
    }

    @Override
    public void handleFailure(RuntimeException failure) {
      uncheckedCause =
          uncheckedCause.map(
              _ -> "cannot check the bucket: " + MonitoredObjectStore.formatFailure(failure));
      scheduleFirstVerdictRetry();
      takeRequests().forEach(request -> request.onFailure().accept(failure));
    }

    @Override
    public void confirmIdentity(Runnable onConfirmed) {
      refresher.refreshMetadata(
          isCurrent -> {
            if (isCurrent && identity.equals(BucketIdentity.of(metadata))) {
              onConfirmed.run();
            } else {
              waitingRequests.addAll(takeRequests());
              scheduleCheck();
            }
          });
    }

    private List<Request> takeRequests() {
      List<Request> unanswered = requests;
      requests = List.of();
      return unanswered;
    }

    /** Returns whether the cluster itself may have deleted the object during the check. */
    private boolean isLatestObjectObsolete() {
      var checked = identity.latestStream();
      return checked != null
          && metadata
              .findStream(checked.streamId())
              .filter(
                  stream ->
                      stream.getRetainedStart().index() <= checked.offloadedIndex()
                          || stream.getRetainedStart().equals(checked.getRetainedStart()))
              .isEmpty();
    }
  }
}
