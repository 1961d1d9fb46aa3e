package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerNode;
import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.ClusterStatus.Problem;
import io.orderbus.client.ClusterStatus.Verdict;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status is healthy only while every duty makes progress, and is useful without a quorum. */
final class ClusterStatusTest {
  private static final long HANG_NANOS = ofSeconds(15).toNanos();

  private final LoadedCluster loaded =
      new LoadedCluster(ClusterConfig.DEFAULT.withNodesPerZone(2, 1));
  private final SimulatedCluster cluster = loaded.cluster;
  private final Operator operator = new Operator(cluster, "a");

  @Test
  void staysHealthyUnderLoadAndWhenIdle() {
    for (int round = 0; round < 120; round++) {
      if (round == 60) {
        loaded.getProducers().forEach(producer -> producer.close());
      }
      assertThat(getStatus().problems()).isEmpty();
      loaded.runFor(ofMillis(500));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"controller-a", "controller-b", "controller-c", "target-b1"})
  void namesNodeWhoseDiskHangs(String nodeId) {
    ServerHost server = cluster.getServer(nodeId);
    server.getDisk().setLatency(HANG_NANOS, HANG_NANOS);
    loaded.runFor(ofSeconds(7));

    assertThat(getStatus().verdict()).isEqualTo(Verdict.DEGRADED);
    assertThat(server.getNode().findReadinessProblem()).isPresent();
    assertThat(getSubjects("disk_stalled")).containsOnly(nodeId);

    server.getDisk().setLatency(100_000, 700_000);
    operator.waitUntilHealthy();
    assertThat(server.getNode().findReadinessProblem()).isEmpty();
  }

  @Test
  void describesNoCompleteTakeoverWhileNoBrokerCanReplaceRestartedOwner() {
    assertThat(operator.execute(Admin::listStreamsAsync).getFirst().takeoverComplete()).isTrue();
    cluster.getServers().forEach(ServerHost::kill);
    cluster.getServers().stream()
        .filter(host -> host.getRole() != Role.STORAGE || host.getZone().equals("a"))
        .forEach(ServerHost::start);
    operator.waitForProblem("stream_waits_for_targets");

    assertThat(operator.execute(Admin::listStreamsAsync).getFirst().takeoverComplete()).isFalse();

    List.of("b", "c").forEach(zone -> loaded.getTarget(zone).start());
    operator.waitUntilHealthy();
    assertThat(operator.execute(Admin::listStreamsAsync).getFirst().takeoverComplete()).isTrue();
  }

  @Test
  void namesIdleControllerWhoseSyncsFail() {
    var idle = new SimulatedCluster(1, ClusterConfig.DEFAULT);
    idle.runFor(ofSeconds(2));
    idle.getServer("controller-b").getDisk().setSyncFailing(true);

    Problem problem = new Operator(idle, "a").waitForProblem("disk_failing");
    assertThat(problem.subjects()).containsExactly("controller-b");
    assertThat(problem.description()).contains("Input/output error");
  }

  @Test
  void isUnavailableWhileControllersCannotCommit() {
    ServerHost leader = cluster.findLeader().orElseThrow();
    cluster.getServers(Role.CONTROLLER).stream()
        .filter(controller -> !controller.equals(leader))
        .forEach(follower -> follower.getDisk().setLatency(4 * HANG_NANOS, 4 * HANG_NANOS));

    assertThat(operator.waitForProblem("metadata_commits_stalled").verdict())
        .isEqualTo(Verdict.UNAVAILABLE);
    // Uploads succeed, and only the watermark is stuck.
    assertThat(operator.waitForProblem("offload_stalled").subjects()).containsExactly("orders");
  }

  @Test
  void namesFollowersThatApplyNoChange() {
    ServerHost leader = cluster.findLeader().orElseThrow();
    List<ServerHost> followers =
        cluster.getServers(Role.CONTROLLER).stream().filter(host -> !host.equals(leader)).toList();
    followers.forEach(follower -> follower.getDisk().setHung(true));

    operator.waitForProblem("controller_lagging");
    loaded.runFor(ofSeconds(2));
    assertThat(getSubjects("controller_lagging"))
        .containsExactlyElementsOf(followers.stream().map(ServerHost::getName).toList());

    followers.forEach(follower -> follower.getDisk().setHung(false));
    operator.waitUntilHealthy();
  }

  @Test
  void namesNodeWhoseReportDoesNotReachLeader() {
    ServerHost leader = cluster.findLeader().orElseThrow();
    loaded.network.cutBothWays(leader::equals, loaded.getTarget("b")::equals);

    assertThat(operator.waitForProblem("node_not_reporting").subjects())
        .containsExactly("target-b1");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void namesStoppedStreamsWithoutQuorum(int stoppedControllerCount) {
    for (int index = 0; index < 6; index++) {
      cluster.createStream("idle-" + index);
    }
    operator.waitUntilHealthy();
    cluster.getServers(Role.CONTROLLER).stream()
        .limit(stoppedControllerCount)
        .forEach(ServerHost::kill);
    loaded.runFor(ofSeconds(2));
    assertThat(getSubjects("no_controller_quorum")).hasSize(stoppedControllerCount);
    assertThat(getSubjects("stream_unavailable")).isEmpty();

    ServerHost owner = loaded.getOwner();
    List<String> expected =
        cluster.getMetadata().getStreamsOn(owner.getName()).stream()
            .map(StreamMetadata::name)
            .toList();
    assertThat(getReachability("orders")).containsOnly(true);
    owner.powerOff();
    loaded.runFor(ofSeconds(2));
    assertThat(getSubjects("stream_unavailable")).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(getReachability("orders")).containsOnly(false);

    owner.start();
    loaded.runFor(ofSeconds(2));
    assertThat(getSubjects("stream_unavailable")).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void saysThatIsolatedZoneSeesMinority() {
    operator.waitUntilHealthy();
    loaded.network.isolateZone("a");
    loaded.runFor(ofSeconds(3));

    assertThat(getStatus().problems().getFirst().description()).contains("minority");
    assertThat(getSubjects("minority_view")).containsExactly("zone a");
    assertThat(getSubjects("no_controller_quorum")).isEmpty();
    assertThat(new Operator(cluster, "b").execute(Admin::getClusterStatusAsync).verdict())
        .isEqualTo(Verdict.DEGRADED);
  }

  /** Returns the samples of {@code orderbus_stream_owner_reachable}. */
  private List<Boolean> getReachability(String streamName) {
    return cluster.getServers(Role.BROKER).stream()
        .filter(ServerHost::isRunning)
        .map(broker -> ((BrokerNode) broker.getNode()).getStreamReachability().get(streamName))
        .filter(Objects::nonNull)
        .toList();
  }

  private ClusterStatus getStatus() {
    return operator.execute(Admin::getClusterStatusAsync);
  }

  private List<String> getSubjects(String kind) {
    return getStatus().problems().stream()
        .filter(problem -> problem.kind().equals(kind))
        .flatMap(problem -> problem.subjects().stream())
        .toList();
  }
}
