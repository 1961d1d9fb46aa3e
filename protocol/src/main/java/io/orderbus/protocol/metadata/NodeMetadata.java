package io.orderbus.protocol.metadata;

/**
 * A broker or storage target that has registered with the controllers.
 *
 * @param version the metadata version of its last change
 */
public record NodeMetadata(NodeInfo info, NodeStatus status, long version) {}
