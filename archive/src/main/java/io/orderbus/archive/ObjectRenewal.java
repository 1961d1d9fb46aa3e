package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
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
 * Copies objects onto themselves, which restarts their age under a lifecycle rule. It has few
 * requests in flight, so that it does not delay uploads. The prefixes take turns, and a key that
 * fails is retried after the others, so neither a long history nor a refusal blocks any object.
 */
final class ObjectRenewal {
  /** The keys after {@code startAfter}, up to and including {@code lastKey}. */
  private record KeyInterval(String startAfter, String lastKey) {
    KeyInterval merge(@Nullable KeyInterval other) {
      return other == null
          ? this
          : new KeyInterval(
              startAfter.compareTo(other.startAfter) <= 0 ? startAfter : other.startAfter,
              lastKey.compareTo(other.lastKey) >= 0 ? lastKey : other.lastKey);
    }
  }

  private static final int PAGE_KEY_COUNT = 256;

  /** Each is for another prefix. */
  private static final int MAX_REQUEST_COUNT = 4;

  /** Keeps sporadic failures from repeating most of a long pass. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final String clusterId;
  private final EventLoop loop;
  private final OriginCopyStore store;
  private final RetryScheduler retries;
  private final Map<String, Job> jobsByPrefix = new LinkedHashMap<>();
  private final Queue<Job> readyJobs = new ArrayDeque<>();
  private int pendingRequestCount;

  ObjectRenewal(String clusterId, EventLoop loop, OriginCopyStore store, RetryScheduler retries) {
    this.clusterId = clusterId;
    this.loop = loop;
    this.store = store;
    this.retries = retries;
  }

  /** Renews the snapshots and the retained entries of {@code stream}. */
  void renewObjects(StreamMetadata stream) {
    int streamId = stream.streamId();
    renewPrefix(streamId, SnapshotObjects.formatPrefix(clusterId, streamId));
    for (Snapshot snapshot : stream.getSnapshots().committed()) {
      if (!snapshot.clusterId().equals(clusterId)) {
        renewPrefix(
            streamId,
            SnapshotObjects.formatPartPrefix(snapshot.clusterId(), streamId, snapshot.getId()));
      }
    }
    long snapshotOffset =
        stream.getSnapshots().listLiveUploads().stream()
            .mapToLong(SnapshotUpload::offset)
            .min()
            .orElse(0);
    for (KeyRange range : StreamDescriptor.of(clusterId, stream).listRetainedRanges()) {
      if (!range.clusterId().equals(clusterId)) {
        // The entries that a snapshot holds come first: the others are due to expire.
        String prefix = ObjectKey.formatPrefix(range.clusterId(), streamId);
        String start = ObjectKey.formatStartAfter(prefix, stream.getRetainedStart());
        String held = ObjectKey.formatStartAfter(prefix, new LogPosition(0, snapshotOffset));
        String end = ObjectKey.formatStartAfter(prefix, range.end());
        if (start.compareTo(held) < 0 && held.compareTo(end) < 0) {
          renewInterval(streamId, prefix, new KeyInterval(held, end));
          renewInterval(streamId, prefix, new KeyInterval(start, held));
        } else {
          renewInterval(streamId, prefix, new KeyInterval(start, end));
        }
      }
    }
    renewPrefix(streamId, ObjectKey.formatPrefix(clusterId, streamId));
  }

  /** Returns whether a renewal of the stream was unfinished. */
  boolean cancelRenewal(int streamId) {
    List<Job> jobs =
        jobsByPrefix.values().stream().filter(job -> job.streamId == streamId).toList();
    jobs.forEach(Job::remove);
    return !jobs.isEmpty();
  }

  /** Returns the failure of an object that has not been renewed since. */
  Optional<String> findFailure() {
    return jobsByPrefix.values().stream()
        .map(job -> job.failure)
        .filter(failure -> !failure.isEmpty())
        .findFirst();
  }

  private void renewPrefix(int streamId, String prefix) {
    renewInterval(streamId, prefix, new KeyInterval(prefix, prefix + "~"));
  }

  private void renewInterval(int streamId, String prefix, KeyInterval interval) {
    Job job = jobsByPrefix.computeIfAbsent(prefix, _ -> new Job(streamId, prefix));
    job.nextPass = interval.merge(job.nextPass);
    if (job.remaining == null) {
      job.startPass();
    }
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

    /** What the running pass has not copied yet. */
    @Nullable KeyInterval remaining;

    /** What has failed, or was requested, during the running pass. */
    @Nullable KeyInterval nextPass;

    String failure = "";
    private final Queue<Summary> listedObjects = new ArrayDeque<>();
    private final Backoff backoff = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(5));
    private Cancellable retryTimer = Cancellable.NONE;
    private boolean hasMorePages;
    private boolean hasPassFailed;
    private int attemptCount;

    Job(int streamId, String prefix) {
      this.streamId = streamId;
      this.prefix = prefix;
    }

    void startPass() {
      retryTimer.cancel();
      remaining = nextPass;
      nextPass = null;
      hasMorePages = true;
      hasPassFailed = false;
      readyJobs.add(this);
      startNextRequest();
    }

    void remove() {
      retryTimer.cancel();
      readyJobs.remove(this);
      jobsByPrefix.remove(prefix);
    }

    void sendRequest() {
      KeyInterval interval = Objects.requireNonNull(remaining);
      Summary object = listedObjects.peek();
      if (object == null) {
        listPage(interval);
        return;
      }
      String key = object.key();
      Runnable skipKey =
          () -> {
            listedObjects.remove();
            remaining = new KeyInterval(key, interval.lastKey());
          };
      Runnable onCopied = () -> finishStep(skipKey);
      var onFailure = createFailureHandler(new KeyInterval(interval.startAfter(), key), skipKey);
      store.renewObject(
          object,
          onCopied,
          error -> {
            // The scan of the history reports an object that is corrupt or archived.
            if (ObjectStore.isObjectFailure(error) && !(error instanceof NoSuchObjectException)) {
              onCopied.run();
            } else {
              onFailure.accept(error);
            }
          });
    }

    /** Another server behind the endpoint has few keys or none, so its page would end the pass. */
    private void listPage(KeyInterval interval) {
      Consumer<Page> onPage = page -> addPage(page, interval);
      var onFailure = createFailureHandler(interval, () -> hasMorePages = false);
      FilteredListing.listObjects(
          store,
          prefix,
          interval.startAfter(),
          PAGE_KEY_COUNT,
          page -> {
            if (page.isTruncated() || !prefix.startsWith(clusterId + "/")) {
              onPage.accept(page);
            } else {
              store.listProven(prefix, interval.startAfter(), onPage, onFailure);
            }
          },
          onFailure);
    }

    private void addPage(Page page, KeyInterval interval) {
      finishStep(
          () -> {
            page.objects().stream()
                .takeWhile(object -> object.key().compareTo(interval.lastKey()) <= 0)
                .forEach(listedObjects::add);
            hasMorePages = page.isTruncated() && listedObjects.size() == page.objects().size();
          });
    }

    /** After the last attempt, the handler runs {@code skip} and defers {@code interval}. */
    private Consumer<RuntimeException> createFailureHandler(KeyInterval interval, Runnable skip) {
      return error -> {
        // Any server can answer so. If the object is really deleted, the next pass omits it.
        boolean isMissing = error instanceof NoSuchObjectException;
        if (!isMissing) {
          retries.logFailure("renewal", streamId, error);
        }
        if (++attemptCount < MAX_ATTEMPT_COUNT) {
          finishRequest();
          return;
        }
        hasPassFailed = true;
        if (!isMissing) {
          failure =
              "cannot renew %s: %s".formatted(prefix, MonitoredObjectStore.formatFailure(error));
        }
        nextPass = interval.merge(nextPass);
        finishStep(skip);
      };
    }

    private void finishStep(Runnable advance) {
      attemptCount = 0;
      advance.run();
      finishRequest();
    }

    private void finishRequest() {
      pendingRequestCount--;
      if (equals(jobsByPrefix.get(prefix))) {
        if (hasMorePages || !listedObjects.isEmpty()) {
          readyJobs.add(this);
        } else {
          finishPass();
        }
      }
      startNextRequest();
    }

    private void finishPass() {
      remaining = null;
      if (hasPassFailed) {
        retryTimer = loop.schedule(backoff.increaseDelay(), this::startPass);
      } else if (nextPass == null) {
        remove();
      } else {
        failure = "";
        backoff.reset();
        startPass();
      }
    }
  }
}
