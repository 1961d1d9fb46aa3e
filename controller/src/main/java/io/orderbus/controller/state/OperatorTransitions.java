package io.orderbus.controller.state;

import io.orderbus.controller.state.Decision.PutStream;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ClientCommands.SetQuota;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Command.AcceptLoss;
import io.orderbus.protocol.message.Command.CompleteDeletion;
import io.orderbus.protocol.message.Command.ConfirmObjectDeletion;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.DeleteMirror;
import io.orderbus.protocol.message.Command.DeleteStream;
import io.orderbus.protocol.message.Command.MoveStream;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.Command.PutMirror;
import io.orderbus.protocol.message.Command.SetNodeMode;
import io.orderbus.protocol.message.Command.SetPreferredZone;
import io.orderbus.protocol.message.Command.SetRetention;
import io.orderbus.protocol.message.Command.SkipExpiredRecords;
import io.orderbus.protocol.message.Command.SnapshotChange;
import io.orderbus.protocol.message.Command.StreamOperatorCommand;
import io.orderbus.protocol.message.Command.TermCommand;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamAttribute;
import io.orderbus.protocol.metadata.StreamAttribute.AcceptedLoss;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.protocol.metadata.StreamAttribute.Deleted;
import io.orderbus.protocol.metadata.StreamAttribute.Deleting;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamAttribute.OperatorVersion;
import io.orderbus.protocol.metadata.StreamAttribute.PinnedOwner;
import io.orderbus.protocol.metadata.StreamAttribute.PreferredZone;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;

/**
 * Decides the operators' commands. Once a command has been applied, its decision is {@link
 * Decision#DONE}, so a retry is harmless.
 */
final class OperatorTransitions {
  /** Only tombstones that cannot be dropped yet reach this limit. */
  static final int MAX_DELETED_STREAMS = 32_768;

  private final ClusterMetadata metadata;
  private final BiFunction<CreateStream, Long, Decision> creationDecider;

  /** Returns the stream limit at a metadata version. */
  private final LongToIntFunction streamLimits;

  /** Returns whether the metadata has had its maximum size at or after a version. */
  private final LongPredicate isBudgetExhaustedSince;

  /** Returns the transitions for a metadata version. */
  private final LongFunction<TermTransitions> termTransitions;

  OperatorTransitions(
      ClusterMetadata metadata,
      BiFunction<CreateStream, Long, Decision> creationDecider,
      LongToIntFunction streamLimits,
      LongPredicate isBudgetExhaustedSince,
      LongFunction<TermTransitions> termTransitions) {
    this.isBudgetExhaustedSince = isBudgetExhaustedSince;
    this.termTransitions = termTransitions;
    this.streamLimits = streamLimits;
    this.metadata = metadata;
    this.creationDecider = creationDecider;
  }

  /**
   * Like {@link #decideCommand}, but answers only once the stream or node has recorded a command
   * after the base version. Until then an earlier command, or a copy of a refused one, could still
   * arrive and apply.
   */
  Decision decideCommandInOrder(OperatorCommand command, long version) {
    Decision decision =
        decideCommand(
            command instanceof SetNodeMode change
                ? new NodeTransitions(metadata).combineModes(change)
                : command,
            version);
    return decision instanceof Decision.Answer
        ? recordCommandVersion(command, version).orElse(decision)
        : decision;
  }

  /** Decides {@code command}, whose change would get {@code version}. */
  Decision decideCommand(OperatorCommand command, long version) {
    return switch (command) {
      case CreateStreamInOrder create -> createStream(create, version);
      case TermCommand change -> termTransitions.apply(version).decideCommand(change);
      case PutMirror put -> MirrorTransitions.putMirror(metadata, put, version);
      case SetQuota set -> QuotaTransitions.setQuota(metadata.getQuotas(), set, version);
      case StoreRights store ->
          RightsTransitions.mergeRights(metadata.getRights(), store.rights(), version);
      case SetNodeMode change -> new NodeTransitions(metadata).setMode(change, version);
      case StreamOperatorCommand change ->
          metadata
              .findStream(change.streamId())
              .map(stream -> changeStreamInOrder(stream, change, version))
              .orElseGet(() -> changeTombstone(change, version));
    };
  }

  /** A stream that is being deleted needs no version, since it refuses every command. */
  private Optional<Decision> recordCommandVersion(OperatorCommand command, long version) {
    return switch (command) {
      case CreateStreamInOrder _,
          SetQuota _,
          StoreRights _,
          SnapshotChange _,
          PutMirror _,
          TermCommand _ ->
          Optional.empty();
      case SetNodeMode change ->
          new NodeTransitions(metadata).recordCommandVersion(change, version);
      case StreamOperatorCommand change ->
          metadata
              .findStream(change.streamId())
              .filter(stream -> !stream.isDeleting() && !isChangedSince(stream, command))
              .map(
                  stream ->
                      new PutStream(stream.withAttribute(new OperatorVersion(version), version)));
    };
  }

  static Result createStreamLimitFailure(String streamName, int streamLimit) {
    return new Result.Failure(
        ErrorCode.LIMIT_EXCEEDED,
        "cannot create stream \"%s\": the cluster has its limit of %d streams%s"
            .formatted(
                streamName,
                streamLimit,
                streamLimit < Limits.MAX_STREAMS ? " until its upgrade is finalized" : ""));
  }

  /** Each reason for a refusal outlasts a deletion, so that no delayed copy applies. */
  private Decision createStream(CreateStreamInOrder command, long version) {
    String name = command.creation().name();
    Decision decision = creationDecider.apply(command.creation(), version);
    if (decision instanceof Decision.Answer(Result.StreamCreated _)) {
      return decision;
    }
    if (command.baseVersion() < metadata.getDroppedTombstones().maxTombstoneVersion()) {
      return Decision.createFailure(
          ErrorCode.UNAVAILABLE,
          "over %d streams were deleted during this command, and one of them may be stream \"%s\""
              .formatted(TombstoneTransitions.RETAINED_COUNT, name));
    }
    if (decision instanceof Decision.Answer) {
      return decision;
    }
    if (mayHaveBeenStandbySince(command.baseVersion())) {
      return Decision.createRefusal(
          "the cluster's role has changed during this command, so stream \"%s\" was not created"
              .formatted(name));
    }
    if (isBudgetExhaustedSince.test(command.baseVersion())) {
      return MetadataBudget.createRefusal(name);
    }
    List<String> deletedNames =
        metadata.getTombstones().listNamesDeletedSince(command.baseVersion());
    if (deletedNames.contains(name)) {
      return Decision.createFailure(
          ErrorCode.STREAM_EXISTS,
          "stream \"%s\" existed during this command, and was deleted meanwhile".formatted(name));
    }
    int streamLimit = streamLimits.applyAsInt(command.baseVersion());
    return metadata.getStreams().size() + deletedNames.size() >= streamLimit
        ? new Decision.Answer(createStreamLimitFailure(name, streamLimit))
        : decision;
  }

  /** A creation without a base version is exempt, since every term follows version 0. */
  private boolean mayHaveBeenStandbySince(long baseVersion) {
    return metadata.getFeatureLevel() >= StreamAttribute.Mirror.COMPARISON_FEATURE_LEVEL
        && metadata.getTerm().number() > 0
        && baseVersion > 0
        && baseVersion < metadata.getTerm().version();
  }

  private Decision changeStreamInOrder(
      StreamMetadata stream, StreamOperatorCommand command, long version) {
    if (stream.isDeleting()) {
      return changeDeletingStream(stream, command, version);
    }
    Decision decision = changeStream(stream, command, version);
    if (decision instanceof PutStream(StreamMetadata changed)
        && (command instanceof SetRetention || command instanceof Command.RecordSnapshotUpload)
        && isBudgetExhaustedSince.test(command.baseVersion())
        && MetadataBudget.isLarger(changed, stream)) {
      return MetadataBudget.createRefusal(stream.name());
    }
    // Snapshot changes have an order of their own, and must not conflict with an operator's
    // command.
    if (command instanceof SnapshotChange
        || !(decision instanceof PutStream(StreamMetadata changed))) {
      return decision;
    }
    return isChangedSince(stream, command)
        ? Decision.createRefusal(
            "another command has changed stream \"%s\" meanwhile".formatted(stream.name()))
        : new PutStream(changed.withAttribute(new OperatorVersion(version), version));
  }

  private Decision changeStream(
      StreamMetadata stream, StreamOperatorCommand command, long version) {
    return switch (command) {
      case MoveStream move -> moveStream(stream, move, version);
      case SetPreferredZone prefer -> setPreferredZone(stream, prefer.zone(), version);
      // An earlier copy of the change can have taken effect while the cluster was the primary.
      case SnapshotChange change
          when stream.isMirror()
              && Decision.DONE.equals(SnapshotTransitions.decideChange(stream, change, version)) ->
          Decision.DONE;
      case DeleteStream delete when MirrorTransitions.isOrphaned(stream) ->
          startDeletion(stream, delete.deleteObjects(), version);
      case DeleteStream _, SetRetention _, SnapshotChange _ when stream.isMirror() ->
          new Decision.Answer(Result.Failure.createStandbyRefusal());
      case DeleteStream delete -> startDeletion(stream, delete.deleteObjects(), version);
      case DeleteMirror _ ->
          metadata.getTerm().role() == ClusterRole.STANDBY
              ? startDeletion(stream, /* deleteObjects= */ true, version)
              : Decision.createRefusal("this cluster is not a standby");
      case SkipExpiredRecords _ -> MirrorTransitions.skipExpiredRecords(stream, version);
      // The logs of release 0.1.0 have this command without the first step.
      case CompleteDeletion complete -> completeDeletion(stream, complete, version);
      case AcceptLoss accept -> acceptLoss(stream, accept, version);
      case SnapshotChange change -> SnapshotTransitions.decideChange(stream, change, version);
      case SetRetention set -> RetentionTransitions.setRetention(stream, set, version);
      case ConfirmObjectDeletion _ ->
          Decision.createRefusal("stream \"%s\" is not deleted".formatted(stream.name()));
    };
  }

  private Decision changeDeletingStream(
      StreamMetadata stream, StreamOperatorCommand command, long version) {
    if (command instanceof CompleteDeletion complete) {
      return completeDeletion(stream, complete, version);
    }
    return Decision.createFailure(
        command instanceof DeleteStream ? ErrorCode.UNAVAILABLE : ErrorCode.PRECONDITION_FAILED,
        "stream \"%s\" is %s".formatted(stream.name(), stream.describePendingDeletion()));
  }

  private Decision changeTombstone(StreamOperatorCommand command, long version) {
    StreamMetadata tombstone = metadata.findDeletedStream(command.streamId()).orElse(null);
    if (tombstone == null
        || !(command instanceof DeleteStream
            || command instanceof CompleteDeletion
            || command instanceof ConfirmObjectDeletion)) {
      return Decision.createFailure(
          ErrorCode.STREAM_NOT_FOUND, "streamId=%d does not exist".formatted(command.streamId()));
    }
    return tombstone.isObjectDeletionPending() && command instanceof ConfirmObjectDeletion
        ? new PutStream(
            tombstone.withAttribute(new Deleted(/* objectDeletionPending= */ false), version))
        : Decision.DONE;
  }

  private Decision moveStream(StreamMetadata stream, MoveStream command, long version) {
    String brokerId = command.brokerId();
    String pinnedId = stream.findAttribute(PinnedOwner.class).map(PinnedOwner::brokerId).orElse("");
    // A new command for the same broker renews the pin, which skips the broker's hold-down.
    if (pinnedId.equals(brokerId) && (brokerId.isEmpty() || isChangedSince(stream, command))) {
      return Decision.DONE;
    }
    if (brokerId.isEmpty()) {
      return new PutStream(stream.withoutAttribute(PinnedOwner.class, version));
    }
    NodeMetadata broker =
        metadata.findNode(brokerId).filter(node -> node.info().role() == Role.BROKER).orElse(null);
    if (broker == null) {
      return Decision.createFailure(
          ErrorCode.NODE_NOT_FOUND, "the cluster has no broker \"%s\"".formatted(brokerId));
    }
    if (broker.status() != NodeStatus.UP) {
      return Decision.createRefusal(
          "broker %s is %s, and can own no stream".formatted(brokerId, broker.status()));
    }
    return new PutStream(stream.withAttribute(new PinnedOwner(brokerId, stream.epoch()), version));
  }

  private Decision setPreferredZone(StreamMetadata stream, String zone, long version) {
    if (zone.equals(stream.getPreferredZone())) {
      return Decision.DONE;
    }
    if (zone.isEmpty()) {
      return new PutStream(stream.withoutAttribute(PreferredZone.class, version));
    }
    return Placement.getZones(metadata, Role.BROKER).contains(zone)
        ? new PutStream(stream.withAttribute(new PreferredZone(zone), version))
        : Decision.createFailure(
            ErrorCode.NODE_NOT_FOUND, "the cluster has no broker in zone \"%s\"".formatted(zone));
  }

  /** Without an owner the chain is final, so a fence of its open segment prevents every commit. */
  private Decision startDeletion(StreamMetadata stream, boolean deleteObjects, long version) {
    if (metadata.getDeletedStreams().size() + metadata.getDeletingStreamCount()
        >= MAX_DELETED_STREAMS) {
      return refuseDeletion(stream);
    }
    return new PutStream(
        stream.withNextEpoch("", 0, version).withAttribute(new Deleting(deleteObjects), version));
  }

  private Decision refuseDeletion(StreamMetadata stream) {
    return Decision.createFailure(
        ErrorCode.LIMIT_EXCEEDED,
        "cannot delete stream \"%s\": the cluster has its limit of %d deleted streams %s"
            .formatted(
                stream.name(),
                MAX_DELETED_STREAMS,
                metadata.getFeatureLevel() < 4
                    ? "until its upgrade is finalized"
                    : "until the brokers have deleted their objects"));
  }

  /** With the empty chain, the next epoch makes every segment obsolete. */
  private Decision completeDeletion(StreamMetadata stream, CompleteDeletion command, long version) {
    if (metadata.getDeletedStreams().size() >= MAX_DELETED_STREAMS) {
      return refuseDeletion(stream);
    }
    List<StreamAttribute> attributes =
        new ArrayList<>(
            List.of(new Deleted(command.deleteObjects()), new OperatorVersion(version)));
    stream.findAttribute(RecordedBucket.class).ifPresent(attributes::add);
    stream.findAttribute(BucketGeneration.class).ifPresent(attributes::add);

    return new PutStream(
        new StreamMetadata(
            stream.streamId(),
            stream.name(),
            stream.epoch() + 1,
            "",
            0,
            List.of(),
            0,
            0,
            List.copyOf(attributes),
            version));
  }

  private Decision acceptLoss(StreamMetadata stream, AcceptLoss command, long version) {
    boolean accepted =
        stream
            .findAttribute(AcceptedLoss.class)
            .filter(loss -> loss.segmentId() == command.openSegmentId())
            .isPresent();
    if (accepted) {
      return Decision.DONE;
    }
    if (stream.getOpenSegmentId() != command.openSegmentId() || !mayNeedLoss(stream)) {
      return Decision.createRefusal(
          "stream \"%s\" is not blocked, so it needs no loss".formatted(stream.name()));
    }
    return new PutStream(startLoss(SnapshotTransitions.abortUploads(stream, version), version));
  }

  /** Makes the next owner end the stream's generation with the entries that survive. */
  static StreamMetadata startLoss(StreamMetadata stream, long version) {
    return RetentionTransitions.dropMarksAboveWatermark(stream, version)
        .withNextEpoch("", 0, version)
        .withAttribute(new AcceptedLoss(stream.getOpenSegmentId()), version);
  }

  /** Returns whether the stream needs a takeover, or has entries that no target has. */
  private boolean mayNeedLoss(StreamMetadata stream) {
    return (!metadata.isServed(stream) && !stream.chain().isEmpty())
        || stream.findAttribute(Gap.class).isPresent()
        || metadata.hasLostSegment(stream);
  }

  private static boolean isChangedSince(StreamMetadata stream, OperatorCommand command) {
    return stream
        .findAttribute(OperatorVersion.class)
        .filter(last -> last.version() > command.baseVersion())
        .isPresent();
  }
}
