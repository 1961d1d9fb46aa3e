package io.orderbus.client;

import java.util.List;
import java.util.Optional;

/**
 * Whether a cluster is healthy, and if not, what it waits for and what to do.
 *
 * @param problems most urgent first. A healthy cluster can have some, such as a drain in progress.
 * @param nodes the controllers, targets and brokers, ordered by zone within each role
 * @param featureLevel the newest schema version that the servers may store. Only {@link
 *     Admin#finalizeUpgrade} raises it. It is 0 while the metadata is unknown.
 */
public record ClusterStatus(
    Verdict verdict, List<Problem> problems, List<Node> nodes, int streamCount, int featureLevel) {

  /** How well a cluster works, from best to worst. */
  public enum Verdict {
    HEALTHY,
    /** Every stream commits, but another failure may stop some. */
    DEGRADED,
    /** Some stream cannot commit, or the controllers cannot. */
    UNAVAILABLE
  }

  /**
   * One finding.
   *
   * @param kind a stable identifier, such as {@code node_down}
   * @param verdict the best verdict of a cluster that has this problem
   * @param subjects the ids of the nodes, or the names of the streams, that it concerns
   * @param description what is wrong, and what the cluster waits for
   * @param action what an operator should do
   */
  public record Problem(
      String kind, Verdict verdict, List<String> subjects, String description, String action) {}

  /**
   * One server.
   *
   * @param zone empty for a controller
   * @param streamCount the streams that a broker owns, or whose chain names a target
   * @param release the version of its software; empty if it is not connected
   * @param wireVersions the range that it supports, such as {@code 3-4}; empty if it is not
   *     connected
   */
  public record Node(
      String nodeId,
      NodeDescription.Role role,
      String zone,
      String address,
      State state,
      int streamCount,
      String release,
      String wireVersions) {}

  /** The state of a server. */
  public enum State {
    UP,
    /** Its work moves to other nodes, after a signal or an operator's command. */
    DRAINING,
    /** Running without work, until an operator ends the drain. */
    DRAINED,
    DOWN,
    /** A target that an operator has declared lost. */
    LOST,
    /** A broker or target while the controllers have no leader, or cannot commit its state. */
    UNKNOWN,
    /** A controller that waits for the log status of the others. */
    JOINING,
    /** A controller that knows no leader. */
    ELECTING,
    FOLLOWER,
    LEADER
  }

  public Optional<Node> findNode(String nodeId) {
    return nodes.stream().filter(node -> node.nodeId().equals(nodeId)).findFirst();
  }
}
