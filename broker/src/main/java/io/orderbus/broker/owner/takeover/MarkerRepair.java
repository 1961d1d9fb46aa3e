package io.orderbus.broker.owner.takeover;

import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.coverage.Coverage;
import io.orderbus.archive.stream.WatermarkWriter;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.GetWatermark;
import io.orderbus.protocol.message.Result.WatermarkFound;
import org.jspecify.annotations.Nullable;

/**
 * Stores a watermark marker at the highest watermark that a target has seen, since the bucket may
 * have lost its markers together with the last objects. It runs once for each accepted loss of
 * metadata, so an operator who deletes the markers afterwards accepts the loss of those objects.
 */
final class MarkerRepair {
  private final StreamContext stream;
  private final StreamDescriptor descriptor;
  private final TargetSurvey<WatermarkFound> survey;
  private LogPosition offloadedEnd = LogPosition.FIRST;
  private @Nullable WatermarkWriter writer;

  /** Prepares the repair. {@code descriptor} is the stream's last one in the bucket. */
  MarkerRepair(StreamContext stream, StreamDescriptor descriptor) {
    this.stream = stream;
    this.descriptor = descriptor;
    this.survey =
        new TargetSurvey<>(
            stream,
            new GetWatermark(stream.getStreamId()),
            WatermarkFound.class,
            (_, reply) -> offloadedEnd = Coverage.getLater(offloadedEnd, reply.offloadedEnd()));
  }

  /** Continues the repair, and returns whether it has finished. */
  boolean pollCompletion() {
    if (writer == null) {
      if (!survey.pollReplies()) {
        return false;
      }
      if (!isWatermarkLost()) {
        return true;
      }
      survey.cancel();
      writer = stream.broker().archive().createWatermarkWriter(stream.getStreamId(), () -> {});
      writer.storeMarker(offloadedEnd);
    }
    if (!writer.hasMarker(offloadedEnd)) {
      return false;
    }
    // The writer's later proof would store a marker again that the operator has deleted.
    writer.cancel();
    return true;
  }

  void cancel() {
    survey.cancel();
    if (writer != null) {
      writer.cancel();
    }
  }

  /** A watermark that an origin has cut off belongs to a loss that is already accepted. */
  private boolean isWatermarkLost() {
    return offloadedEnd.index() - 1 > stream.getMetadata().offloadedIndex()
        && descriptor.clampToOriginEnd(offloadedEnd).equals(offloadedEnd);
  }
}
