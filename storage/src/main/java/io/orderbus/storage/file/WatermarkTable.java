package io.orderbus.storage.file;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The highest offload watermark of each stream that this target has seen. The manifest holds it, so
 * it is durable before a trimmed file is reused. Older metadata never lowers it: it shows which
 * records were offloaded after the metadata and the bucket's markers are lost.
 */
public final class WatermarkTable {
  /** The entries of {@code streamId} before {@code offloadedEnd} were in the bucket. */
  public record Watermark(int streamId, LogPosition offloadedEnd) {}

  /** The encoded size of a {@link Watermark}. */
  static final int WATERMARK_BYTES = Integer.BYTES + 2 * Long.BYTES;

  private final Map<Integer, Watermark> watermarksByStreamId = new TreeMap<>();

  WatermarkTable(List<Watermark> recorded) {
    recorded.forEach(watermark -> watermarksByStreamId.put(watermark.streamId(), watermark));
  }

  /** Starts no write of the manifest. */
  public void recordWatermark(StreamMetadata stream) {
    int streamId = stream.streamId();
    if (stream.isDeleted()) {
      removeStream(streamId);
    } else if (stream.offloadedIndex() >= getOffloadedEnd(streamId).index()) {
      var end = new LogPosition(stream.offloadedIndex() + 1, stream.offloadedOffset());
      watermarksByStreamId.put(streamId, new Watermark(streamId, end));
    }
  }

  public void removeStreams(Predicate<Integer> isDeleted) {
    watermarksByStreamId.keySet().removeIf(isDeleted);
  }

  public void removeStream(int streamId) {
    watermarksByStreamId.remove(streamId);
  }

  /** Returns the position after the highest watermark, or the first position if there is none. */
  public LogPosition getOffloadedEnd(int streamId) {
    Watermark watermark = watermarksByStreamId.get(streamId);
    return watermark == null ? LogPosition.FIRST : watermark.offloadedEnd();
  }

  List<Watermark> listWatermarks() {
    return List.copyOf(watermarksByStreamId.values());
  }
}
