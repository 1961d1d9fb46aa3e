package io.orderbus.archive.renewal;

import io.orderbus.archive.FilteredListing;
import io.orderbus.archive.KeyInterval;
import io.orderbus.archive.KeyRange;
import io.orderbus.archive.MonitoredObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.ProvenListing;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.archive.SnapshotObjects;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies old objects onto themselves, which restarts their age under a lifecycle rule. It has few
 * requests in flight, so that it does not delay uploads. The prefixes take turns, and a key that
 * fails is retried after the others, so neither a long history nor a refusal blocks any object.
 */
public final class ObjectRenewal {
  /** Each is for another prefix. */
  private static final int MAX_REQUEST_COUNT = 4;

  /** Keeps sporadic failures from repeating most of a long pass. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Modification times have a resolution of 1 s, so an earlier repetition may not change them. */
  private static final Duration ROUND_DELAY = Duration.ofSeconds(1);

  private final String clusterId;
  private final EventLoop loop;
  private final OriginCopyStore store;
  private final RetryScheduler retries;
  private final Map<String, Job> jobsByPrefix = new LinkedHashMap<>();
  private final Queue<Job> readyJobs = new ArrayDeque<>();
  private int pendingRequestCount;

  public ObjectRenewal(
      String clusterId, EventLoop loop, OriginCopyStore store, RetryScheduler retries) {
    this.clusterId = clusterId;
    this.loop = loop;
    this.store = store;
    this.retries = retries;
  }

  /** Renews the due objects of the snapshots of {@code stream}, and of the entries they hold. */
  public void renewObjects(StreamMetadata stream, RenewalRequest request) {
    int streamId = stream.streamId();
    // This request covers each deferred key that is still retained.
    listJobs(streamId).forEach(job -> job.nextPass = null);
    String snapshotPrefix = SnapshotObjects.formatPrefix(clusterId, streamId);
    renewSuffix(streamId, request, snapshotPrefix, snapshotPrefix, snapshotPrefix + "~");
    for (Snapshot snapshot : stream.getSnapshots().committed()) {
      if (!snapshot.clusterId().equals(clusterId) && snapshot.getPartCount() > 0) {
        String prefix =
            SnapshotObjects.formatPartPrefix(snapshot.clusterId(), streamId, snapshot.getId());
        String lastKey = SnapshotObjects.formatPartKey(prefix, snapshot.getPartCount() - 1);
        renewInterval(streamId, request, prefix, new KeyInterval(prefix, lastKey));
      }
    }
    long snapshotOffset =
        stream.getSnapshots().listLiveUploads().stream()
            .mapToLong(SnapshotUpload::offset)
            .min()
            .orElse(0);
    for (KeyRange range : StreamDescriptor.of(clusterId, stream).listRetainedRanges()) {
      if (!range.clusterId().equals(clusterId)
          && request.heldStart().offset() <= range.end().offset()) {
        // The entries that a snapshot holds come first: the others are due to expire.
        String prefix = ObjectKey.formatPrefix(range.clusterId(), streamId);
        String start =
            ObjectKey.formatStartAfter(prefix, range.clampToStart(stream.getRetainedStart()));
        String held = ObjectKey.formatStartAfter(prefix, new LogPosition(0, snapshotOffset));
        String end = ObjectKey.formatStartAfter(prefix, range.end());
        if (start.compareTo(held) < 0 && held.compareTo(end) < 0) {
          renewInterval(streamId, request, prefix, new KeyInterval(held, end));
          renewInterval(streamId, request, prefix, new KeyInterval(start, held));
        } else {
          renewInterval(streamId, request, prefix, new KeyInterval(start, end));
        }
      }
    }
    String entryPrefix = ObjectKey.formatPrefix(clusterId, streamId);
    var watermark = new LogPosition(stream.offloadedIndex() + 1, stream.offloadedOffset());
    renewSuffix(
        streamId,
        request,
        entryPrefix,
        ObjectKey.formatStartAfter(entryPrefix, request.heldStart()),
        ObjectKey.formatStartAfter(entryPrefix, watermark));
    listJobs(streamId).stream().filter(job -> job.remaining == null).forEach(Job::remove);
  }

  public void cancelRenewal(int streamId) {
    listJobs(streamId).forEach(Job::remove);
  }

  /** Returns the failure of an object that has not been renewed since. */
  public Optional<String> findFailure() {
    return jobsByPrefix.values().stream()
        .map(job -> job.listingFailure.isEmpty() ? job.failure : job.listingFailure)
        .filter(failure -> !failure.isEmpty())
        .findFirst();
  }

  private List<Job> listJobs(int streamId) {
    return jobsByPrefix.values().stream().filter(job -> job.streamId == streamId).toList();
  }

  /** Renews all keys of one of the cluster's own prefixes after {@code startAfter}. */
  private void renewSuffix(
      int streamId,
      RenewalRequest request,
      String prefix,
      String startAfter,
      String maxExpectedKey) {
    jobsByPrefix.computeIfAbsent(prefix, _ -> new Job(streamId, request, prefix)).maxExpectedKey =
        maxExpectedKey;
    renewInterval(streamId, request, prefix, new KeyInterval(startAfter, prefix + "~"));
  }

  private void renewInterval(
      int streamId, RenewalRequest request, String prefix, KeyInterval interval) {
    Job job = jobsByPrefix.computeIfAbsent(prefix, _ -> new Job(streamId, request, prefix));
    job.request = request;
    job.nextPass = interval.merge(job.nextPass);
    job.nextPassIncludesUnknownAges |= request.includesUnknownAges();
    if (job.remaining == null) {
      job.startPass();
    }
  }

  private static String selectLater(String firstKey, String secondKey) {
    return firstKey.compareTo(secondKey) >= 0 ? firstKey : secondKey;
  }

  private void startNextRequest() {
    if (pendingRequestCount < MAX_REQUEST_COUNT && !readyJobs.isEmpty()) {
      pendingRequestCount++;
      readyJobs.remove().sendRequest();
    }
  }

  /** The renewal of one prefix. */
  private final class Job {
    final int streamId;
    final String prefix;
    RenewalRequest request;

    /** What the running pass has not confirmed or deferred yet. */
    @Nullable KeyInterval remaining;

    /** What has failed, or was requested, during the running pass. */
    @Nullable KeyInterval nextPass;

    boolean nextPassIncludesUnknownAges;
    private boolean includesUnknownAges;

    /** Later keys are new uploads, which must not prolong a pass without a bound. */
    String maxExpectedKey = "";

    String failure = "";
    String listingFailure = "";
    private final boolean isOrigin;
    private final Backoff backoff = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(5));
    private final Backoff listingBackoff =
        new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(10));
    private @Nullable RenewalBatch batch;
    private Cancellable retryTimer = Cancellable.NONE;
    private boolean hasPassFailed;
    private String passFailure = "";
    private int attemptCount;

    Job(int streamId, RenewalRequest request, String prefix) {
      this.streamId = streamId;
      this.request = request;
      this.prefix = prefix;
      this.isOrigin = !prefix.startsWith(clusterId + "/");
    }

    void startPass() {
      retryTimer.cancel();
      remaining = nextPass;
      nextPass = null;
      includesUnknownAges = nextPassIncludesUnknownAges;
      nextPassIncludesUnknownAges = false;
      hasPassFailed = false;
      passFailure = "";
      enqueueRequest();
    }

    void remove() {
      retryTimer.cancel();
      readyJobs.remove(this);
      jobsByPrefix.remove(prefix);
    }

    void sendRequest() {
      KeyInterval interval = Objects.requireNonNull(remaining);
      RenewalBatch current = batch;
      if (current != null && current.findNextObject().isPresent()) {
        renewNextObject(current);
        return;
      }
      Optional<Summary> replaced =
          Optional.ofNullable(current).flatMap(RenewalBatch::pollReplacedObject);
      if (replaced.isPresent()) {
        deleteIntermediateVersions(replaced.get());
        return;
      }
      store.listRenewedObjects(
          prefix,
          interval.startAfter(),
          page -> {
            if (current != null) {
              finishRound(current, page);
            } else if (isOrigin) {
              listOrigin(interval, page);
            } else if (page.isTruncated()) {
              startBatch(page, interval.lastKey());
            } else {
              findLaterKey(interval, page);
            }
          },
          this::handleListingFailure);
    }

    /** Delete markers can end a proven listing early. The next one then starts after them. */
    private void findLaterKey(KeyInterval interval, Page page) {
      String listedKey =
          page.objects().isEmpty()
              ? interval.startAfter()
              : selectLater(interval.startAfter(), page.objects().getLast().key());
      FilteredListing.listObjects(
          store,
          prefix,
          listedKey,
          ObjectStore.ALL_KEYS,
          later -> {
            String key =
                later.objects().stream()
                    .map(Summary::key)
                    .filter(text -> text.compareTo(listedKey) > 0)
                    .findFirst()
                    .orElse("");
            if (key.isEmpty()
                || key.compareTo(interval.lastKey()) > 0
                || key.compareTo(maxExpectedKey) > 0) {
              startBatch(page, interval.lastKey());
              return;
            }
            String position = selectLater(listedKey, ProvenListing.formatPrecedingPosition(key));
            // If the proven listing started directly before the key, only another server has it.
            startBatch(page, position.equals(interval.startAfter()) ? key : position);
          },
          this::handleListingFailure);
    }

    private void startBatch(Page page, String maxKey) {
      batch = new RenewalBatch(page, page, maxKey, /* isOrigin= */ false, this::isDue);
      finishListing(/* delayNanos= */ 0);
    }

    /** A proof would write under the earlier cluster's prefix, so each gap is listed again. */
    private void listOrigin(KeyInterval interval, Page copies) {
      FilteredListing.listObjects(
          store,
          prefix,
          interval.startAfter(),
          ObjectStore.ALL_KEYS,
          originals -> {
            Page sources = OriginCopies.mergePages(List.of("", ""), List.of(originals, copies));
            batch =
                new RenewalBatch(
                    sources, copies, interval.lastKey(), /* isOrigin= */ true, this::isDue);
            new KeyInterval(interval.startAfter(), batch.getLastKey())
                .listGaps(prefix, sources.objects())
                .forEach(this::deferInterval);
            finishListing(/* delayNanos= */ 0);
          },
          this::handleListingFailure);
    }

    private boolean isDue(Summary object) {
      return object.hasModificationTime()
          ? object.modificationMillis() <= computeDueMillis(object)
          : includesUnknownAges;
    }

    /** Returns the latest modification time that was due when {@code object} was listed. */
    private long computeDueMillis(Summary object) {
      return object.listingMillis() - request.minAgeMillis();
    }

    /**
     * The cluster's server has a version that is not due, so no misrouted deletion can remove its
     * current one. After a failure, the object's next renewal deletes the remaining versions.
     */
    private void deleteIntermediateVersions(Summary replaced) {
      store.deleteIntermediateVersions(
          store.formatRenewedKey(replaced.key()),
          computeDueMillis(replaced),
          () -> finishRequest(/* delayNanos= */ 0),
          error -> {
            retries.logFailure("deletion of versions", streamId, error);
            finishRequest(/* delayNanos= */ 0);
          });
    }

    private void renewNextObject(RenewalBatch current) {
      Summary object = current.findNextObject().orElseThrow();
      Runnable onWritten = () -> finishStep(current::markNextObjectWritten);
      Consumer<RuntimeException> onFailure = error -> handleObjectFailure(current, object, error);
      if (current.needsProvenWrite(object.key())) {
        store.reuploadObjectWithProof(object, loop.getRandom().nextLong(), onWritten, onFailure);
      } else if (current.isLastRound()) {
        store.reuploadObject(object, onWritten, onFailure);
      } else {
        store.renewObject(object, onWritten, onFailure);
      }
    }

    private void handleObjectFailure(RenewalBatch current, Summary object, RuntimeException error) {
      // Any server can answer so. If the object is really deleted, the next pass omits it.
      boolean isMissing = error instanceof NoSuchObjectException;
      if (!isMissing && ObjectStore.isObjectFailure(error) && !current.isLastRound()) {
        // The scan of the history reports an object that is corrupt or archived.
        finishStep(current::skipNextObject);
        return;
      }
      if (!isMissing) {
        retries.logFailure("renewal", streamId, error);
      }
      if (++attemptCount < MAX_ATTEMPT_COUNT) {
        finishRequest(/* delayNanos= */ 0);
        return;
      }
      if (!isMissing) {
        recordFailure(error);
      }
      deferKey(object.key());
      finishStep(current::skipNextObject);
    }

    /** No later object can be renewed without a listing, so the pass keeps its position. */
    private void handleListingFailure(RuntimeException error) {
      retries.logFailure("renewal", streamId, error);
      if (++attemptCount < MAX_ATTEMPT_COUNT) {
        finishRequest(/* delayNanos= */ 0);
        return;
      }
      attemptCount = 0;
      listingFailure = formatFailure(error);
      finishRequest(listingBackoff.increaseDelay());
    }

    private void finishRound(RenewalBatch current, Page page) {
      current.finishRound(page);
      if (current.hasFailed() && current.hasPendingObjects()) {
        var error =
            new IllegalStateException(
                "LastModified is unchanged, so another server may get the requests for key="
                    + current.listPendingKeys().getFirst());
        retries.logFailure("renewal", streamId, error);
        recordFailure(error);
        for (String key : current.listPendingKeys()) {
          deferKey(key);
          current.skipNextObject();
        }
      }
      finishListing(current.hasPendingObjects() ? ROUND_DELAY.toNanos() : 0);
    }

    private void finishListing(long delayNanos) {
      attemptCount = 0;
      listingFailure = "";
      listingBackoff.reset();
      finishRequest(delayNanos);
    }

    private void recordFailure(RuntimeException error) {
      passFailure = formatFailure(error);
      failure = passFailure;
    }

    private String formatFailure(RuntimeException error) {
      return "cannot renew %s: %s".formatted(prefix, MonitoredObjectStore.formatFailure(error));
    }

    private void deferKey(String key) {
      deferInterval(
          new KeyInterval(
              Objects.requireNonNull(batch)
                  .findPreviousKey(key)
                  .orElse(Objects.requireNonNull(remaining).startAfter()),
              key));
    }

    private void deferInterval(KeyInterval interval) {
      hasPassFailed = true;
      nextPassIncludesUnknownAges |= includesUnknownAges;
      nextPass = interval.merge(nextPass);
    }

    private void finishStep(Runnable advance) {
      attemptCount = 0;
      advance.run();
      finishRequest(/* delayNanos= */ 0);
    }

    private void finishRequest(long delayNanos) {
      pendingRequestCount--;
      if (equals(jobsByPrefix.get(prefix))) {
        if (delayNanos > 0) {
          retryTimer = loop.schedule(delayNanos, this::enqueueRequest);
        } else if (batch != null && batch.isFinished()) {
          finishBatch(batch.getLastKey());
        } else {
          readyJobs.add(this);
        }
      }
      startNextRequest();
    }

    private void enqueueRequest() {
      readyJobs.add(this);
      startNextRequest();
    }

    private void finishBatch(String batchLastKey) {
      batch = null;
      String lastKey = Objects.requireNonNull(remaining).lastKey();
      if (batchLastKey.equals(lastKey)) {
        finishPass();
      } else {
        remaining = new KeyInterval(batchLastKey, lastKey);
        readyJobs.add(this);
      }
    }

    private void finishPass() {
      remaining = null;
      failure = passFailure;
      if (nextPass == null) {
        remove();
      } else if (hasPassFailed) {
        retryTimer = loop.schedule(backoff.increaseDelay(), this::startPass);
      } else {
        backoff.reset();
        startPass();
      }
    }
  }
}
