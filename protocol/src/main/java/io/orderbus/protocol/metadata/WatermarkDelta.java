package io.orderbus.protocol.metadata;

/**
 * The change of a stream in which only the watermark has advanced. It applies to each state of the
 * stream since its last other change, so a node can skip deltas.
 *
 * @param version the metadata version of the advance
 */
public record WatermarkDelta(
    int streamId, long offloadedIndex, long offloadedOffset, long version) {
  /** The encoded size. */
  public static final int BYTES = Integer.BYTES + 3 * Long.BYTES;

  public static WatermarkDelta of(StreamMetadata stream) {
    return new WatermarkDelta(
        stream.streamId(), stream.offloadedIndex(), stream.offloadedOffset(), stream.version());
  }

  public StreamMetadata applyTo(StreamMetadata stream) {
    return stream
        .withLog(stream.chain(), offloadedIndex, offloadedOffset, version)
        .withOffloadRecorded();
  }
}
