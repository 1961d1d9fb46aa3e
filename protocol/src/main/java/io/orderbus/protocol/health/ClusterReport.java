package io.orderbus.protocol.health;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import java.util.List;
import java.util.Optional;

/**
 * One node's view of the cluster, which needs no quorum.
 *
 * @param controllers all three, ordered by id
 * @param metadata committed, and stale unless a controller is the leader
 * @param conditions of the nodes that are connected to the reporting controller
 */
public record ClusterReport(
    List<ControllerReport> controllers, MetadataUpdate metadata, List<NodeCondition> conditions) {

  public boolean hasLeader() {
    return controllers.stream()
        .anyMatch(controller -> controller.state() == ControllerReport.State.LEADER);
  }

  /**
   * Returns whether the leader reports that it commits nothing. The metadata then misses the
   * failures of nodes, and only the conditions show what runs.
   */
  public boolean areCommitsStalled() {
    return conditions.stream()
        .flatMap(condition -> condition.problems().stream())
        .anyMatch(problem -> problem.kind() == Problem.Kind.METADATA_COMMITS_STALLED);
  }

  public Optional<NodeCondition> findCondition(String nodeId) {
    return conditions.stream().filter(condition -> condition.nodeId().equals(nodeId)).findFirst();
  }

  /** Returns the metadata, which must be the whole state. */
  public ClusterMetadata toMetadata() {
    ClusterMetadata state = new ClusterMetadata();
    state.apply(metadata);
    return state;
  }
}
