package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Backoff;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Delays a stream's return to the brokers that could not upload it. If the store refuses the keys
 * of that stream, each broker passes its upload probe as soon as it has given the stream up.
 */
final class UploadHoldDowns {
  /** The owners that have lost a stream while its watermark was {@code offloadedIndex}. */
  private record History(long offloadedIndex, Set<String> failedOwnerIds, Backoff holdDown) {}

  private final Map<Integer, History> historiesByStreamId = new HashMap<>();

  /** Forgets the streams that are deleted, or whose watermark has changed. */
  void applyMetadata(ClusterMetadata metadata) {
    historiesByStreamId
        .entrySet()
        .removeIf(
            entry ->
                metadata
                    .findStream(entry.getKey())
                    .filter(stream -> stream.offloadedIndex() == entry.getValue().offloadedIndex())
                    .isEmpty());
  }

  /** Records that {@code stream} leaves its owner. Only a repeated failure starts a hold-down. */
  void recordFailure(StreamMetadata stream, long nowNanos) {
    History history =
        historiesByStreamId.computeIfAbsent(
            stream.streamId(),
            _ ->
                new History(
                    stream.offloadedIndex(),
                    new HashSet<>(),
                    new Backoff(
                        BrokerStability.MIN_HOLD_DOWN_NANOS, BrokerStability.MAX_HOLD_DOWN_NANOS)));
    if (!history.failedOwnerIds().add(stream.ownerId())) {
      history.holdDown().startHoldDown(nowNanos);
    }
  }

  boolean isHeldDown(StreamMetadata stream, NodeHealth broker, long nowNanos) {
    History history = historiesByStreamId.get(stream.streamId());
    return history != null
        && history.failedOwnerIds().contains(broker.getNodeId())
        && history.holdDown().isHeldDown(nowNanos);
  }
}
