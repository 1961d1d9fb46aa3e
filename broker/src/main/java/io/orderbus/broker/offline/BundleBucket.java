package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.bundle.TailBundle;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Shows the parts of a cluster's {@link TailBundle}s as objects of their streams, so that the end
 * of a stream needs no rule for them. It omits the entries before a stream's last watermark marker,
 * so that it hides no lost object. The parts are in a temporary file. Thread-safe.
 */
final class BundleBucket implements Bucket {
  private static final int MAX_OBJECT_BYTES = 8 << 20;

  private record SpooledPart(LogPosition start, LogPosition end, long filePosition, int length) {}

  /** The parts of one stream, in the order of their starts. */
  private final class StreamParts {
    final int streamId;
    final List<SpooledPart> parts = new ArrayList<>();

    /** It is read only once, so that the keys stay the same while a cluster runs. */
    long markerIndex = -1;

    StreamParts(int streamId) {
      this.streamId = streamId;
    }

    /** Returns the content of an object for each run of adjoining entries, by key. */
    synchronized NavigableMap<String, ByteBuf> buildObjects() {
      if (markerIndex < 0) {
        parts.sort(Comparator.comparingLong(part -> part.start.index()));
        markerIndex =
            new StoredWatermarks(bucket, clusterId)
                .findLastPosition(streamId, parts.getFirst().start.index())
                .map(LogPosition::index)
                .orElse(0L);
      }
      NavigableMap<String, ByteBuf> objects = new TreeMap<>();
      ByteBuf run = Unpooled.buffer();
      LogPosition start = LogPosition.FIRST;
      LogPosition end = LogPosition.FIRST;
      for (SpooledPart part : parts) {
        if (part.end.index() <= Math.max(markerIndex, end.index())) {
          continue;
        }
        if (run.isReadable()
            && (part.start.index() > end.index() || run.readableBytes() >= MAX_OBJECT_BYTES)) {
          addObject(objects, start, end, run);
          run = Unpooled.buffer();
        }
        for (ByteBuf entries = readPart(part); entries.isReadable(); ) {
          Entry entry = Entry.read(entries);
          if (entry.getIndex() >= Math.max(markerIndex, end.index())) {
            start =
                run.isReadable() ? start : new LogPosition(entry.getIndex(), entry.getBaseOffset());
            run.writeBytes(entry.bytes(), entry.bytes().readerIndex(), entry.getLength());
          }
        }
        end = part.end;
      }
      if (run.isReadable()) {
        addObject(objects, start, end, run);
      }
      return objects;
    }

    private void addObject(
        Map<String, ByteBuf> objects, LogPosition start, LogPosition end, ByteBuf entries) {
      var key = new ObjectKey(clusterId, streamId, start, end);
      objects.put(key.toString(), ArchivedObject.encode(key, entries));
    }
  }

  private final Bucket bucket;
  private final String clusterId;

  /** The file has no name, and the channel's cleaner closes it. */
  private final FileChannel spool;

  private final Map<String, StreamParts> streamsByPrefix = new HashMap<>();

  private final Map<String, RuntimeException> unreadableBundlesByKey =
      new ConcurrentSkipListMap<>();

  private BundleBucket(Bucket bucket, String clusterId, FileChannel spool) {
    this.bucket = bucket;
    this.clusterId = clusterId;
    this.spool = spool;
  }

  /**
   * Reads all bundles of {@code clusterId}. Call it before any listing of objects: a running
   * cluster deletes a bundle only after it has stored their objects.
   */
  static Bucket loadBundles(Bucket bucket, String clusterId, int parallelism) {
    String prefix = TailBundle.formatPrefix(clusterId);
    List<Summary> bundles = bucket.listObjects(prefix, prefix).toList();
    if (bundles.isEmpty()) {
      return bucket;
    }
    var result = new BundleBucket(bucket, clusterId, openSpool());
    bundles.stream()
        .gather(Gatherers.mapConcurrent(parallelism, result::readBundle))
        .flatMap(List::stream)
        .forEachOrdered(result::spoolPart);
    return result;
  }

  @Override
  public Page listPage(String prefix, String startAfter) {
    Page page = bucket.listPage(prefix, startAfter);
    StreamParts stream = streamsByPrefix.get(prefix);
    if (stream == null) {
      return page;
    }
    NavigableMap<String, Summary> objectsByKey = new TreeMap<>();
    stream
        .buildObjects()
        .tailMap(startAfter, /* inclusive= */ false)
        .forEach(
            (key, content) -> objectsByKey.put(key, new Summary(key, content.readableBytes())));
    if (page.objects().isEmpty()) {
      return new Page(List.copyOf(objectsByKey.values()), /* isTruncated= */ false);
    }
    // Only an empty page shows that no other key follows.
    objectsByKey.tailMap(page.objects().getLast().key(), /* inclusive= */ false).clear();
    page.objects().forEach(object -> objectsByKey.put(object.key(), object));
    return new Page(List.copyOf(objectsByKey.values()), /* isTruncated= */ true);
  }

  @Override
  public <T> T readObject(Summary object, Function<ByteBuf, T> decoder) {
    try {
      return bucket.readObject(object, decoder);
    } catch (NoSuchObjectException e) {
      return decoder.apply(findContent(object.key()).orElseThrow(() -> e));
    }
  }

  @Override
  public void writeObject(String key, ByteBuf content) {
    bucket.writeObject(key, content);
  }

  /** Returns the streams that have a part in a bundle of {@code bucket}. */
  static List<Integer> listBundledStreamIds(Bucket bucket) {
    return bucket instanceof BundleBucket bundles
        ? bundles.streamsByPrefix.values().stream().map(stream -> stream.streamId).toList()
        : List.of();
  }

  /** Returns the objects of {@code streamId} that only the bundles of {@code bucket} may have. */
  static List<Summary> listBundledObjects(Bucket bucket, int streamId) {
    if (!(bucket instanceof BundleBucket bundles)) {
      return List.of();
    }
    return Stream.ofNullable(
            bundles.streamsByPrefix.get(ObjectKey.formatPrefix(bundles.clusterId, streamId)))
        .flatMap(stream -> stream.buildObjects().entrySet().stream())
        .map(object -> new Summary(object.getKey(), object.getValue().readableBytes()))
        .toList();
  }

  /**
   * Returns a problem if a bundle of {@code bucket} was unreadable. Its streams are unknown, so it
   * may have continued any stream after {@code endOffset}.
   */
  static Stream<Problem> findUnreadableBundle(Bucket bucket, long endOffset) {
    if (!(bucket instanceof BundleBucket bundles)) {
      return Stream.empty();
    }
    return bundles.unreadableBundlesByKey.entrySet().stream()
        .limit(1)
        .map(
            bundle ->
                new Problem(
                    Problem.getKind(bundle.getValue()),
                    endOffset,
                    endOffset,
                    bundle.getKey(),
                    "this is the first of %d unreadable bundles, which may have records from offset %d on: %s"
                        .formatted(
                            bundles.unreadableBundlesByKey.size(),
                            endOffset,
                            bundle.getValue().getMessage())));
  }

  private Optional<ByteBuf> findContent(String key) {
    return Optional.ofNullable(streamsByPrefix.get(key.substring(0, key.lastIndexOf('/') + 1)))
        .map(stream -> stream.buildObjects().get(key));
  }

  private List<TailBundle.Part> readBundle(Summary bundle) {
    TailBundle.Content content = readContent(bundle);
    content.failure().ifPresent(failure -> unreadableBundlesByKey.put(bundle.key(), failure));
    return content.parts();
  }

  private TailBundle.Content readContent(Summary bundle) {
    try {
      ArchivedObject.checkSize(bundle.sizeBytes());
      return bucket.readObject(
          bundle, bytes -> TailBundle.decodeContent(clusterId, bundle.key(), bytes));
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (MalformedDataException | ObjectStore.ArchiveTierException e) {
      return TailBundle.Content.ofFailure(e);
    } catch (NoSuchObjectException _) {
      return TailBundle.Content.DELETED;
    }
  }

  private static FileChannel openSpool() {
    try {
      return FileChannel.open(
          Files.createTempFile("orderbus-bundles", null),
          StandardOpenOption.READ,
          StandardOpenOption.WRITE,
          StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a temporary file: " + e.getMessage(), e);
    }
  }

  private void spoolPart(TailBundle.Part part) {
    ByteBuf entries = part.entries();
    try {
      streamsByPrefix
          .computeIfAbsent(
              ObjectKey.formatPrefix(clusterId, part.streamId()),
              _ -> new StreamParts(part.streamId()))
          .parts
          .add(
              new SpooledPart(part.start(), part.end(), spool.position(), entries.readableBytes()));
      while (entries.isReadable()) {
        entries.readBytes(spool, entries.readableBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write a temporary file: " + e.getMessage(), e);
    }
  }

  private ByteBuf readPart(SpooledPart part) {
    ByteBuf entries = Unpooled.buffer(part.length, part.length);
    try {
      while (entries.isWritable()) {
        if (entries.writeBytes(
                spool, part.filePosition + entries.writerIndex(), entries.writableBytes())
            < 0) {
          throw new EOFException("it ends before position=" + part.filePosition);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a temporary file: " + e.getMessage(), e);
    }
    return entries;
  }
}
