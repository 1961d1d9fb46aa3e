package io.orderbus.controller.state;

import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeStatus;

/** One operation of the state machine. A Raft entry is a list of these. */
public sealed interface Change {
  /** Returns the incarnation of a cluster whose first change this is. */
  default long getInitialIncarnation() {
    return this instanceof Initialize initialize ? initialize.incarnation() : Incarnation.UNKNOWN;
  }

  /** Sets the cluster's incarnation and feature level, if this is its first change. */
  @TypeId(5)
  record Initialize(long incarnation, @Since(value = 4, fallback = "3") int featureLevel)
      implements Change {
    /** Starts a cluster at this release's feature level. */
    public Initialize(long incarnation) {
      this(incarnation, SchemaVersions.CURRENT);
    }
  }

  /** Raises the metadata version by {@code count}. See {@link VersionHistory}. */
  @TypeId(20)
  record SkipVersions(long count) implements Change {}

  /**
   * Gives up the changes that the nodes have seen and this log lacks, and continues at {@code
   * version}.
   *
   * @param recordedTerm the last term that the targets have stored, or NONE
   */
  @TypeId(21)
  record AcceptMetadataLoss(
      long version, @Since(value = 6, fallback = "NONE") ClusterTerm recordedTerm)
      implements Change {
    public AcceptMetadataLoss(long version) {
      this(version, ClusterTerm.NONE);
    }
  }

  /** Raises the feature level, if it is lower. */
  @Since(4)
  @TypeId(240)
  record RaiseFeatureLevel(int featureLevel) implements Change {}

  /** Registers a run of a node in place of any other run, or changes its status. */
  @TypeId(1)
  record UpdateNode(NodeInfo node, NodeStatus status) implements Change {}

  /**
   * Adds a stream without an owner, unless its name is taken or the stream limit is reached. Only
   * logs of earlier releases hold it.
   */
  @TypeId(2)
  record AddStream(CreateStream command) implements Change {}

  /** Grants {@code epoch} to one run of a broker, if it is the stream's next epoch. */
  @TypeId(3)
  record AssignOwner(int streamId, int epoch, String ownerId, long ownerBootId) implements Change {}

  /** Applies an owner's proposal, if its conditions hold. */
  @TypeId(4)
  record UpdateStream(ProposeChange proposal) implements Change {}

  /**
   * Applies an operator's command, if the state permits it. Only logs of earlier releases hold it,
   * and their replay must give each change its original metadata version.
   */
  @TypeId(10)
  record ApplyCommand(OperatorCommand command) implements Change {}

  /**
   * Applies an operator's command, if the state permits it. Even if it is refused or changes no
   * setting, no command with the same or an earlier base version applies to its stream or node
   * afterwards.
   */
  @TypeId(11)
  record ApplyCommandInOrder(OperatorCommand command) implements Change {}
}
