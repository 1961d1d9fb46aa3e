package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.controller.ControllerNode;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second process runs with the id of another node. */
final class DuplicateProcessTest {
  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "c");

  @ParameterizedTest
  @CsvSource({
    "controller-a, CONTROLLER",
    "controller-a, STORAGE",
    "controller-a, BROKER",
    "broker-a1, BROKER",
    "target-a1, STORAGE",
    "target-a1, BROKER",
    "broker-a1, STORAGE"
  })
  void reportsOnlyTheDuplicate(String nodeId, Role role) {
    operator.waitUntilHealthy();
    var nodes = List.copyOf(cluster.getMetadata().getNodes());
    ServerHost duplicate = cluster.startDuplicate(cluster.getServer(nodeId), role);

    assertThat(operator.waitForProblem("duplicate_node").description()).contains(nodeId);
    assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
        .allMatch(problem -> problem.kind().equals("duplicate_node"));
    assertThat(cluster.getMetadata().getNodes()).containsExactlyElementsOf(nodes);
    duplicate.kill();
    operator.waitUntilHealthy();
  }

  @ParameterizedTest
  @CsvSource({"BROKER", "STORAGE"})
  void keepsRegistrationOfRestartingTarget(Role role) {
    ServerHost target = venue.getTarget("a");
    cluster.startDuplicate(target, role);
    venue.runFor(ofSeconds(3));
    target.kill();
    venue.runFor(ofSeconds(2));
    target.start();
    venue.runFor(ofSeconds(2));

    NodeMetadata node = cluster.getMetadata().findNode(target.getName()).orElseThrow();
    assertThat(node.info().address()).isEqualTo(target.getAddress());
    assertThat(node.status()).isEqualTo(NodeStatus.UP);
  }

  @Test
  void remembersDuplicateTargetWhileItIsSilent() {
    ServerHost target = venue.getTarget("a");
    ServerHost duplicate = cluster.startDuplicate(target, Role.STORAGE);
    venue.runFor(ofSeconds(3));
    target.setPaused(true);
    duplicate.setPaused(true);
    venue.runFor(ofSeconds(2));
    duplicate.setPaused(false);
    venue.runFor(ofSeconds(2));

    NodeMetadata node = cluster.getMetadata().findNode(target.getName()).orElseThrow();
    assertThat(node.info().address()).isEqualTo(target.getAddress());
  }

  @Test
  void showsProblemOfRegisteredRun() {
    ServerHost target = venue.getTarget("a");
    cluster.startDuplicate(target, Role.STORAGE);
    target.setClockOffset(Duration.ofHours(1));

    assertThat(operator.waitForProblem("clock_skew").subjects()).contains(target.getName());
  }

  @Test
  void countsNoSuspicionOfDuplicateController() {
    List<ServerHost> followers = getFollowers();
    cluster.startDuplicate(followers.getFirst(), Role.CONTROLLER);
    int epoch = venue.getMetadata().epoch();
    venue.network.cutBothWays(venue.getOwner()::equals, followers.getLast()::equals);
    venue.runFor(ofSeconds(3));

    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
  }

  @Test
  void electsNoStaleLogWithStatusOfDuplicateController() {
    ServerHost current = cluster.findLeader().orElseThrow();
    ServerHost erased = getFollowers().getFirst();
    ServerHost stale = getFollowers().getLast();
    cluster.startDuplicate(current, Role.CONTROLLER);
    var staleCut = venue.network.cutBothWays(stale::equals, current::equals);
    venue.runFor(ofSeconds(1));
    cluster.createStream("trades");
    current.setPaused(true);
    erased.kill();
    erased.getDisk().erase();
    erased.start();
    venue.runFor(ofSeconds(3));

    assertThat(((ControllerNode) stale.getNode()).isLeader()).isFalse();
    current.setPaused(false);
    staleCut.cancel();
    assertThat(operator.execute(Admin::listStreamsAsync)).hasSize(2);
  }

  @Test
  void namesNoDuplicateAsWitnessOfCleanStop() {
    ServerHost leader = cluster.findLeader().orElseThrow();
    ServerHost restarted = getFollowers().getFirst();
    ServerHost target = venue.getTarget(restarted.getZone());
    ServerHost duplicate = cluster.startDuplicate(target, Role.BROKER);
    venue.runFor(ofSeconds(1));
    // The duplicate now has the oldest connection of that zone.
    LoadedCluster.restartHost(target);
    LoadedCluster.restartHost(cluster.getServer("broker-" + restarted.getZone() + "1"));
    venue.runFor(ofSeconds(3));
    restarted.drain();
    cluster.waitUntil("the stop", ofSeconds(5), () -> !restarted.isRunning());

    duplicate.kill();
    leader.kill();
    restarted.start();

    cluster.waitUntil("an election", ofSeconds(3), () -> cluster.findLeader().isPresent());
  }

  /** The second process is a replaced disk: the takeover takes no evidence from it. */
  @Test
  void keepsRecordsWhenSecondTargetUsesIdOfOneThatIsDown() {
    venue.setObjectStoreDown(true);
    ServerHost original = venue.getTarget("a");
    ServerHost holder = venue.getTarget("b");
    venue.getTarget("c").getDisk().setHung(true);
    venue.runFor(Duration.ofMillis(200));
    long endOffset = venue.stream.getKnownEndOffset();
    List<ServerHost> stopped =
        cluster.getServers().stream().filter(host -> host.getRole() != Role.CONTROLLER).toList();
    stopped.forEach(ServerHost::powerOff);
    venue.getTarget("c").getDisk().setHung(false);
    venue.runFor(ofSeconds(1));

    ServerHost second = cluster.startDuplicate(original, Role.STORAGE);
    stopped.stream()
        .filter(host -> !host.equals(original) && !host.equals(holder))
        .forEach(ServerHost::start);
    assertThat(operator.waitForProblem("stream_waits_for_targets").description())
        .contains(holder.getName());
    holder.start();
    venue.verifyWritesResume();
    original.start();
    assertThat(operator.waitForProblem("duplicate_node").description())
        .contains(original.getAddress().toString());
    second.kill();
    venue.setObjectStoreDown(false);

    operator.waitUntilHealthy();
    assertThat(venue.stream.getKnownEndOffset()).isGreaterThan(endOffset);
    cluster.verifyHistories();
  }

  @Test
  void returnsIdToPausedTargetWhenItsDuplicateEnds() {
    ServerHost target = venue.getTarget("a");
    target.setPaused(true);
    ServerHost duplicate = cluster.startDuplicate(target, Role.STORAGE);
    venue.runFor(ofSeconds(1));
    assertThat(getRegisteredAddress(target)).isEqualTo(duplicate.getAddress());
    target.setPaused(false);
    cluster.getServers(Role.CONTROLLER).forEach(LoadedCluster::restartHost);
    operator.waitForProblem("duplicate_node");

    duplicate.kill();

    operator.waitUntilHealthy();
    assertThat(getRegisteredAddress(target)).isEqualTo(target.getAddress());
    // The later disk has no such claim.
    duplicate.start();
    operator.waitForProblem("duplicate_node");
    target.kill();
    venue.runFor(ofSeconds(2));
    assertThat(getRegisteredAddress(target)).isEqualTo(target.getAddress());
  }

  private Address getRegisteredAddress(ServerHost host) {
    return cluster.getMetadata().findNode(host.getName()).orElseThrow().info().address();
  }

  private List<ServerHost> getFollowers() {
    ServerHost leader = cluster.findLeader().orElseThrow();
    return cluster.getServers(Role.CONTROLLER).stream()
        .filter(host -> !host.equals(leader))
        .toList();
  }
}
