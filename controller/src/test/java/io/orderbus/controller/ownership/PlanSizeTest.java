package io.orderbus.controller.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.controller.state.Change;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The work of each plan, with 300 nodes and 20,000 streams. Takeovers complete at once. */
class PlanSizeTest {
  private static final int GROUP_COUNT = 50;
  private static final int STREAM_COUNT = 20_000;
  private static final int MAX_STEPS_PER_PLAN = 200_000;
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final long TICK_NANOS = 25_000_000;

  private final ClusterMetadata metadata = new ClusterMetadata();
  private final OwnershipPlanner planner = new OwnershipPlanner(metadata, Duration.ofMillis(200));
  private final List<NodeInfo> nodes = new ArrayList<>();
  private List<HealthReport> reports = List.of();
  private long nowNanos;

  @Test
  void visitsNoStreamOfHealthyOwner() {
    createCluster(ZONES);
    runPlansUntilIdle();
    long stepCount = planner.getStepCount();

    assertThat(runPlan()).isZero();
    assertThat(planner.getStepCount()).isEqualTo(stepCount);
  }

  @Test
  void assignsEachStreamOfLostZoneOnceInBoundedParts() {
    createCluster(ZONES);
    runPlansUntilIdle();
    long lostCount = countStreamsOwnedIn("a");
    setRunningZones(List.of("b", "c"));

    assertThat(runPlansUntilIdle()).isEqualTo(lostCount);
    assertThat(countStreamsOwnedIn("a")).isZero();
  }

  @Test
  void refillsEmptyZoneInBoundedPartsWithoutNeedlessMove() {
    createCluster(List.of("b", "c"));

    long moveCount = runPlansUntilIdle() + runPlansUntilIdle();

    assertThat(countStreamsOwnedIn("a"))
        .isEqualTo(moveCount)
        .isGreaterThan(STREAM_COUNT * 33 / 100);
  }

  private void createCluster(List<String> ownerZones) {
    Map<String, NodeInfo> nodesById = new HashMap<>();
    for (String zone : ZONES) {
      for (int group = 0; group < GROUP_COUNT; group++) {
        for (Role role : List.of(Role.BROKER, Role.STORAGE)) {
          String nodeId = formatNodeId(role, zone, group);
          nodes.add(new NodeInfo(nodeId, role, zone, new Address(nodeId, 1), nodes.size() + 1, 1));
          nodesById.put(nodeId, nodes.getLast());
        }
      }
    }
    List<StreamMetadata> streams = new ArrayList<>();
    for (int index = 0; index < STREAM_COUNT; index++) {
      String zone = ownerZones.get(index / GROUP_COUNT % ownerZones.size());
      NodeInfo owner = nodesById.get(formatNodeId(Role.BROKER, zone, index % GROUP_COUNT));
      streams.add(createStream(index + 1, /* epoch= */ 1, owner.nodeId(), owner.bootId()));
    }
    applyUpdate(
        nodes.stream().map(node -> new NodeMetadata(node, NodeStatus.UP, 1)).toList(), streams);
    // Three reports without a healthy broker make the cluster start, so nobody has a hold-down.
    setRunningZones(List.of());
    planner.updateHealth(reports, nowNanos);
    setRunningZones(ZONES);
  }

  private void setRunningZones(List<String> zones) {
    List<NodeInfo> running = nodes.stream().filter(node -> zones.contains(node.zone())).toList();
    List<String> targetIds =
        running.stream().filter(node -> node.role() == Role.STORAGE).map(NodeInfo::nodeId).toList();
    List<Observation> observations =
        running.stream()
            .map(node -> new Observation(new Heartbeat(node, 0, false, targetIds, List.of()), 0))
            .toList();
    reports = Collections.nCopies(3, new HealthReport(/* complete= */ true, observations));
  }

  /** Returns the number of assignments. */
  private long runPlansUntilIdle() {
    long totalCount = 0;
    for (int idleCount = 0; idleCount < 2; ) {
      int count = runPlan();
      totalCount += count;
      idleCount = count == 0 ? idleCount + 1 : 0;
    }
    return totalCount;
  }

  /** Checks and applies one plan, and returns the number of its assignments. */
  private int runPlan() {
    nowNanos += TICK_NANOS;
    planner.updateHealth(reports, nowNanos);
    long stepCount = planner.getStepCount();
    List<Change> changes = planner.planChanges();
    assertThat(planner.getStepCount() - stepCount).isLessThan(MAX_STEPS_PER_PLAN);
    List<NodeMetadata> changedNodes = new ArrayList<>();
    List<StreamMetadata> streams = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof Change.AssignOwner(int streamId, int epoch, String id, long bootId)) {
        streams.add(createStream(streamId, epoch, id, bootId));
      } else if (change instanceof Change.UpdateNode(NodeInfo node, NodeStatus status)) {
        changedNodes.add(new NodeMetadata(node, status, metadata.getVersion() + 1));
      }
    }
    assertThat(streams).hasSizeLessThanOrEqualTo(StreamCursor.MAX_VISITS_PER_PLAN);
    applyUpdate(changedNodes, streams);
    return streams.size();
  }

  private void applyUpdate(List<NodeMetadata> changedNodes, List<StreamMetadata> streams) {
    long version = metadata.getVersion();
    metadata.apply(new MetadataUpdate(version, version + 1, changedNodes, streams));
  }

  private StreamMetadata createStream(int streamId, int epoch, String ownerId, long bootId) {
    List<Member> ensemble =
        nodes.stream()
            .filter(node -> node.role() == Role.STORAGE)
            .filter(node -> node.nodeId().endsWith(ownerId.substring(ownerId.length() - 3)))
            .map(node -> new Member(node.nodeId(), node.zone(), node.diskId(), node.bootId()))
            .toList();
    List<Segment> chain = List.of(new Segment(Segment.createId(epoch, 0), 1, 0, ensemble));
    return new StreamMetadata(
        streamId, "s" + streamId, epoch, ownerId, bootId, chain, 0, 0, metadata.getVersion() + 1);
  }

  private long countStreamsOwnedIn(String zone) {
    return metadata.getStreams().stream()
        .filter(stream -> stream.ownerId().startsWith("broker-" + zone))
        .count();
  }

  private static String formatNodeId(Role role, String zone, int group) {
    return "%s-%s%03d".formatted(role.formatName(), zone, group);
  }
}
