package io.orderbus.protocol.metadata;

import io.orderbus.protocol.codec.Since;

/**
 * A broker or storage target that has registered with the controllers.
 *
 * @param modeVersion the metadata version of the last change of {@code mode} or operator's command,
 *     or 0
 * @param rank orders the nodes of one role and zone into groups. Nodes of equal rank are ordered by
 *     id. It is 0 until such a node joins or leaves a cluster that has a segment.
 * @param version the metadata version of its last change
 */
public record NodeMetadata(
    NodeInfo info,
    NodeStatus status,
    NodeMode mode,
    long modeVersion,
    @Since(4) int rank,
    long version) {

  /** Creates a node without a rank. */
  public NodeMetadata(
      NodeInfo info, NodeStatus status, NodeMode mode, long modeVersion, long version) {
    this(info, status, mode, modeVersion, /* rank= */ 0, version);
  }

  /** Creates a node that no operator's command has changed. */
  public NodeMetadata(NodeInfo info, NodeStatus status, long version) {
    this(info, status, NodeMode.ACTIVE, 0, version);
  }

  public NodeMetadata withRank(int newRank, long newVersion) {
    return new NodeMetadata(info, status, mode, modeVersion, newRank, newVersion);
  }
}
