package io.orderbus.server.warmup;

import static io.orderbus.server.warmup.OutageDetector.MAX_TAKEOVER_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageDetectorTest {
  private static final Address ADDRESS = new Address("127.0.0.1", 7000);

  @ParameterizedTest
  @CsvSource({
    "b, DOWN, true, true",
    "b, DRAINING, true, true",
    "b, UP, true, false",
    "a, DOWN, true, false",
    "b, DOWN, false, false"
  })
  void needsNodeOfZoneAOnlyIfStreamsLackAnotherZone(
      String zone, NodeStatus status, boolean hasStream, boolean expected) {
    var info = new NodeInfo("broker", Role.BROKER, zone, new Address("127.0.0.1", 7000), 1, 0);
    var stream = new StreamMetadata(1, "orders", 0, "", 0, List.of(), 0, 0, 1);
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(
        new MetadataUpdate(
            0,
            1,
            List.of(new NodeMetadata(info, status, 1)),
            hasStream ? List.of(stream) : List.of()));

    assertThat(showsOutage(Role.BROKER, createReport(metadata, createConditions("broker"))))
        .isEqualTo(expected);
  }

  @Test
  void needsTheTargetThatATakeoverWaitsFor() {
    var info = new NodeInfo("storage-a", Role.STORAGE, "a", new Address("127.0.0.1", 7000), 1, 1);
    var stream = new StreamMetadata(1, "orders", 2, "broker-b", 1, List.of(), 0, 0, 1);
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(
        new MetadataUpdate(
            0,
            1,
            List.of(
                new NodeMetadata(info, NodeStatus.DOWN, 1),
                createNode(Role.BROKER, "b", NodeStatus.UP)),
            List.of(stream)));

    assertThat(showsOutage(Role.STORAGE, createReport(metadata, createConditions("broker-b"))))
        .isTrue();
  }

  /** Only the target of zone a, which warms up, is down. */
  @ParameterizedTest
  @CsvSource({
    "UP, false, false, false",
    "DOWN, false, false, true",
    "UP, true, false, true",
    "UP, false, true, true"
  })
  void needsTargetOnlyWhileAStreamCannotCommit(
      NodeStatus ownerStatus, boolean isTargetFull, boolean isLeaderStalled, boolean expected) {
    var segment =
        new Segment(
            Segment.createId(1, 0),
            1,
            0,
            List.of(new Member("storage-b", "b", 1, 1), new Member("storage-c", "c", 1, 1)));
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(
        new MetadataUpdate(
            0,
            1,
            List.of(
                createNode(Role.BROKER, "a", ownerStatus),
                createNode(Role.BROKER, "b", NodeStatus.UP),
                createNode(Role.STORAGE, "a", NodeStatus.DOWN),
                createNode(Role.STORAGE, "b", NodeStatus.UP),
                createNode(Role.STORAGE, "c", NodeStatus.UP)),
            List.of(new StreamMetadata(1, "orders", 1, "broker-a", 1, List.of(segment), 0, 0, 1))));
    var stall = ReportedProblem.ofNode(Problem.Kind.METADATA_COMMITS_STALLED, "stalled", "start");
    List<NodeCondition> conditions =
        List.of(
            createConditions("broker-b").getFirst(),
            NodeCondition.create("storage-b", isTargetFull, List.of(), AccessDigests.NONE),
            NodeCondition.create(
                "controller-a",
                /* full= */ false,
                isLeaderStalled ? List.of(stall) : List.of(),
                AccessDigests.NONE));

    assertThat(showsOutage(Role.STORAGE, createReport(metadata, conditions))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"broker-b, false", "storage-b, true"})
  void needsNodeUntilTheLeaderHearsABroker(String connectedId, boolean expected) {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(
        new MetadataUpdate(0, 1, listNodes(), List.of(createStream("orders", /* epoch= */ 1))));

    assertThat(showsOutage(Role.BROKER, createReport(metadata, createConditions(connectedId))))
        .isEqualTo(expected);
  }

  /** The relief of a saturated owner hands streams over while the failed broker restarts. */
  @Test
  void ignoresSuccessiveHandovers() {
    var detector = new OutageDetector(Role.BROKER, "a");

    for (int index = 0; index < 20; index++) {
      ClusterReport report = createTakeoverReport("orders-" + index);
      assertThat(detector.checkReport(report, index * MAX_TAKEOVER_NANOS / 5)).isFalse();
    }
  }

  @Test
  void needsNodeOnceATakeoverLasts() {
    var detector = new OutageDetector(Role.STORAGE, "a");
    ClusterReport report = createTakeoverReport("orders");

    assertThat(detector.checkReport(report, 0)).isFalse();
    assertThat(detector.checkReport(report, MAX_TAKEOVER_NANOS - 1)).isFalse();
    assertThat(detector.checkReport(report, MAX_TAKEOVER_NANOS)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"BROKER, ACTIVE, true", "BROKER, DRAINED, false", "STORAGE, ACTIVE, false"})
  void needsBrokerOnlyForAFailedBroker(Role stoppedRole, NodeMode mode, boolean expected) {
    List<NodeMetadata> nodes = new ArrayList<>(listNodes());
    var stopped = new NodeInfo("stopped", stoppedRole, "c", ADDRESS, 1, 1);
    nodes.add(new NodeMetadata(stopped, NodeStatus.DOWN, mode, 1, 1));
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new MetadataUpdate(0, 1, nodes, List.of(createStream("orders", 1))));

    assertThat(showsOutage(Role.BROKER, createReport(metadata, createConditions("broker-b"))))
        .isEqualTo(expected);
  }

  private static boolean showsOutage(Role role, ClusterReport report) {
    return new OutageDetector(role, "a").checkReport(report, /* nowNanos= */ 0);
  }

  private static ClusterReport createTakeoverReport(String streamName) {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(
        new MetadataUpdate(0, 1, listNodes(), List.of(createStream(streamName, /* epoch= */ 2))));
    return createReport(metadata, createConditions("broker-b"));
  }

  /** The stream's segment is of epoch 1, so a higher {@code epoch} is in its takeover. */
  private static StreamMetadata createStream(String name, int epoch) {
    var segment =
        new Segment(
            Segment.createId(1, 0),
            1,
            0,
            List.of(new Member("storage-b", "b", 1, 1), new Member("storage-c", "c", 1, 1)));
    return new StreamMetadata(1, name, epoch, "broker-b", 1, List.of(segment), 0, 0, 1);
  }

  private static List<NodeMetadata> listNodes() {
    return List.of(
        createNode(Role.BROKER, "b", NodeStatus.UP),
        createNode(Role.STORAGE, "b", NodeStatus.UP),
        createNode(Role.STORAGE, "c", NodeStatus.UP));
  }

  private static List<NodeCondition> createConditions(String connectedId) {
    return List.of(
        NodeCondition.create(connectedId, /* full= */ false, List.of(), AccessDigests.NONE));
  }

  private static NodeMetadata createNode(Role role, String zone, NodeStatus status) {
    String nodeId = (role == Role.BROKER ? "broker-" : "storage-") + zone;
    return new NodeMetadata(new NodeInfo(nodeId, role, zone, ADDRESS, 1, 1), status, 1);
  }

  private static ClusterReport createReport(
      ClusterMetadata metadata, List<NodeCondition> conditions) {
    var leader =
        new ControllerReport(
            "controller-a", "a", ADDRESS, ControllerReport.State.LEADER, List.of());
    return new ClusterReport(List.of(leader), metadata.createUpdate(0), conditions);
  }
}
