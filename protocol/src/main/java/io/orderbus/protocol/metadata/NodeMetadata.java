package io.orderbus.protocol.metadata;

/**
 * A broker or storage target that has registered with the controllers.
 *
 * @param modeVersion the metadata version of the last change of {@code mode} or operator's command,
 *     or 0
 * @param version the metadata version of its last change
 */
public record NodeMetadata(
    NodeInfo info, NodeStatus status, NodeMode mode, long modeVersion, long version) {

  /** Creates a node that no operator's command has changed. */
  public NodeMetadata(NodeInfo info, NodeStatus status, long version) {
    this(info, status, NodeMode.ACTIVE, 0, version);
  }
}
