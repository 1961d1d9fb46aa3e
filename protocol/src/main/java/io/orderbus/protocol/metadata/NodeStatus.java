package io.orderbus.protocol.metadata;

/** The controllers' judgement of a node. */
public enum NodeStatus {
  UP,
  /** Running, and asked to stop: it gets no new work, and its work moves to other nodes. */
  DRAINING,
  DOWN
}
