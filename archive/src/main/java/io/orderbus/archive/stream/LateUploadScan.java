package io.orderbus.archive.stream;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.archive.SnapshotObjects;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One pass over the bucket that sweeps each stream which has a dropped tombstone and still has a
 * key. It costs a listing for each range of ids, where a sweep of each id would cost eight.
 */
final class LateUploadScan implements Cancellable {
  private static final long LISTING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final Pattern ID_SYNTAX = Pattern.compile("[01][0-9]{9}");

  private final String clusterId;
  private final EventLoop loop;
  private final ObjectStore store;
  private final RetryScheduler retries;
  private final ArchiveCleaner cleaner;
  private final DroppedTombstones dropped;
  private final Runnable onFinished;

  /** In each key under these prefixes, the stream's id follows. The first is being scanned. */
  private final Queue<String> prefixes;

  private Cancellable operation = Cancellable.NONE;

  LateUploadScan(
      String clusterId,
      EventLoop loop,
      ObjectStore store,
      RetryScheduler retries,
      ArchiveCleaner cleaner,
      DroppedTombstones dropped,
      Runnable onFinished) {
    this.clusterId = clusterId;
    this.loop = loop;
    this.store = store;
    this.retries = retries;
    this.cleaner = cleaner;
    this.dropped = dropped;
    this.onFinished = onFinished;
    this.prefixes =
        Stream.of(
                ObjectKey.formatPrefix(clusterId, 0),
                SnapshotObjects.formatPrefix(clusterId, 0),
                OriginCopies.formatDirectory(clusterId, 0),
                new WatermarkMarkers(clusterId, 0).formatPrefix(),
                StreamDescriptor.formatPrefix(clusterId, 0))
            .map(prefix -> prefix.substring(0, prefix.lastIndexOf(formatId(0))))
            .collect(Collectors.toCollection(ArrayDeque::new));
    continueScan(/* streamId= */ 0, /* lastKey= */ "");
  }

  @Override
  public void cancel() {
    operation.cancel();
  }

  /**
   * Lists the keys after {@code lastKey}, from the first dropped id that is at least {@code
   * streamId}.
   */
  private void continueScan(int streamId, String lastKey) {
    OptionalInt nextId = dropped.findIdFrom(streamId);
    if (nextId.isEmpty()) {
      finishPrefix();
      return;
    }
    String prefix = prefixes.element();
    String rangeStart = prefix + formatId(nextId.getAsInt() - 1) + "~";
    String startAfter = rangeStart.compareTo(lastKey) > 0 ? rangeStart : lastKey;
    operation = loop.schedule(LISTING_INTERVAL_NANOS, () -> listKeys(prefix, startAfter));
  }

  private void listKeys(String prefix, String startAfter) {
    operation =
        retries.<Page>retryRequest(
            "listing",
            /* streamId= */ 0,
            (onPage, onFailure) ->
                store.list(prefix, startAfter, ObjectStore.ALL_KEYS, onPage, onFailure),
            page -> handlePage(prefix, page));
  }

  private void handlePage(String prefix, Page page) {
    int lastId = 0;
    for (ObjectStore.Summary object : page.objects()) {
      Matcher id = ID_SYNTAX.matcher(object.key().substring(prefix.length()));
      if (!id.lookingAt()) {
        // The other directories of the cluster's prefix follow those of the streams.
        finishPrefix();
        return;
      }
      int streamId = Integer.parseInt(id.group());
      if (dropped.containsId(streamId)
          && !object.key().equals(StreamDescriptor.formatTombstoneKey(clusterId, streamId))) {
        operation =
            cleaner.sweepStream(
                streamId,
                cleaner.createTombstonePut(streamId),
                () -> continueScan(streamId + 1, object.key()));
        return;
      }
      lastId = streamId;
    }
    if (page.isTruncated()) {
      continueScan(lastId, page.objects().getLast().key());
    } else {
      finishPrefix();
    }
  }

  private void finishPrefix() {
    prefixes.remove();
    if (prefixes.isEmpty()) {
      onFinished.run();
    } else {
      continueScan(/* streamId= */ 0, /* lastKey= */ "");
    }
  }

  private static String formatId(int streamId) {
    return String.format(Locale.ROOT, "%010d", streamId);
  }
}
