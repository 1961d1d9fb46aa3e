package io.orderbus.node.access;

import io.orderbus.node.access.Permission.Action;
import io.orderbus.node.access.Permission.Right;
import io.orderbus.node.access.Permission.RightById;
import io.orderbus.node.access.Permission.Sender;
import io.orderbus.protocol.message.ClientCommands;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.FeedMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReaderCommands;
import io.orderbus.protocol.message.ReplicationMessage;
import io.orderbus.protocol.message.RightsCommands;
import io.orderbus.protocol.message.TargetMessage;

/**
 * The permission that each message requires. The switches name every record and have no default, so
 * a new message does not compile until it has one. Messages of the append path allocate nothing.
 */
public final class Permissions {
  private Permissions() {}

  public static Permission getRequired(Message message) {
    return switch (message) {
      case TargetMessage target -> getForTargetMessage(target);
      case ClientMessage client -> getForClientMessage(client);
      case ReplicationMessage replication -> getForReplicationMessage(replication);
      case ControllerMessage controller -> getForControllerMessage(controller);
      case FeedMessage _ -> Sender.BROKER;
      case Message.Request request -> getForCommand(request.command());
      case Message.Response _ -> Sender.ANY_NODE;
      case Message.AnnounceIncarnation _ -> Sender.ANY_PEER;
    };
  }

  private static Permission getForCommand(Command command) {
    return switch (command) {
      case Command.CreateStream create -> new Right(Action.ADMINISTER, create.name());
      case Command.CreateStreamInOrder ordered -> getForCommand(ordered.creation());
      case Command.MoveStream move -> new RightById(Action.ADMINISTER, move.streamId());
      case Command.SetPreferredZone prefer -> new RightById(Action.ADMINISTER, prefer.streamId());
      case Command.DeleteStream delete -> new RightById(Action.ADMINISTER, delete.streamId());
      case Command.AcceptLoss accept -> new RightById(Action.ADMINISTER, accept.streamId());
      case Command.SetNodeMode _, Command.DeclareControllerLost _ -> Right.ADMINISTER_CLUSTER;
      case Command.FinalizeUpgrade _, Command.PromoteStandby _ -> Right.ADMINISTER_CLUSTER;
      case ClientCommands.SetQuota _, ClientCommands.DisconnectClient _ -> Right.ADMINISTER_CLUSTER;
      case ClientCommands.ListQuotas _, ClientCommands.ListClients _ -> Right.MONITOR;
      case RightsCommands.StoreRights _ -> Right.ADMINISTER_CLUSTER;
      case RightsCommands.ReadRights _, RightsCommands.ConfirmRights _ -> Right.MONITOR;
      case ClientCommands.ChargeQuotas _ -> Sender.BROKER;
      case Command.RequestSwitchover _, Command.RequestFailback _ -> Right.ADMINISTER_CLUSTER;
      case Command.PutMirror _, Command.DeleteMirror _ -> Sender.BROKER;
      case Command.JoinPrimary _, Command.ReportPeerTerm _ -> Sender.BROKER;
      case Command.AdvanceFailback _, Command.CheckPromotion _ -> Sender.BROKER;
      case Command.StartHandover _, Command.EndHandover _ -> Sender.BROKER;
      case Command.SkipExpiredRecords skip -> new RightById(Action.ADMINISTER, skip.streamId());
      case Command.SetRetention set -> new RightById(Action.ADMINISTER, set.streamId());
      case Command.ResetTimestamps reset -> new RightById(Action.ADMINISTER, reset.streamId());
      case Command.CompleteDeletion _, Command.ConfirmObjectDeletion _ -> Sender.BROKER;
      case Command.GetCondition _, Command.ListBatches _ -> Sender.BROKER;
      case Command.TestPath _, Command.ProbeLink _ -> Sender.BROKER;
      case Command.PingBroker _ -> Sender.ANY_PEER;
      case Command.DescribeCluster _, Command.InspectCluster _ -> Right.MONITOR;
      case Command.ObserveCluster _ -> Right.MONITOR;
      case Command.LookupStream lookup -> new Right(Action.LOOK_UP, lookup.name());
      case Command.GetEndOffset get -> new RightById(Action.LOOK_UP, get.streamId());
      case Command.CheckEpoch check -> new RightById(Action.READ, check.streamId());
      case Command.FindProducerName find -> new RightById(Action.READ, find.streamId());
      case ReaderCommands.ListReaders list -> new RightById(Action.LIST_READERS, list.streamId());
      case ReaderCommands.ClaimReader claim -> new RightById(Action.READ, claim.streamId());
      case ReaderCommands.CommitReader commit -> new RightById(Action.READ, commit.streamId());
      case ReaderCommands.DeleteReader delete -> new RightById(Action.READ, delete.streamId());
      case Command.FindOffset find -> new RightById(Action.READ, find.streamId());
      case Command.DescribeProducer describe ->
          new RightById(Action.APPEND, describe.streamId(), describe.producerName());
      case Command.OpenProducer open ->
          new RightById(Action.APPEND, open.streamId(), open.producerName());
      case Command.CloseProducer close ->
          new RightById(Action.APPEND, close.streamId(), close.producerName());
      case Command.RenewSession renew ->
          new RightById(Action.APPEND, renew.streamId(), renew.producerName());
      case Command.FindBatch find ->
          new RightById(Action.APPEND, find.streamId(), find.producerName());
      // A query can end the producer's epoch.
      case Command.QueryOutcome query ->
          new RightById(Action.APPEND, query.streamId(), query.producerName());
      case Command.CheckSnapshot check ->
          new RightById(Action.APPEND, check.streamId(), check.producerName());
      case Command.BeginSnapshot begin ->
          new RightById(Action.APPEND, begin.streamId(), begin.producerName());
      case Command.StoreSnapshotPart store ->
          new RightById(Action.APPEND, store.streamId(), store.producerName());
      case Command.CommitSnapshot commit ->
          new RightById(Action.APPEND, commit.streamId(), commit.producerName());
      case Command.AbortSnapshot abort ->
          new RightById(Action.APPEND, abort.streamId(), abort.producerName());
      case Command.ListSnapshots list -> new RightById(Action.LOOK_UP, list.streamId());
      case Command.ReadSnapshotPart read -> new RightById(Action.READ, read.streamId());
      case Command.DeleteSnapshot delete -> new RightById(Action.ADMINISTER, delete.streamId());
      case Command.RecordSnapshotUpload _, Command.RecordSnapshot _, Command.RemoveSnapshot _ ->
          Sender.BROKER;
      case Command.ProbeTarget _, Command.PingTarget _ -> Sender.BROKER;
      case Command.RecordVersion _, Command.CheckControllerLost _ -> Sender.BROKER;
      case Command.LocateEntry _, Command.ListCopies _, Command.GetWatermark _ -> Sender.BROKER;
      case Command.ReadTargetRights _ -> Sender.BROKER;
      case Command.FenceSegment _, Command.ReadEntries _ -> Sender.BROKER;
    };
  }

  private static Permission getForClientMessage(ClientMessage message) {
    return switch (message) {
      // A broker takes a batch only for a session whose epoch belongs to its producer name.
      case ClientMessage.Append _ -> Sender.SESSION;
      case ClientMessage.ProducerHeartbeat _ -> Sender.SESSION;
      case ClientMessage.GrantCredit _ -> Sender.SESSION;
      case ClientMessage.DetachProducer _, ClientMessage.Unsubscribe _ -> Sender.SESSION;
      case ClientMessage.AttachProducer attach ->
          new RightById(Action.APPEND, attach.streamId(), attach.producerName());
      case ClientMessage.Subscribe subscribe -> new RightById(Action.READ, subscribe.streamId());
      case ClientMessage.ProducerReady _, ClientMessage.ProducerSuspended _ -> Sender.BROKER;
      case ClientMessage.SubscriptionExpired _, ClientMessage.ProducerExpired _ -> Sender.BROKER;
      case ClientMessage.SubscriptionUnreadable _, ClientMessage.AppendProgress _ -> Sender.BROKER;
      case ClientMessage.FairShare _, ClientMessage.AppendQuota _ -> Sender.BROKER;
      case ClientMessage.AnnounceTerm _ -> Sender.BROKER;
      case ClientMessage.RouteChanged _, ClientMessage.BrokersChanged _ -> Sender.BROKER;
      case ClientMessage.ProducerEnded _, ClientMessage.Acks _ -> Sender.BROKER;
      case ClientMessage.Deliver _, ClientMessage.SubscriptionStatus _ -> Sender.BROKER;
    };
  }

  private static Permission getForTargetMessage(TargetMessage message) {
    return switch (message) {
      // A target relays it to followers, and forwards it to other targets.
      case TargetMessage.StoreEntry _ -> Sender.BROKER_OR_TARGET;
      case TargetMessage.DiscardSegment _, TargetMessage.ReserveSessions _ -> Sender.BROKER;
      case TargetMessage.GrantWriteCredit _ -> Sender.TARGET;
      case TargetMessage.SetForwarding _ -> Sender.BROKER;
      case TargetMessage.Synced _, TargetMessage.ForwardingStatus _ -> Sender.TARGET;
      case TargetMessage.SyncedList _ -> Sender.TARGET;
      case TargetMessage.StoreRejected _, TargetMessage.SpaceLow _ -> Sender.TARGET;
      case TargetMessage.WatchStream _, TargetMessage.ResumeSegment _ -> Sender.BROKER;
    };
  }

  private static Permission getForReplicationMessage(ReplicationMessage message) {
    return switch (message) {
      case ReplicationMessage.Replicate _, ReplicationMessage.Commit _ -> Sender.BROKER;
      case ReplicationMessage.Follow _, ReplicationMessage.Unfollow _ -> Sender.BROKER;
      case ReplicationMessage.OwnerStatus _, ReplicationMessage.AppendRefused _ -> Sender.BROKER;
      case ReplicationMessage.InstallCheckpoint _ -> Sender.BROKER;
    };
  }

  private static Permission getForControllerMessage(ControllerMessage message) {
    return switch (message) {
      case ControllerMessage.Heartbeat _ -> Sender.BROKER_OR_TARGET;
      case ControllerMessage.ReportCondition _ -> Sender.BROKER_OR_TARGET;

      case ControllerMessage.ProposeChange _, ControllerMessage.LoadReport _ -> Sender.BROKER;
      case ControllerMessage.ReportReachability _ -> Sender.BROKER;
      case ControllerMessage.MetadataChanged _ -> Sender.CONTROLLER;
      case ControllerMessage.ControllerPayload _ -> Sender.CONTROLLER;
      case ControllerMessage.ReadClock _ -> Sender.ANY_NODE;
      case ControllerMessage.CountRun _ -> Sender.CONTROLLER;
      case ControllerMessage.RunCounted _ -> Sender.ANY_NODE;
      case ControllerMessage.ClockReading _ -> Sender.CONTROLLER;
      case ControllerMessage.RequestReport _, ControllerMessage.ProbeUpload _ -> Sender.CONTROLLER;
      case ControllerMessage.NodeReport _ -> Sender.BROKER_OR_TARGET;
      case ControllerMessage.RelayVersion _ -> Sender.CONTROLLER;
      case ControllerMessage.VersionRelayed _ -> Sender.BROKER;
      case ControllerMessage.StreamReport _ -> Sender.BROKER;
    };
  }
}
