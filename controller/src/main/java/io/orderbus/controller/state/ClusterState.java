package io.orderbus.controller.state;

import io.orderbus.controller.state.Change.AddStream;
import io.orderbus.controller.state.Change.ApplyCommandInOrder;
import io.orderbus.controller.state.Change.AssignOwner;
import io.orderbus.controller.state.Change.UpdateNode;
import io.orderbus.controller.state.Change.UpdateStream;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command.AcceptLoss;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.Command.PutMirror;
import io.orderbus.protocol.message.Command.TermCommand;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.StreamCreated;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The committed state of the cluster. Each effective change increments the metadata version. */
public final class ClusterState {

  private final ClusterMetadata metadata = new ClusterMetadata();
  private final StreamCreations creations = new StreamCreations();
  private final VersionHistory history = new VersionHistory();
  private final DiskHistory diskHistory = new DiskHistory();
  private final CommandHistory commandHistory = new CommandHistory();
  private final WatermarkHistory watermarkHistory = new WatermarkHistory();
  private final MetadataBudget budget = new MetadataBudget();
  private final NodeTransitions nodeTransitions = new NodeTransitions(metadata);
  private final OperatorTransitions operatorTransitions =
      new OperatorTransitions(
          metadata,
          this::decideCreation,
          this::getStreamLimit,
          this::isBudgetExhaustedSince,
          this::createTermTransitions);

  private long incarnation = Incarnation.UNKNOWN;
  private long lastCommandVersion;
  private long lastAssignmentVersion;

  /** Returns {@link Incarnation#UNKNOWN} until a change has been applied. */
  public long getIncarnation() {
    return incarnation;
  }

  /** Returns a live view, which the caller must not modify. */
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /**
   * Returns whether {@link #applyChange} would modify the metadata now, within the {@link
   * MetadataBudget}.
   */
  public boolean isEffective(Change change) {
    return budget.admitsChange(change) && computeUpdate(change).isPresent();
  }

  /** Returns whether {@link #applyChange} would modify a stream now. */
  public boolean changesStream(Change change) {
    return computeUpdate(change).filter(update -> !update.streams().isEmpty()).isPresent();
  }

  public MetadataBudget getBudget() {
    return budget;
  }

  public VersionHistory getHistory() {
    return history;
  }

  public WatermarkHistory getWatermarkHistory() {
    return watermarkHistory;
  }

  public DiskHistory getDiskHistory() {
    return diskHistory;
  }

  /** Returns a version that includes every operator's command, and if possible nothing later. */
  public long getLastCommandVersion() {
    return lastCommandVersion;
  }

  /**
   * Returns the version at which this process has last applied the assignment of an owner, or 0.
   */
  public long getLastAssignmentVersion() {
    return lastAssignmentVersion;
  }

  /** Returns whether the metadata has or had {@code version}. */
  public boolean hasVersion(long version) {
    return version <= metadata.getVersion() && !history.isSkipped(version);
  }

  /** Applies a committed change if its condition holds. */
  public void applyChange(Change change) {
    if (incarnation == Incarnation.UNKNOWN) {
      incarnation = change.getInitialIncarnation();
      if (change instanceof Change.Initialize initialize) {
        metadata.raiseFeatureLevel(initialize.featureLevel());
      }
    }
    computeUpdate(change).ifPresent(update -> applyUpdate(change, separateHistory(change, update)));
  }

  private void applyUpdate(Change change, MetadataUpdate update) {
    update.nodes().forEach(this::recordNodeChange);
    watermarkHistory.recordChange(change, update, metadata);
    if (budget.isExhausted() && metadata.getFeatureLevel() >= 4) {
      commandHistory.setExhaustedVersion(metadata.getVersion());
    }
    int previousLevel = metadata.getFeatureLevel();
    metadata.apply(update);
    update.streams().forEach(stream -> budget.putStream(stream, change));
    recordSkip(change, update);
    switch (change) {
      case ApplyCommandInOrder(OperatorCommand command) -> {
        lastCommandVersion = update.version();
        recordCreation(command);
        recordCommand(command);
        dropTombstones();
      }
      case Change.ApplyCommand(OperatorCommand command) -> recordCommand(command);
      case AssignOwner _ -> lastAssignmentVersion = update.version();
      case AddStream add -> creations.addCreation(add.command().nonce());
      case Change.RaiseFeatureLevel _, Change.AcceptMetadataLoss _
          when previousLevel < 4 && metadata.getFeatureLevel() >= 4 -> {
        commandHistory.setLevel4Version(update.version());
        dropTombstones();
      }
      default -> {}
    }
  }

  private void recordCreation(OperatorCommand command) {
    switch (command) {
      case CreateStreamInOrder create -> creations.addCreation(create.creation().nonce());
      case PutMirror put -> creations.raiseLastStreamId(put.streamId());
      case TermCommand _ -> creations.raiseLastStreamId(metadata.getTerm().lastStreamId());
      default -> {}
    }
  }

  private void dropTombstones() {
    TombstoneTransitions.dropTombstones(metadata)
        .ifPresent(
            update -> {
              metadata.apply(update);
              creations.removeCreations(update.droppedTombstones());
              budget.removeStreams(update.droppedTombstones());
            });
  }

  /**
   * Returns the result of {@code command} in this state, or nothing if it would change it. If this
   * state has the base version, a refusal means that no copy of the command ever takes effect.
   */
  public Optional<Result> findResult(OperatorCommand command) {
    return switch (decideCommandInOrder(command, metadata.getVersion() + 1)) {
      case Decision.Answer(Failure refusal) ->
          Optional.of(commandHistory.confirmRefusal(command, refusal));
      case Decision.Answer(Result result) -> Optional.of(result);
      default -> Optional.empty();
    };
  }

  /**
   * Returns the result of {@code command} in this state, or nothing if it would change it. Only a
   * success is final in a stale state, since a deletion frees a name.
   */
  public Optional<Result> findResult(CreateStream command) {
    Optional<StreamMetadata> existing = metadata.findStream(command.name());
    Optional<Result> created =
        Stream.concat(
                existing.stream().map(StreamMetadata::streamId),
                metadata.getTombstones().getStreamIds(command.name()).stream())
            .filter(streamId -> creations.getNonce(streamId) == command.nonce())
            .findFirst()
            .map(StreamCreated::new);
    if (created.isPresent()) {
      return created;
    }
    if (!metadata.getTerm().isPrimary()) {
      return Optional.of(Failure.createStandbyRefusal());
    }
    if (existing.isPresent()) {
      return Optional.of(
          new Failure(
              ErrorCode.STREAM_EXISTS, "stream \"%s\" already exists".formatted(command.name())));
    }
    int streamLimit = getStreamLimit(metadata.getVersion());
    if (metadata.getStreams().size() >= streamLimit) {
      return Optional.of(OperatorTransitions.createStreamLimitFailure(command.name(), streamLimit));
    }
    return Optional.empty();
  }

  public StateSnapshot createSnapshot() {
    boolean isLevel3 = metadata.getFeatureLevel() < 4;
    return new StateSnapshot(
        incarnation,
        metadata.createUpdate(0),
        isLevel3 ? creations.listAllNonces() : List.of(),
        isLevel3 ? StreamCreations.Snapshot.NONE : creations.createSnapshot(),
        history.listSkips(),
        diskHistory.listDisks(),
        commandHistory.createSnapshot());
  }

  /** Advances to {@code snapshot}, which is not older than this state. */
  public void installSnapshot(StateSnapshot snapshot) {
    incarnation = snapshot.incarnation();
    metadata.apply(snapshot.metadata());
    // A snapshot at version 0 is not applied.
    metadata.raiseFeatureLevel(snapshot.metadata().featureLevel());
    lastCommandVersion = metadata.getVersion();
    watermarkHistory.recordSnapshot(metadata.getVersion());
    budget.setStreams(snapshot.metadata().streams());
    creations.installSnapshot(snapshot);
    snapshot.skips().forEach(history::addSkip);
    diskHistory.setDisks(snapshot.replacedDisks());
    commandHistory.installSnapshot(snapshot.commands());
  }

  /** Returns whether the feature level was at least 4 at {@code version}. */
  public boolean hadLevel4(long version) {
    return metadata.getFeatureLevel() >= 4 && version >= commandHistory.getLevel4Version();
  }

  /** Returns the limit at {@code version}, so that a refused creation stays refused. */
  private int getStreamLimit(long version) {
    return hadLevel4(version) ? Limits.MAX_STREAMS : Limits.MAX_STREAMS_AT_LEVEL_3;
  }

  private TermTransitions createTermTransitions(long version) {
    return new TermTransitions(metadata, incarnation, creations.getLastStreamId(), version);
  }

  /** A standby's own loss starts a generation that its primary does not have. */
  private MetadataUpdate separateHistory(Change change, MetadataUpdate update) {
    ClusterTerm term = update.term().version() > 0 ? update.term() : metadata.getTerm();
    if (term.isPrimary()) {
      return update;
    }
    boolean isLoss =
        change instanceof Change.AcceptMetadataLoss
            || (change instanceof ApplyCommandInOrder(AcceptLoss _)
                && update.streams().getFirst().isLossAccepted());
    return isLoss
        ? update.withTerm(TermTransitions.startHistory(term, incarnation, update.version()))
        : update;
  }

  /** Precedes the update of the metadata to {@code node}. */
  private void recordNodeChange(NodeMetadata node) {
    String nodeId = node.info().nodeId();
    Optional<NodeMetadata> previous = metadata.findNode(nodeId);
    if (previous.isPresent()) {
      diskHistory.recordChange(previous.get(), node);
    } else if (metadata.findRemovedNode(nodeId).isEmpty()) {
      commandHistory.addRegistration(new CommandHistory.Registration(nodeId, node.version()));
    }
  }

  /** Follows the update of {@code command}, which a refusal also has. */
  private void recordCommand(OperatorCommand command) {
    if (CommandHistory.isTracked(command)
        && findResult(command).filter(Result.Done.class::isInstance).isPresent()) {
      commandHistory.addAppliedCommand(command);
    }
  }

  private Decision decideCommandInOrder(OperatorCommand command, long version) {
    return commandHistory
        .findAnswer(command)
        .orElseGet(() -> operatorTransitions.decideCommandInOrder(command, version));
  }

  /**
   * Returns whether the {@link MetadataBudget} has been exhausted at or after {@code baseVersion},
   * so that a refused command stays refused.
   */
  private boolean isBudgetExhaustedSince(long baseVersion) {
    long exhaustedVersion = commandHistory.getExhaustedVersion();
    return metadata.getFeatureLevel() >= 4
        && (budget.isExhausted() || (exhaustedVersion > 0 && baseVersion <= exhaustedVersion));
  }

  private void recordSkip(Change change, MetadataUpdate update) {
    boolean isLoss = change instanceof Change.AcceptMetadataLoss;
    if (isLoss || update.version() > update.baseVersion() + 1) {
      history.addSkip(new VersionHistory.Skip(update.baseVersion(), update.version(), isLoss));
    }
    if (isLoss) {
      commandHistory.raiseForgottenVersion(update.version());
      creations.raiseLastStreamId(update.streams().getLast().streamId());
    }
  }

  private Optional<MetadataUpdate> computeUpdate(Change change) {
    long version = metadata.getVersion() + 1;
    return switch (change) {
      case Change.Initialize _ -> Optional.empty();
      case Change.RaiseFeatureLevel(int level) ->
          level > metadata.getFeatureLevel()
              ? Optional.of(new MetadataUpdate(version - 1, version, List.of(), List.of(), level))
              : Optional.empty();
      case Change.SkipVersions(long count) ->
          Optional.of(new MetadataUpdate(version - 1, version - 1 + count, List.of(), List.of()));
      case Change.AcceptMetadataLoss loss ->
          Optional.of(
              MetadataLossTransitions.acceptLoss(metadata, creations.getLastStreamId(), loss));
      case UpdateNode update -> nodeTransitions.updateNode(update, version).map(this::toUpdate);
      case Change.ApplyCommand(OperatorCommand command) ->
          toUpdate(operatorTransitions.decideCommand(command, version));
      case ApplyCommandInOrder(OperatorCommand command) ->
          toUpdate(decideCommandInOrder(command, version));
      case AddStream(CreateStream command) -> toUpdate(decideCreation(command, version));
      case AssignOwner assign ->
          metadata
              .findStream(assign.streamId())
              .flatMap(stream -> StreamTransitions.assignOwner(stream, assign, version))
              .map(this::toUpdate);
      case UpdateStream(ProposeChange proposal) ->
          metadata
              .findStream(proposal.streamId())
              .flatMap(
                  stream -> StreamTransitions.applyProposal(metadata, stream, proposal, version))
              .or(() -> StreamTransitions.applyToTombstone(metadata, proposal, version))
              .map(this::toUpdate);
    };
  }

  private Decision decideCreation(CreateStream command, long version) {
    Optional<Result> result = findResult(command);
    if (result.isPresent()) {
      return new Decision.Answer(result.get());
    }
    int streamId = creations.getLastStreamId() + 1;
    long creationVersion = MetadataLossTransitions.getCreationVersion(streamId, version);
    return new Decision.PutStream(
        new StreamMetadata(streamId, command.name(), 0, "", 0, List.of(), 0, 0, creationVersion));
  }

  private Optional<MetadataUpdate> toUpdate(Decision decision) {
    return switch (decision) {
      case Decision.Answer _ -> Optional.empty();
      case Decision.PutStream(StreamMetadata stream) -> Optional.of(toUpdate(stream));
      case Decision.PutNode(NodeMetadata node) -> Optional.of(toUpdate(node));
      case Decision.PutQuota(ClientQuota quota) -> Optional.of(toUpdate(quota));
      case Decision.PutRights(RightsTable rights) ->
          Optional.of(
              new MetadataUpdate(metadata.getVersion(), rights.version(), List.of(), List.of())
                  .withRights(rights));
      case Decision.PutTerm(ClusterTerm term, List<StreamMetadata> streams) ->
          Optional.of(
              new MetadataUpdate(metadata.getVersion(), term.version(), List.of(), streams)
                  .withTerm(term));
    };
  }

  private MetadataUpdate toUpdate(StreamMetadata stream) {
    return new MetadataUpdate(metadata.getVersion(), stream.version(), List.of(), List.of(stream));
  }

  private MetadataUpdate toUpdate(ClientQuota quota) {
    return new MetadataUpdate(metadata.getVersion(), quota.version(), List.of(), List.of())
        .withQuotas(List.of(quota));
  }

  private MetadataUpdate toUpdate(NodeMetadata node) {
    return new MetadataUpdate(
        metadata.getVersion(),
        node.version(),
        GroupTransitions.assignRanks(metadata, node),
        List.of());
  }
}
