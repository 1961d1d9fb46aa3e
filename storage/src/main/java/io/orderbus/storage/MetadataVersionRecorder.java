package io.orderbus.storage;

import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.LostHistory;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamAttribute;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.storage.file.Catalog;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stores each metadata version, its watermarks and its term in the manifest, so that a later run
 * exposes controllers on old directories. Only watermarks and bucket generations share a delayed
 * write: they are frequent, and their loss is harmless until a file is reused, which writes the
 * manifest.
 */
final class MetadataVersionRecorder {
  private static final Duration WATERMARK_DELAY = Duration.ofSeconds(1);
  private static final int WATERMARK_FEATURE_LEVEL = 4;

  private final Catalog catalog;
  private final EventLoop eventLoop;
  private final Map<Integer, StreamMetadata> streamsById = new HashMap<>();

  /**
   * One watermark in each {@link #WATERMARK_DELAY} is written at once, so a rare one never waits.
   */
  private long nextImmediateWriteNanos;

  private boolean isWriteScheduled;
  private boolean recordsWatermarks;
  private ClusterTerm term = ClusterTerm.NONE;

  MetadataVersionRecorder(Catalog catalog, EventLoop eventLoop) {
    this.catalog = catalog;
    this.eventLoop = eventLoop;
    this.nextImmediateWriteNanos = eventLoop.getTimeNanos();
  }

  void recordUpdate(MetadataUpdate update) {
    catalog.raiseStreamVersion(update.version());
    boolean hasOnlyWatermarks = update.nodes().isEmpty();
    boolean hasAdvanced = false;
    for (StreamMetadata stream : update.streams()) {
      StreamMetadata previous = streamsById.put(stream.streamId(), stream);
      hasOnlyWatermarks &= previous != null && differsOnlyInWatermark(previous, stream);
      hasAdvanced |= previous != null && previous.offloadedIndex() < stream.offloadedIndex();
    }
    recordWatermarks(update);
    recordTerm(update);
    if (!update.droppedTombstones().isEmpty()) {
      streamsById.keySet().removeIf(update.droppedTombstones()::containsId);
    }
    if (!hasOnlyWatermarks) {
      catalog.requestWrite();
    } else if (hasAdvanced && eventLoop.getTimeNanos() - nextImmediateWriteNanos >= 0) {
      nextImmediateWriteNanos = eventLoop.getTimeNanos() + WATERMARK_DELAY.toNanos();
      catalog.requestWrite();
    } else if (!isWriteScheduled) {
      isWriteScheduled = true;
      eventLoop.schedule(
          WATERMARK_DELAY.toNanos(),
          () -> {
            isWriteScheduled = false;
            catalog.requestWrite();
          });
    }
  }

  /** The update that raises the feature level may name no stream, so it records all of them. */
  private void recordWatermarks(MetadataUpdate update) {
    if (update.featureLevel() >= WATERMARK_FEATURE_LEVEL) {
      (recordsWatermarks ? update.streams() : streamsById.values())
          .forEach(catalog.getWatermarkTable()::recordWatermark);
      recordsWatermarks = true;
    }
  }

  private void recordTerm(MetadataUpdate update) {
    if (update.term().version() > term.version()) {
      term = update.term();
    }
    if (update.featureLevel() >= LostHistory.FEATURE_LEVEL) {
      catalog.raiseTerm(term);
    }
  }

  private static boolean differsOnlyInWatermark(StreamMetadata previous, StreamMetadata stream) {
    return previous.epoch() == stream.epoch()
        && previous.getOpenSegmentId() == stream.getOpenSegmentId()
        && (previous.offloadedIndex() < stream.offloadedIndex()
            || !previous
                .findAttribute(BucketGeneration.class)
                .equals(stream.findAttribute(BucketGeneration.class)))
        && listSettings(previous).equals(listSettings(stream));
  }

  private static List<StreamAttribute> listSettings(StreamMetadata stream) {
    return stream
        .withoutAttribute(RecordedBucket.class, stream.version())
        .withoutAttribute(BucketGeneration.class, stream.version())
        .attributes();
  }
}
