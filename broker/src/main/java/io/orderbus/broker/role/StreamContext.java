package io.orderbus.broker.role;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.read.LogReader;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.function.Supplier;

/**
 * The parts of one stream that outlive its roles.
 *
 * @param metadata returns the stream's current metadata
 */
public record StreamContext(
    BrokerContext broker,
    Supplier<StreamMetadata> metadata,
    StreamLog log,
    LogReader reader,
    StreamRole.Listener listener,
    StreamTimer timer) {

  public StreamMetadata getMetadata() {
    return metadata.get();
  }

  /** Returns whether {@code producerEpoch} is opened by a committed entry, or never will be. */
  public boolean hasReachedEpoch(long producerEpoch) {
    return log.getProducers()
        .getEpochShifts()
        .hasReachedEpoch(
            producerEpoch, log.getCommitIndex(), getMetadata().getGenerationStartIndex());
  }

  /** Returns an {@code EXPIRED} failure that names {@code cause} and the first retained offset. */
  public Failure createExpiryFailure(String cause) {
    StreamMetadata stream = getMetadata();
    return new Failure(
        ErrorCode.EXPIRED,
        "%s: the first retained offset of stream \"%s\" is %d"
            .formatted(cause, stream.name(), stream.getRetainedStart().offset()));
  }

  /** Returns an {@code UNREADABLE} failure that names {@code consequence} and the offsets. */
  public Failure createUnreadableFailure(String consequence, UnreadableRange range) {
    return new Failure(
        ErrorCode.UNREADABLE,
        "%s: %s".formatted(consequence, range.describe(getMetadata().name())));
  }

  /** Returns false if the broker's metadata has a later epoch, which the stream has yet to get. */
  public boolean isEpochCurrent() {
    return broker
        .metadata()
        .findStream(getStreamId())
        .filter(latest -> latest.epoch() == getMetadata().epoch())
        .isPresent();
  }

  public int getStreamId() {
    return log.getStreamId();
  }
}
