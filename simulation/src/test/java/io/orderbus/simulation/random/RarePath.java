package io.orderbus.simulation.random;

import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.ReplicationMessage;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.protocol.message.TargetMessage;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeMode;
import java.util.Optional;

/** Protocol paths that only some runs reach. Counting them shows what the seeds cover. */
enum RarePath {
  FOLLOWER_SKIP,
  CHAIN_REPAIR,
  OVERLOAD,
  NO_SPACE,
  STORE_REJECTED,
  FORWARDING_GAP,
  HEADER_RELAY,
  CORRUPTION_REPORTED,
  WRITE_NOT_COMMITTED,
  PRODUCER_PAGING,
  NODE_REMOVED,
  TARGET_DECLARED_LOST;

  /** Returns the path of which {@code message} is evidence. */
  static Optional<RarePath> findPath(Message message) {
    return Optional.ofNullable(
        switch (message) {
          case ReplicationMessage.InstallCheckpoint _ -> FOLLOWER_SKIP;
          case ProposeChange(_, _, StreamChange.ReplaceSegmentIfCovered _) -> CHAIN_REPAIR;
          case ProducerSuspended(_, _, var reason) when reason == SuspendReason.OVERLOADED ->
              OVERLOAD;
          case ProducerSuspended(_, _, var reason) when reason == SuspendReason.NO_SPACE ->
              NO_SPACE;
          case TargetMessage.StoreEntry store
              when store.entry().getType() == EntryType.PRODUCER_PAGING ->
              PRODUCER_PAGING;
          case TargetMessage.ForwardingStatus status when !status.contiguous() -> FORWARDING_GAP;
          case TargetMessage.StoreEntry store
              when store.entry().getType() == EntryType.BATCH_HEADERS ->
              HEADER_RELAY;
          case TargetMessage.StoreRejected _ -> STORE_REJECTED;
          case Response(_, SegmentStatus status) when !status.intact() -> CORRUPTION_REPORTED;
          case Response(_, Result.WriteNotCommitted _) -> WRITE_NOT_COMMITTED;
          case MetadataChanged changed when hasMode(changed, NodeMode.REMOVED) -> NODE_REMOVED;
          case MetadataChanged changed when hasMode(changed, NodeMode.LOST) -> TARGET_DECLARED_LOST;
          default -> null;
        });
  }

  private static boolean hasMode(MetadataChanged changed, NodeMode mode) {
    MetadataUpdate update;
    try {
      update = changed.decodeUpdate(SchemaVersions.CURRENT);
    } catch (MalformedDataException _) {
      // An observer does not know the connection's version, which can be the previous one.
      update = changed.decodeUpdate(SchemaVersions.CURRENT - 1);
    }
    return update.nodes().stream().anyMatch(node -> node.mode() == mode);
  }
}
