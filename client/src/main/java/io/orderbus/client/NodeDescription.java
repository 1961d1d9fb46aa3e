package io.orderbus.client;

/**
 * A server process that has registered with the controllers.
 *
 * @param address {@code HOST:PORT}
 */
public record NodeDescription(
    String nodeId, Role role, String zone, String address, Status status) {
  /** The kind of process. */
  public enum Role {
    BROKER,
    STORAGE,
    CONTROLLER
  }

  /** The controllers' judgement of a node. */
  public enum Status {
    UP,
    /** Running, while its work moves to other nodes. */
    DRAINING,
    DOWN
  }
}
