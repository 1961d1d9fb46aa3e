package io.orderbus.controller;

import static io.orderbus.controller.TestCluster.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Failure detection and assignment, with six brokers and three targets. */
class OwnershipTest {
  private static final int STREAM_COUNT = 48;
  private static final Duration FAILURE_TIMEOUT = Duration.ofMillis(200);
  private static final List<String> BROKER_IDS =
      List.of("broker-a1", "broker-a2", "broker-b1", "broker-b2", "broker-c1", "broker-c2");

  private final TestCluster cluster = new TestCluster(2);

  @Test
  void keepsOwnersOfBalancedCluster() {
    startCluster();
    cluster.runMillis(60_000);
    assertThat(countStreamsByOwner().values()).hasSize(6).containsOnly(8L);
    assertThat(cluster.getMetadata().getStreams()).allMatch(stream -> stream.epoch() == 1);
  }

  @Test
  void spreadsStreamsOverBrokersThatStartLate() {
    TestCluster.ZONES.forEach(zone -> cluster.startNode("target-" + zone));
    createStreams(cluster.startNode("broker-a1"));
    for (String brokerId : BROKER_IDS.subList(1, 6)) {
      cluster.runMillis(500);
      cluster.startNode(brokerId);
    }
    cluster.runMillis(500);
    assertThat(countStreamsByOwner().values()).hasSize(6).containsOnly(8L);
  }

  @Test
  void movesStreamsOfKilledBrokerToWarmFollowersAtOnce() {
    startCluster();
    cluster.killProcess("broker-a2");
    assertThat(cluster.waitUntil(cluster::areStreamsServed)).isLessThan(FAILURE_TIMEOUT);
    assertThat(getStatus("broker-a2")).isEqualTo(NodeStatus.DOWN);
    assertThat(countStreamsByOwner())
        .isEqualTo(
            Map.of(
                "broker-a1",
                8L,
                "broker-b1",
                8L,
                "broker-c1",
                8L,
                "broker-b2",
                12L,
                "broker-c2",
                12L));
  }

  @Test
  void replacesSilentBrokerAfterFailureTimeout() {
    startCluster();
    cluster.powerOff("broker-a1");
    cluster.runMillis(150);
    assertThat(getStatus("broker-a1")).isEqualTo(NodeStatus.UP);
    assertThat(cluster.waitUntil(cluster::areStreamsServed)).isLessThan(FAILURE_TIMEOUT);
  }

  @Test
  void needsNoNewDetectionPeriodAfterLeaderChange() {
    startCluster();
    String leaderId = cluster.waitForLeader();
    cluster.powerOff(leaderId);
    cluster.powerOff("broker-a1");
    cluster.waitForLeader();
    assertThat(cluster.waitUntil(cluster::areStreamsServed))
        .isLessThan(FAILURE_TIMEOUT.dividedBy(2));
  }

  @Test
  void keepsOwnerThatOnlyLeaderCannotHear() {
    long version = startCluster();
    cluster.cutLink("broker-a1", cluster.waitForLeader());
    cluster.runMillis(3000);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);

    cluster.killProcess("broker-b1");
    cluster.waitUntil(cluster::areStreamsServed);
    assertThat(countStreamsByOwner()).containsEntry("broker-a1", 12L);
  }

  @Test
  void suspectsNobodyAfterPauseOfControllers() {
    long version = startCluster();
    for (int pauseMillis : new int[] {150, 300, 450, 700, 3000}) {
      CONTROLLER_IDS.forEach(id -> cluster.getEventLoop(id).setPaused(true));
      cluster.runMillis(pauseMillis);
      CONTROLLER_IDS.forEach(id -> cluster.getEventLoop(id).setPaused(false));
      cluster.runMillis(2000);
    }
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void keepsOwnersThroughRestartOfControllers() {
    long version = startCluster();
    CONTROLLER_IDS.forEach(cluster::powerOff);
    cluster.runMillis(1000);
    CONTROLLER_IDS.forEach(cluster::startController);
    cluster.runMillis(3000);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void grantsNewEpochToRestartedBroker() {
    TestCluster.ZONES.forEach(zone -> cluster.startNode("target-" + zone));
    createStreams(cluster.startNode("broker-a1"));
    cluster.powerOff("broker-a1");
    cluster.startNode("broker-a1");
    cluster.waitUntil(cluster::areStreamsServed);
    assertThat(cluster.getMetadata().getStreams()).allMatch(stream -> stream.epoch() == 2);
  }

  @Test
  void ignoresHeartbeatsOfOlderRun() {
    startCluster();
    var olderRunLoop = cluster.getEventLoop("broker-a1");
    olderRunLoop.setPaused(true);
    FakeNode newerRun = cluster.startNode("broker-a1");
    cluster.runMillis(300);
    olderRunLoop.setPaused(false);
    long version = cluster.getMetadata().getVersion();
    cluster.runMillis(1000);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
    assertThat(getNode("broker-a1").info()).isEqualTo(newerRun.info);
  }

  @Test
  void movesStreamsOfDrainingBroker() {
    startCluster();
    cluster.getNode("broker-b1").draining = true;
    cluster.waitUntil(() -> !countStreamsByOwner().containsKey("broker-b1"));
    assertThat(getStatus("broker-b1")).isEqualTo(NodeStatus.DRAINING);
  }

  @Test
  void replacesOwnerThatCannotReachTargets() {
    startCluster();
    cluster.getNode("broker-a1").unreachableTargetIds.addAll(List.of("target-b", "target-c"));
    cluster.waitUntil(() -> !countStreamsByOwner().containsKey("broker-a1"));
    cluster.runMillis(100_000);
    assertThat(countStreamsByOwner()).doesNotContainKey("broker-a1");
  }

  @Test
  void keepsOwnerThatIsFirstToReportCommonCut() {
    startCluster();
    List<String> targetIds = List.of("target-b", "target-c");
    cluster.getNode("broker-a1").failing = true;
    cluster.runMillis(500);
    cluster.getNode("broker-a1").unreachableTargetIds.addAll(targetIds);
    cluster.runMillis(100);
    BROKER_IDS.forEach(id -> cluster.getNode(id).unreachableTargetIds.addAll(targetIds));
    cluster.runMillis(5000);
    assertThat(cluster.getMetadata().getStreams()).allMatch(stream -> stream.epoch() == 1);
  }

  @Test
  void keepsEpochsWhenNoBrokerCouldCommit() {
    startCluster();
    cluster.killProcess("target-a");
    cluster.killProcess("target-b");
    cluster.runMillis(20_000);
    assertThat(cluster.getMetadata().getStreams()).allMatch(stream -> stream.epoch() == 1);
  }

  @Test
  void assignsOnlyBrokerThatCanFence() {
    startCluster();
    // After a restart of one member, a takeover needs both others or all three.
    cluster.killProcess("target-a");
    cluster.startNode("target-a");
    BROKER_IDS.stream()
        .filter(brokerId -> !brokerId.equals("broker-c2"))
        .forEach(brokerId -> cluster.getNode(brokerId).unreachableTargetIds.add("target-b"));
    cluster.runMillis(500);
    cluster.killProcess("broker-a1");
    cluster.waitUntil(cluster::areStreamsServed);
    assertThat(countStreamsByOwner()).containsEntry("broker-c2", 16L);
  }

  @Test
  void doublesGracePeriodUntilStreamWorks() {
    startCluster();
    BROKER_IDS.forEach(brokerId -> cluster.getNode(brokerId).failing = true);
    for (int gracePeriodSeconds : new int[] {1, 2, 4}) {
      assertThat(waitForNextEpoch().toSeconds()).isEqualTo(gracePeriodSeconds);
    }
    BROKER_IDS.forEach(brokerId -> cluster.getNode(brokerId).failing = false);
    cluster.runMillis(500);
    BROKER_IDS.forEach(brokerId -> cluster.getNode(brokerId).failing = true);
    assertThat(waitForNextEpoch().toSeconds()).isEqualTo(1);
  }

  @Test
  void returnsStreamsGraduallyAfterHoldDown() {
    startCluster();
    cluster.killProcess("broker-a1");
    cluster.runMillis(1000);
    cluster.startNode("broker-a1");
    cluster.runMillis(29_000);
    assertThat(countStreamsByOwner()).doesNotContainKey("broker-a1");
    cluster.waitUntil(() -> countStreamsByOwner().containsKey("broker-a1"));
    cluster.runMillis(500);
    assertThat(countStreamsByOwner()).containsEntry("broker-a1", 4L);
    cluster.runMillis(3000);
    assertThat(countStreamsByOwner().values()).hasSize(6).containsOnly(8L);
  }

  @Test
  void limitsStreamsOfLastBrokerThatNeverFailed() {
    startCluster();
    for (String brokerId : BROKER_IDS.subList(0, 5)) {
      cluster.killProcess(brokerId);
      cluster.runMillis(1000);
      cluster.startNode(brokerId);
      cluster.runMillis(1000);
    }

    assertThat(cluster.areStreamsServed()).isTrue();
    assertThat(countStreamsByOwner())
        .containsEntry("broker-c2", 3L * Math.ceilDiv(STREAM_COUNT, 5));
  }

  @Test
  void keepsHoldDownThroughMomentWithoutHealthyBroker() {
    startCluster();
    cluster.killProcess("broker-a1");
    cluster.runMillis(1000);
    List<String> survivorIds = BROKER_IDS.subList(1, 6);
    survivorIds.forEach(
        id -> cluster.getNode(id).unreachableTargetIds.addAll(List.of("target-b", "target-c")));
    cluster.runMillis(200);
    survivorIds.forEach(id -> cluster.getNode(id).unreachableTargetIds.clear());
    cluster.runMillis(200);

    cluster.startNode("broker-a1");
    cluster.runMillis(29_000);

    assertThat(countStreamsByOwner()).doesNotContainKey("broker-a1");
  }

  @Test
  void spreadsStreamsAtOnceAfterRestartOfAllBrokers() {
    startCluster();
    BROKER_IDS.forEach(cluster::killProcess);

    for (String brokerId : BROKER_IDS) {
      cluster.runMillis(500);
      cluster.startNode(brokerId);
    }
    cluster.runMillis(500);

    assertThat(countStreamsByOwner().values()).hasSize(6).containsOnly(8L);
  }

  @Test
  void doublesHoldDownOfFlappingZone() {
    startCluster();
    String zone = TestCluster.getZone(cluster.waitForLeader());
    for (int cutCount = 0; cutCount < 2; cutCount++) {
      cluster.isolateZone(zone);
      cluster.runMillis(2000);
      cluster.network.healAllRoutes();
      cluster.runMillis(3000);
    }
    cluster.runMillis(55_000);
    assertThat(countStreamsByOwner())
        .hasSize(4)
        .doesNotContainKeys("broker-" + zone + "1", "broker-" + zone + "2");
    cluster.runMillis(15_000);
    assertThat(countStreamsByOwner().values()).hasSize(6).containsOnly(8L);
  }

  @Test
  void survivesSecondZoneCutSoonAfterHeal() {
    startCluster();
    cluster.isolateZone(TestCluster.getZone(cluster.waitForLeader()));
    cluster.runMillis(5000);
    cluster.network.healAllRoutes();
    cluster.runMillis(1000);
    String zone = TestCluster.getZone(cluster.waitForLeader());
    cluster.isolateZone(zone);
    // The streams' ensembles lack the first zone, and one authoritative member of two is enough.
    cluster.waitUntil(
        () ->
            cluster.areStreamsServed()
                && countStreamsByOwner().keySet().stream()
                    .map(TestCluster::getZone)
                    .noneMatch(zone::equals));
  }

  /** Returns the metadata version once the startup period is over. */
  private long startCluster() {
    cluster.startNodes(2);
    createStreams(cluster.getNode("broker-a1"));
    cluster.runMillis(11_000);
    return cluster.getMetadata().getVersion();
  }

  private void createStreams(FakeNode broker) {
    for (int index = 0; index < STREAM_COUNT; index++) {
      cluster.createStream(broker, "stream-" + index);
    }
    cluster.waitUntil(cluster::areStreamsServed);
  }

  private Duration waitForNextEpoch() {
    int epoch = cluster.getMetadata().findStream(1).orElseThrow().epoch();
    return cluster.waitUntil(
        () -> cluster.getMetadata().findStream(1).orElseThrow().epoch() > epoch);
  }

  private Map<String, Long> countStreamsByOwner() {
    return cluster.getMetadata().getStreams().stream()
        .collect(
            Collectors.groupingBy(StreamMetadata::ownerId, TreeMap::new, Collectors.counting()));
  }

  private NodeMetadata getNode(String nodeId) {
    return cluster.getMetadata().findNode(nodeId).orElseThrow();
  }

  private NodeStatus getStatus(String nodeId) {
    return getNode(nodeId).status();
  }
}
