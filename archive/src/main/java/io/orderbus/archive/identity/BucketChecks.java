package io.orderbus.archive.identity;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.CopyMonitor;
import io.orderbus.archive.MonitoredObjectStore;
import io.orderbus.archive.RefreshInterval;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.StreamChange.RecordBucket;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Schedules a broker's {@link BucketCheck}s, keeps their verdict, and starts or fails each request
 * of the {@link BucketGate} by it.
 */
final class BucketChecks {
  private record Request(boolean isRead, Runnable start, Consumer<RuntimeException> onFailure) {}

  /** The requests of this interval share one check. */
  private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A put or delete needs a check that started at most this long ago. */
  static final long MAX_CHECK_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long FULL_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Brokers that start together have voted by then. A longer election is a problem. */
  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long FIRST_VERDICT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RECORD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final CopyMonitor store;
  private final String clusterId;
  private final BrokerVote vote;
  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final MetadataRefresher refresher;
  private final RateLimitedLog log;
  private final MarkerRefresh markerRefresh;

  /** The requests that wait for the next check. Their callers bound their number. */
  private final List<Request> waitingRequests = new ArrayList<>();

  /** Identifies this run's request at an unrecorded location, so that no copy has the answer. */
  private final long requestId;

  private long incarnation = Incarnation.UNKNOWN;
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

  BucketChecks(
      CopyMonitor store,
      String clusterId,
      String brokerId,
      long requestId,
      EventLoop loop,
      ClusterMetadata metadata,
      MetadataRefresher refresher,
      RateLimitedLog log) {
    this.store = store;
    this.clusterId = clusterId;
    this.vote = new BrokerVote(brokerId);
    this.requestId = requestId;
    this.loop = loop;
    this.metadata = metadata;
    this.refresher = refresher;
    this.log = log;
    long nowNanos = loop.getTimeNanos();
    checkStartNanos = nowNanos - MIN_CHECK_INTERVAL_NANOS;
    fullCheckStartNanos = nowNanos;
    markerRefresh = new MarkerRefresh(store, loop, metadata, this::scheduleCheck);
    verdictNanos = nowNanos;
  }

  /** Returns the identity of the last check, unless that did not accept the bucket. */
  Optional<BucketIdentity> findAcceptedIdentity() {
    return acceptedIdentity;
  }

  void startChecks(long incarnation) {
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

  void setAcceptListener(Runnable listener) {
    acceptListener = listener;
  }

  void reportProblems(Consumer<ReportedProblem> sink) {
    refusal.ifPresent(sink);
  }

  Optional<String> findUncheckedCause() {
    return uncheckedCause;
  }

  void confirmBucket(Runnable onAccepted, Consumer<RuntimeException> onFailure) {
    awaitCheck(new Request(/* isRead= */ false, onAccepted, onFailure));
  }

  void submitRead(Runnable start, Consumer<RuntimeException> onFailure) {
    if (allowsReads) {
      start.run();
    } else {
      awaitCheck(new Request(/* isRead= */ true, start, onFailure));
    }
  }

  /** A proof changes only a server that has the marker, so its check can have any age. */
  void submitProof(Runnable start, Consumer<RuntimeException> onFailure) {
    if (acceptedIdentity.isPresent()) {
      start.run();
    } else {
      awaitCheck(new Request(/* isRead= */ false, start, onFailure));
    }
  }

  void submitChange(Runnable start, Consumer<RuntimeException> onFailure) {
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
  void submitRecordedChange(Runnable start, Consumer<RuntimeException> onFailure) {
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
        || metadata.getBucketIndex().getLocations().contains(store.getLocation());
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

  BucketMarkers getMarkers() {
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
        takeRequests().forEach(BucketChecks.this::awaitCheck);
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
      takeRequests().forEach(BucketChecks.this::awaitCheck);
    }

    @Override
    public void handleRefused(String cause, boolean isReadable) {
      if (startNanos - verdictNanos < 0 || isLatestObjectObsolete()) {
        isRefusalOvertaken = true;
        takeRequests().forEach(BucketChecks.this::awaitCheck);
        return;
      }
      String description =
          "offloads nothing to bucket %s: %s.".formatted(store.getLocation(), cause);
      String action =
          ("Correct the broker's object_store, or put the missing objects back. If the cluster's"
                  + " bucket was moved here or is lost: orderbus adopt-bucket --config FILE --token"
                  + " %s. If the controllers lost their metadata: stop, and use orderbus restore.")
              .formatted(
                  getMarkers()
                      .formatAdoptionToken(store.getLocation(), identity.adoptionVersion()));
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
