package io.orderbus.archive.stream;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.LeftoverKeys;
import io.orderbus.archive.MonitoredObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.ProvingStore;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.archive.read.ArchiveRead;
import io.orderbus.archive.read.DescriptorLookup;
import io.orderbus.archive.read.FindingMarkers;
import io.orderbus.archive.read.KeyListing;
import io.orderbus.archive.read.ObjectCache;
import io.orderbus.archive.read.ObjectCatalog;
import io.orderbus.archive.read.ObjectTimeSearch;
import io.orderbus.archive.read.OffsetRange;
import io.orderbus.archive.read.RangeCheck;
import io.orderbus.archive.renewal.ObjectRenewal;
import io.orderbus.archive.renewal.OriginCopyStore;
import io.orderbus.archive.renewal.RenewalRequest;
import io.orderbus.archive.stream.ConfirmedPut.Stage;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The offloaded entries of a cluster's streams. All operations retry with backoff until they
 * succeed or are cancelled, and no callback runs within the call that takes it.
 */
public final class Archive {
  static final long CACHE_BYTES = 192L << 20;

  private static final int MAX_UPLOAD_BYTES = ArchivedObject.MAX_OBJECT_BYTES - 1024;

  private final String clusterId;
  private final EventLoop loop;
  private final MonitoredObjectStore store;
  private final ObjectStore unmonitoredStore;
  private final OriginCopyStore storeWithCopies;
  private final LeftoverKeys leftovers;
  private final RetryScheduler retries;
  private final ObjectCatalog catalog;
  private final ObjectCache cache;
  private final ArchiveCleaner cleaner;
  private final SweepQueue fullSweepQueue = new SweepQueue();
  private final SweepQueue markerProofQueue = new SweepQueue(/* maxRunningCount= */ 2);
  private final SnapshotArchive snapshots;
  private final ObjectRenewal renewal;
  private final FindingMarkers findingMarkers;

  /** Creates the archive of a cluster. {@code origins} returns those of a stream, by its id. */
  public Archive(
      String clusterId,
      EventLoop loop,
      ProvingStore objectStore,
      IntFunction<List<Origin>> origins) {
    this.clusterId = clusterId;
    this.loop = loop;
    this.store = new MonitoredObjectStore(objectStore, clusterId, loop);
    this.unmonitoredStore = objectStore;
    this.leftovers = new LeftoverKeys(objectStore, loop);
    IntFunction<OriginCopies> copies =
        streamId -> OriginCopies.of(clusterId, streamId, origins.apply(streamId));
    this.storeWithCopies = new OriginCopyStore(store, copies);
    this.retries = new RetryScheduler(loop);
    this.catalog = new ObjectCatalog(clusterId, storeWithCopies, origins);
    this.snapshots =
        new SnapshotArchive(clusterId, storeWithCopies, retries, copies, new SweepQueue());
    this.renewal = new ObjectRenewal(clusterId, loop, storeWithCopies, retries);
    this.findingMarkers = new FindingMarkers(clusterId, store, objectStore);
    this.cleaner = new ArchiveCleaner(clusterId, store, retries, this);
    this.cache = new ObjectCache(loop, storeWithCopies, catalog, CACHE_BYTES);
  }

  /** Repeats the failed requests now, instead of after their delays. */
  public void repeatFailedRequests() {
    retries.skipDelays();
  }

  public SnapshotArchive getSnapshots() {
    return snapshots;
  }

  public FindingMarkers getFindingMarkers() {
    return findingMarkers;
  }

  /** Returns the number of uploads and reads that failed and were retried. */
  public long getFailureCount() {
    return retries.getFailureCount();
  }

  /**
   * Stores committed entries as one object. A cancelled upload may still be stored, which is
   * harmless: objects may overlap, and equal keys have equal content.
   *
   * @param start the position of the first entry
   * @param end the position after the last entry
   * @param entries concatenated entries; this takes ownership, and other threads read them
   */
  public ArchiveUpload upload(
      int streamId, LogPosition start, LogPosition end, ByteBuf entries, Runnable onStored) {
    ObjectKey key = new ObjectKey(clusterId, streamId, start, end);
    if (entries.readableBytes() > MAX_UPLOAD_BYTES) {
      throw new InvariantViolationError(
          "upload of %d bytes exceeds %d: key=%s"
              .formatted(entries.readableBytes(), MAX_UPLOAD_BYTES, key));
    }
    ArchiveUpload upload = new ArchiveUpload(store, retries, key, entries, onStored);
    upload.startAttempt();
    return upload;
  }

  /** Like {@link #upload}, but in one attempt. {@code entries} must need no release. */
  public void tryUpload(ObjectKey key, ByteBuf entries, Consumer<Boolean> onFinished) {
    store.put(
        key.toString(),
        () -> ArchivedObject.encode(key, entries),
        () -> onFinished.accept(true),
        failure -> {
          retries.logFailure("upload", key.streamId(), failure);
          onFinished.accept(false);
        });
  }

  /** Returns a writer that runs {@code onStored} after each marker that it has stored. */
  public WatermarkWriter createWatermarkWriter(int streamId, Runnable onStored) {
    return new WatermarkWriter(
        new WatermarkMarkers(clusterId, streamId),
        loop,
        markerProofQueue,
        store,
        unmonitoredStore,
        leftovers,
        retries,
        onStored);
  }

  /** Passes on the position of the last watermark marker, unless it is below {@code minIndex}. */
  public Cancellable findLastMarker(
      int streamId, long minIndex, Consumer<Optional<LogPosition>> onFound) {
    var markers = new WatermarkMarkers(clusterId, streamId);
    return retries.retryRequest(
        "listing",
        streamId,
        (onResult, onFailure) -> markers.findLastPosition(store, minIndex, onResult, onFailure),
        onFound);
  }

  /** Returns the sweeper for a new owner of {@code stream}. */
  public ExpirySweeper createExpirySweeper(StreamDescriptor stream) {
    return new ExpirySweeper(cleaner, fullSweepQueue, loop, stream);
  }

  /**
   * Passes on the stream's last descriptor, from {@code known} on, or none if it has a tombstone.
   */
  public Cancellable findDescriptor(
      StreamDescriptor known, Consumer<Optional<StreamDescriptor>> onFound) {
    return retries.retryRequest(
        "read",
        known.streamId(),
        (onResult, onFailure) ->
            new DescriptorLookup(store, known, onResult, onFailure).startListing(),
        onFound);
  }

  /** Restarts the age of a stream's snapshots and of the entries they hold, in the background. */
  public void renewObjects(StreamMetadata stream, RenewalRequest request) {
    renewal.renewObjects(stream, request);
  }

  /** Ends {@link #renewObjects}. */
  public void cancelRenewal(int streamId) {
    renewal.cancelRenewal(streamId);
  }

  /** Stores {@code stream}, and deletes nothing. */
  public Cancellable storeDescriptor(StreamDescriptor stream, Runnable onStored) {
    return cleaner.createDescriptorPut(stream).start(onStored);
  }

  /** Like {@link #storeDescriptor}, but repeats the put until the cluster's bucket has it. */
  public Cancellable storeConfirmedDescriptor(StreamDescriptor stream, Runnable onConfirmed) {
    return cleaner.createConfirmedDescriptorPut(stream, Stage.PUT).start(onConfirmed);
  }

  /** The same, for a descriptor whose put has been acknowledged. */
  public Cancellable confirmDescriptor(StreamDescriptor stream, Runnable onConfirmed) {
    return cleaner.createConfirmedDescriptorPut(stream, Stage.GENERATION).start(onConfirmed);
  }

  /** Marks a stream as deleted in the bucket, and deletes nothing. */
  public Cancellable storeTombstone(int streamId, Runnable onStored) {
    return cleaner.createTombstonePut(streamId).start(onStored);
  }

  /** Marks a stream as deleted in the bucket, and then deletes its objects. */
  public Cancellable deleteStream(int streamId, Runnable onFinished) {
    return cleaner.deleteStream(streamId, onFinished);
  }

  /** Repeats a {@link #deleteStream} that has finished, for the uploads that arrived later. */
  public Cancellable sweepDeletedStream(int streamId, Runnable onFinished) {
    return cleaner.sweepStream(streamId, cleaner.createTombstonePut(streamId), onFinished);
  }

  /** The same for all streams of {@code dropped}, which must not be empty. */
  public Cancellable sweepDeletedStreams(DroppedTombstones dropped, Runnable onFinished) {
    return new LateUploadScan(clusterId, loop, store, retries, cleaner, dropped, onFinished);
  }

  /**
   * Reads verified, concatenated entries from the first that {@code position} is within: at least
   * one, and as many more of the same object as fit in {@code maxBytes}.
   *
   * @param position at or below the stream's offload watermark. If it has an index, its offset must
   *     be that entry's base offset.
   * @param onEntries gets a buffer that is valid during the callback, and must not modify its bytes
   */
  public Cancellable read(
      int streamId, LogPosition position, int maxBytes, Consumer<ByteBuf> onEntries) {
    return read(streamId, position, maxBytes, onEntries, Runnable::run);
  }

  /**
   * The same, but calls {@code onNoObject} whenever no intact object holds the position. The read
   * continues after a delay once that has run its argument.
   */
  public Cancellable read(
      int streamId,
      LogPosition position,
      int maxBytes,
      Consumer<ByteBuf> onEntries,
      Consumer<Runnable> onNoObject) {
    LogPosition start = catalog.findRange(streamId, position).clampToStart(position);
    ArchiveRead read =
        new ArchiveRead(catalog, cache, retries, streamId, start, maxBytes, onEntries, onNoObject);
    loop.execute(read::startAttempt);
    return read;
  }

  /**
   * Checks the objects of {@code stream} from the offloaded {@code position} on, in one attempt.
   */
  public void checkRange(
      StreamMetadata stream,
      LogPosition position,
      RangeCheck.Depth depth,
      Consumer<RangeCheck.Outcome> callback) {
    new RangeCheck(storeWithCopies, clusterId, stream, position, depth, callback).listObjects();
  }

  /**
   * Like {@link #read}, but only from memory, and within this call.
   *
   * @return a copy that the caller releases, or null if the object is not downloaded
   */
  public @Nullable ByteBuf copyCachedEntries(int streamId, LogPosition position, int maxBytes) {
    LogPosition start = catalog.findRange(streamId, position).clampToStart(position);
    return catalog
        .findObject(streamId, start, Set.of())
        .map(object -> cache.copyEntries(object, start, maxBytes))
        .orElse(null);
  }

  /**
   * Estimates the offsets of the last object that starts before {@code timestampMicros}, with a
   * logarithmic number of small requests. The result is empty if no object does.
   *
   * @param range not empty, and below the stream's offload watermark
   */
  public Cancellable estimateOffset(
      int streamId, long timestampMicros, OffsetRange range, Consumer<OffsetRange> onEstimate) {
    ObjectTimeSearch search =
        new ObjectTimeSearch(
            catalog, storeWithCopies, retries, streamId, timestampMicros, range, onEstimate);
    search.startRound();
    return search;
  }

  /** Returns the message of a failure of the object store, or empty if it works. */
  public String getRecentFailure() {
    String failure = store.getFailure();
    return failure.isEmpty() ? renewal.findFailure().orElse("") : failure;
  }

  /** Returns for how long this broker has been unable to upload, or 0 if it is not known to be. */
  public long getUploadOutageNanos() {
    return store.getUploadOutageNanos();
  }

  /** Returns whether uploads fail, but only those of other streams than {@code streamId}. */
  public boolean isUnaffectedByUploadOutage(int streamId) {
    return store.isUnaffectedByOutage(streamId);
  }

  /** Returns whether {@link #isUnaffectedByUploadOutage} can be true for a stream. */
  public boolean hasSelectiveUploadOutage() {
    return store.hasSelectiveOutage();
  }

  /** Returns the time since an upload succeeded, or {@link Long#MAX_VALUE} if none has. */
  public long getNanosSinceUpload() {
    return store.getNanosSinceUpload();
  }

  /** Uploads an empty object, unless another upload is running or has ended in the last 1.6 s. */
  public void probeUpload() {
    store.probeUpload();
  }

  /**
   * Passes on the keys of the objects that end after {@code position}, ordered by their ends. They
   * end with the {@code KeyRange} of {@code position}.
   */
  public Cancellable listKeys(
      int streamId, LogPosition position, Consumer<List<ObjectKey>> onListed) {
    return new KeyListing(
        catalog.findRange(streamId, position),
        storeWithCopies,
        retries,
        streamId,
        position,
        onListed);
  }
}
