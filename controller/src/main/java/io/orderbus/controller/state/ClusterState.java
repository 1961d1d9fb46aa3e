package io.orderbus.controller.state;

import io.orderbus.controller.state.Change.AddStream;
import io.orderbus.controller.state.Change.AssignOwner;
import io.orderbus.controller.state.Change.UpdateNode;
import io.orderbus.controller.state.Change.UpdateStream;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.StreamCreated;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The committed state of the cluster. Each effective change increments the metadata version. */
public final class ClusterState {
  /** Keeps the whole metadata, and so a snapshot, well within one wire frame. */
  public static final int MAX_STREAMS = 4096;

  private final ClusterMetadata metadata = new ClusterMetadata();
  private final List<Long> creationNonces = new ArrayList<>();

  /** Returns a live view, which the caller must not modify. */
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns whether {@link #applyChange} would modify the state now. */
  public boolean isEffective(Change change) {
    return computeUpdate(change).isPresent();
  }

  /** Applies a committed change if its condition holds. */
  public void applyChange(Change change) {
    computeUpdate(change)
        .ifPresent(
            update -> {
              metadata.apply(update);
              if (change instanceof AddStream add) {
                creationNonces.add(add.command().nonce());
              }
            });
  }

  /**
   * Returns the result of {@code command}, or nothing if it is not decided yet. Streams are never
   * removed, so a result is final even if this state is stale.
   */
  public Optional<Result> findResult(CreateStream command) {
    Optional<StreamMetadata> existing = metadata.findStream(command.name());
    if (existing.isPresent()) {
      int streamId = existing.get().streamId();
      return Optional.of(
          creationNonces.get(streamId - 1) == command.nonce()
              ? new StreamCreated(streamId)
              : new Failure(
                  ErrorCode.STREAM_EXISTS,
                  "stream \"%s\" already exists".formatted(command.name())));
    }
    if (creationNonces.size() >= MAX_STREAMS) {
      return Optional.of(
          new Failure(
              ErrorCode.LIMIT_EXCEEDED,
              "cannot create stream \"%s\": the cluster has its limit of %d streams"
                  .formatted(command.name(), MAX_STREAMS)));
    }
    return Optional.empty();
  }

  public StateSnapshot createSnapshot() {
    return new StateSnapshot(metadata.createUpdate(0), List.copyOf(creationNonces));
  }

  /** Advances to {@code snapshot}, which is not older than this state. */
  public void installSnapshot(StateSnapshot snapshot) {
    metadata.apply(snapshot.metadata());
    creationNonces.clear();
    creationNonces.addAll(snapshot.creationNonces());
  }

  private Optional<MetadataUpdate> computeUpdate(Change change) {
    long version = metadata.getVersion() + 1;
    return switch (change) {
      case UpdateNode update -> updateNode(update, version);
      case AddStream(CreateStream command) -> addStream(command, version);
      case AssignOwner assign ->
          metadata
              .findStream(assign.streamId())
              .flatMap(stream -> StreamTransitions.assignOwner(stream, assign, version))
              .map(ClusterState::toUpdate);
      case UpdateStream(ProposeChange proposal) ->
          metadata
              .findStream(proposal.streamId())
              .flatMap(stream -> StreamTransitions.applyProposal(stream, proposal, version))
              .map(ClusterState::toUpdate);
    };
  }

  private Optional<MetadataUpdate> updateNode(UpdateNode change, long version) {
    boolean unchanged =
        metadata
            .findNode(change.node().nodeId())
            .filter(node -> node.info().equals(change.node()) && node.status() == change.status())
            .isPresent();
    if (unchanged) {
      return Optional.empty();
    }
    NodeMetadata node = new NodeMetadata(change.node(), change.status(), version);
    return Optional.of(new MetadataUpdate(version - 1, version, List.of(node), List.of()));
  }

  private Optional<MetadataUpdate> addStream(CreateStream command, long version) {
    if (findResult(command).isPresent()) {
      return Optional.empty();
    }
    int streamId = creationNonces.size() + 1;
    return Optional.of(
        toUpdate(new StreamMetadata(streamId, command.name(), 0, "", 0, List.of(), 0, 0, version)));
  }

  private static MetadataUpdate toUpdate(StreamMetadata stream) {
    return new MetadataUpdate(stream.version() - 1, stream.version(), List.of(), List.of(stream));
  }
}
