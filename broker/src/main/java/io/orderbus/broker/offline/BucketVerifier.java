package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore.ArchiveTierException;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.coverage.Coverage;
import io.orderbus.archive.coverage.StreamEnd;
import io.orderbus.broker.offline.StoredStream.StoredObject;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.PagingChange;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.ReaderChange;
import io.orderbus.protocol.log.RecordReader;
import io.orderbus.protocol.metadata.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads every retained object of a cluster, and checks its checksums and the streams' gaps. */
public final class BucketVerifier {
  /**
   * The result for one stream.
   *
   * @param name empty if the bucket has no intact descriptor of the stream
   * @param endOffset the offset after the last record that the bucket has or had, without the
   *     objects that follow an unfinished upload
   */
  public record StreamReport(
      String name,
      int streamId,
      long startOffset,
      long endOffset,
      long objectCount,
      long sizeBytes,
      List<Problem> problems) {}

  /**
   * An object that was read, unless it has been deleted since the listing.
   *
   * @param offloadedIndex the highest watermark that one of its checkpoints names, or 0
   */
  private record ObjectResult(
      StoredObject object, boolean isPresent, Optional<Problem> problem, long offloadedIndex) {
    ObjectResult(StoredObject object, boolean isPresent, Optional<Problem> problem) {
      this(object, isPresent, problem, /* offloadedIndex= */ 0);
    }
  }

  /** At intervals of 2 s, these cover an upload that times out and is then repeated. */
  private static final int MAX_RECHECK_COUNT = 6;

  private final Bucket bucket;
  private final int parallelism;
  private final Duration recheckDelay;
  private final Semaphore downloadPermits;
  private final AtomicLong listedBytes = new AtomicLong();
  private final AtomicLong readBytes = new AtomicLong();

  /**
   * Prepares one verification.
   *
   * @param parallelism the most downloads at once
   * @param recheckDelay the time after which a gap is listed again. In the bucket of a running
   *     cluster, an expiry looks like one, and so does a pending upload without a watermark marker.
   */
  public BucketVerifier(Bucket bucket, int parallelism, Duration recheckDelay) {
    this.bucket = bucket;
    this.parallelism = parallelism;
    this.recheckDelay = recheckDelay;
    this.downloadPermits = new Semaphore(parallelism, /* fair= */ true);
  }

  /** Returns a report of each stream whose name satisfies {@code nameFilter}, ordered by id. */
  public List<StreamReport> verifyCluster(String clusterId, Predicate<String> nameFilter) {
    Bucket objects = BundleBucket.loadBundles(bucket, clusterId, parallelism);
    List<StoredStream> streams =
        StoredStream.listStreams(objects, clusterId, parallelism).stream()
            .filter(stream -> nameFilter.test(stream.descriptor().name()))
            .toList();
    streams.stream()
        .gather(Gatherers.mapConcurrent(parallelism, stream -> sumBytes(objects, stream)))
        .forEach(listedBytes::addAndGet);
    return streams.stream()
        .gather(
            Gatherers.mapConcurrent(
                parallelism, stream -> new StreamCheck(objects, stream).createReport()))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the size of the objects that are listed so far. Thread-safe. */
  public long getListedBytes() {
    return listedBytes.get();
  }

  /** Returns the size of the objects that are checked so far. Thread-safe. */
  public long getReadBytes() {
    return readBytes.get();
  }

  private static long sumBytes(Bucket objects, StoredStream stream) {
    return stream
        .listObjects(new OriginCopyBucket(objects, stream.descriptor()))
        .mapToLong(object -> object.summary().sizeBytes())
        .sum();
  }

  private ObjectResult verifyObject(Bucket streamBucket, StoredObject object) {
    downloadPermits.acquireUninterruptibly();
    try {
      ArchivedObject.checkSize(object.summary().sizeBytes());
      long offloadedIndex =
          streamBucket.readObject(
              object.summary(), content -> verifyContent(object.key(), content));
      return new ObjectResult(object, /* isPresent= */ true, Optional.empty(), offloadedIndex);
    } catch (MalformedDataException e) {
      return new ObjectResult(
          object, /* isPresent= */ true, Optional.of(Problem.createCorruption(object.key(), e)));
    } catch (ArchiveTierException _) {
      return new ObjectResult(
          object, /* isPresent= */ true, Optional.of(Problem.createArchived(object.key())));
    } catch (NoSuchObjectException _) {
      return new ObjectResult(object, /* isPresent= */ false, Optional.empty());
    } finally {
      downloadPermits.release();
      readBytes.addAndGet(object.summary().sizeBytes());
    }
  }

  /** Returns the highest watermark that a checkpoint in {@code content} names, or 0. */
  private static long verifyContent(ObjectKey key, ByteBuf content) {
    long offloadedIndex = 0;
    RecordReader records = new RecordReader();
    for (ByteBuf entries = ArchivedObject.decodeEntries(key, content); entries.isReadable(); ) {
      Entry entry = Entry.read(entries);
      switch (entry.getType()) {
        case DATA -> records.verifyEntry(entry, key.streamId());
        case PRODUCER_OPENED, PRODUCER_CLOSED -> ProducerState.CODEC.decode(entry.getBody());
        case CHECKPOINT ->
            offloadedIndex =
                Math.max(offloadedIndex, Checkpoint.CODEC.decode(entry.getBody()).offloadedIndex());
        case PRODUCER_PAGING -> PagingChange.CODEC.decode(entry.getBody());
        case READER_CHANGE -> ReaderChange.CODEC.decode(entry.getBody());
        case BARRIER -> {}
        case SELECTION, DETAILED_SELECTION, BATCH_HEADERS ->
            throw new MalformedDataException(
                "entry index=%d has a type that no log holds".formatted(entry.getIndex()));
      }
    }
    return offloadedIndex;
  }

  /** The verification of one stream. Confined to one thread. */
  private final class StreamCheck {
    private final Bucket clusterBucket;
    private final Bucket streamBucket;
    private final Coverage coverage;
    private final SortedMap<String, Problem> problemsByKey = new TreeMap<>();
    private StoredStream stream;
    private LogPosition end;

    /** A lower bound of the watermark. */
    private long offloadedIndex;

    private long objectCount;
    private long sizeBytes;

    StreamCheck(Bucket objects, StoredStream stream) {
      this.stream = stream;
      this.clusterBucket = objects;
      this.streamBucket = new OriginCopyBucket(objects, stream.descriptor());
      this.coverage = new Coverage(stream.descriptor());
      this.end = stream.descriptor().start();
    }

    /** Returns nothing if the stream was deleted meanwhile. */
    Optional<StreamReport> createReport() {
      verifyObjects(stream.listObjects(streamBucket).map(this::recordListedObject));
      end = resolveEnd();
      // The marker is read last, so it can cover objects that were stored after their listing.
      verifyMissingObjects();
      for (int recheck = 0;
          recheck < MAX_RECHECK_COUNT && findProblems().size() > problemsByKey.size();
          recheck++) {
        LockSupport.parkNanos(recheckDelay.toNanos());
        Optional<StoredStream> reloaded = stream.reload(bucket);
        if (reloaded.isEmpty()) {
          return Optional.empty();
        }
        stream = reloaded.get();
        verifyMissingObjects();
      }
      StreamDescriptor descriptor = stream.descriptor();
      var snapshots = new StoredSnapshots(streamBucket, descriptor);
      for (Snapshot snapshot : snapshots.verifyNewest(parallelism, downloadPermits)) {
        objectCount += snapshot.getPartCount();
        sizeBytes += snapshot.sizeBytes();
      }
      long endOffset = Math.max(descriptor.start().offset(), end.offset());
      return Optional.of(
          new StreamReport(
              descriptor.name(),
              descriptor.streamId(),
              descriptor.start().offset(),
              endOffset,
              objectCount,
              sizeBytes,
              Stream.of(
                      findProblems().stream(),
                      snapshots.confirmProblems().stream(),
                      BundleBucket.findUnreadableBundle(clusterBucket, endOffset))
                  .flatMap(Function.identity())
                  .toList()));
    }

    private StoredObject recordListedObject(StoredObject object) {
      coverage.recordListedObject(object.key());
      return object;
    }

    private LogPosition resolveEnd() {
      StreamDescriptor descriptor = stream.descriptor();
      Optional<LogPosition> lastMarker =
          new StoredWatermarks(bucket, descriptor.clusterId())
              .findLastPosition(
                  descriptor.streamId(),
                  StreamEnd.computeMinMarkerIndex(descriptor, offloadedIndex));
      return StreamEnd.resolve(coverage, offloadedIndex, lastMarker).position();
    }

    private void verifyMissingObjects() {
      LogPosition gapStart = coverage.findFirstMissing(stream.descriptor().start());
      if (gapStart.index() < end.index()) {
        verifyObjects(stream.listObjectsFrom(streamBucket, gapStart).filter(this::canFillGap));
      }
    }

    private boolean canFillGap(StoredObject object) {
      return object.key().start().index() < end.index()
          && !coverage.contains(object.key())
          && !problemsByKey.containsKey(object.summary().key());
    }

    private void verifyObjects(Stream<StoredObject> objects) {
      objects
          .gather(
              Gatherers.mapConcurrent(parallelism, object -> verifyObject(streamBucket, object)))
          .filter(ObjectResult::isPresent)
          .forEach(this::addResult);
    }

    private void addResult(ObjectResult result) {
      ObjectKey key = result.object.key();
      offloadedIndex = Math.max(offloadedIndex, result.offloadedIndex);
      objectCount++;
      sizeBytes += result.object.summary().sizeBytes();
      result.problem.ifPresent(problem -> problemsByKey.put(key.toString(), problem));
      if (result.problem.filter(problem -> problem.kind() == Problem.Kind.CORRUPT).isEmpty()) {
        coverage.addIntactObject(key);
      }
    }

    private List<Problem> findProblems() {
      List<Problem> problems = new ArrayList<>(stream.problems());
      problems.addAll(problemsByKey.values());
      problems.addAll(Problem.listDefects(coverage, stream.descriptor().start(), end));
      return problems;
    }
  }
}
