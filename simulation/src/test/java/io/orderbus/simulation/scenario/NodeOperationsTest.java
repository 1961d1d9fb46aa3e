package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ClusterStatus;
import io.orderbus.client.ClusterStatus.Problem;
import io.orderbus.client.ClusterStatus.State;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.controller.ControllerNode;
import io.orderbus.protocol.message.Message.AnnounceIncarnation;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Draining, removing, losing and replacing nodes under load. */
final class NodeOperationsTest {
  private final LoadedCluster loaded = new LoadedCluster();
  private final SimulatedCluster cluster = loaded.cluster;
  private final Operator operator = new Operator(cluster, "a");

  @Test
  void replacesTargetWithoutStall() {
    loaded.setWriteInterval(Duration.ofMillis(20));
    long startNanos = loaded.getTimeNanos();
    cluster.addServer(Role.STORAGE, "b").start();
    operator.waitForState("target-b2", State.UP);

    operator.execute(admin -> admin.drainNodeAsync("target-b1"));
    operator.waitForState("target-b1", State.DRAINED);
    operator.verifyRefused(
        admin -> admin.removeNodeAsync("target-b1"), Code.PRECONDITION_FAILED, "stop it first");
    removeNode(loaded.getTarget("b"));

    assertThat(operator.waitUntilHealthy().problems()).isEmpty();
    assertThat(loaded.getEnsembleIds()).containsExactly("target-a1", "target-b2", "target-c1");
    loaded.verifyAckLatency(loaded.getProducers(), startNanos, LoadedCluster.STALL_LIMIT);
    cluster.verifyHistories();
  }

  @Test
  void replacesOwnerWithoutStall() {
    loaded.setWriteInterval(Duration.ofMillis(20));
    long startNanos = loaded.getTimeNanos();
    ServerHost owner = loaded.getOwner();
    ServerHost added = cluster.addServer(Role.BROKER, owner.getZone());
    added.start();
    operator.waitForState(added.getName(), State.UP);

    operator.execute(admin -> admin.drainNodeAsync(owner.getName()));
    operator.waitForState(owner.getName(), State.DRAINED);
    loaded.runFor(ofSeconds(4));
    removeNode(owner);

    assertThat(operator.waitUntilHealthy().findNode(owner.getName())).isEmpty();
    loaded.verifyAckLatency(loaded.getProducers(), startNanos, LoadedCluster.STALL_LIMIT);
    cluster.verifyHistories();
  }

  @Test
  void reportsZoneWithoutRegisteredTarget() {
    operator.execute(admin -> admin.drainNodeAsync("target-c1"));
    operator.waitForState("target-c1", State.DRAINED);
    removeNode(loaded.getTarget("c"));

    Problem problem = operator.waitForProblem("too_few_zones");

    assertThat(problem.subjects()).containsExactly("storage targets");
    assertThat(problem.description()).contains("[a, b]");
    assertThat(problem.verdict()).isEqualTo(ClusterStatus.Verdict.DEGRADED);
  }

  @Test
  void reportsOneActiveBrokerBesideADrainedOne() {
    operator.execute(admin -> admin.drainNodeAsync("broker-a1"));
    operator.waitForState("broker-a1", State.DRAINED);
    cluster.getServer("broker-b1").kill();
    loaded.runFor(ofSeconds(5));
    operator.execute(admin -> admin.removeNodeAsync("broker-b1"));

    Problem problem = operator.waitForProblem("too_few_zones");

    assertThat(problem.subjects()).containsExactly("brokers");
    assertThat(problem.verdict()).isEqualTo(ClusterStatus.Verdict.DEGRADED);
  }

  @Test
  void reportsPinToRemovedBroker() {
    ServerHost owner = loaded.getOwner();
    operator.execute(admin -> admin.moveStreamAsync("orders", owner.getName()));
    operator.execute(admin -> admin.drainNodeAsync(owner.getName()));
    operator.waitForState(owner.getName(), State.DRAINED);
    removeNode(owner);

    assertThat(operator.waitForProblem("pinned_to_removed_broker").subjects())
        .containsExactly("orders");

    operator.execute(admin -> admin.unpinStreamAsync("orders"));
    operator.waitForStatus("no problem", status -> status.problems().isEmpty());
  }

  @Test
  void keepsDrainAcrossRestartsUntilItIsUndone() {
    operator.execute(admin -> admin.drainNodeAsync("target-c1"));
    operator.waitForState("target-c1", State.DRAINED);
    cluster.getServers().forEach(LoadedCluster::restartHost);
    loaded.verifyWritesResume();
    operator.waitForState("target-c1", State.DRAINED);
    assertThat(loaded.getEnsembleIds()).containsExactly("target-a1", "target-b1");

    operator.execute(admin -> admin.undrainNodeAsync("target-c1"));

    assertThat(operator.waitUntilHealthy().problems()).isEmpty();
    assertThat(loaded.getEnsembleIds()).hasSize(3);
    cluster.verifyHistories();
  }

  @Test
  void usesDrainedTargetWhenQuorumNeedsIt() {
    operator.execute(admin -> admin.drainNodeAsync("target-c1"));
    operator.waitForState("target-c1", State.DRAINED);
    operator.verifyRefused(
        admin -> admin.drainNodeAsync("target-b1"), Code.PRECONDITION_FAILED, "fewer than 2 zones");

    loaded.getTarget("b").powerOff();

    loaded.verifyWritesResume();
    cluster.verifyHistories();
  }

  @Test
  void keepsTargetUntilItsSegmentsAreOffloaded() {
    loaded.setObjectStoreDown(true);
    operator.execute(admin -> admin.drainNodeAsync("target-c1"));
    loaded.waitForEnsembleSize(2);
    loaded.getTarget("c").kill();
    operator.waitForState("target-c1", State.DOWN);

    operator.verifyRefused(
        admin -> admin.removeNodeAsync("target-c1"), Code.PRECONDITION_FAILED, "[orders]");
    operator.waitForStatus(
        "every broker reports the object store",
        status ->
            status.problems().stream()
                .anyMatch(
                    problem ->
                        problem.kind().equals("object_store_failing")
                            && problem
                                .subjects()
                                .equals(List.of("broker-a1", "broker-b1", "broker-c1"))));

    loaded.setObjectStoreDown(false);
    operator.waitForProblem("node_drained");
    operator.execute(admin -> admin.removeNodeAsync("target-c1"));
    loaded.getTarget("c").start();
    assertThat(operator.waitUntilHealthy().problems()).isEmpty();
    cluster.verifyHistories();
  }

  @Test
  void refusesUnknownAndRunningNodes() {
    operator.verifyRefused(admin -> admin.drainNodeAsync("absent"), Code.NODE_NOT_FOUND, "absent");
    operator.verifyRefused(
        admin -> admin.declareTargetLostAsync("target-a1"), Code.PRECONDITION_FAILED, "is running");
    operator.verifyRefused(
        admin -> admin.declareTargetLostAsync("broker-a1"),
        Code.PRECONDITION_FAILED,
        "is a broker");
    operator.verifyRefused(
        admin -> admin.declareControllerLostAsync("absent", true), Code.NODE_NOT_FOUND, "absent");
    operator.verifyRefused(
        admin -> admin.declareControllerLostAsync("controller-b", true),
        Code.PRECONDITION_FAILED,
        "is running");
  }

  @Test
  void takesOverOnceMissingTargetIsDeclaredLost() {
    cluster.getServers().forEach(Host::powerOff);
    cluster.getServers().stream()
        .filter(host -> !host.getName().equals("target-c1"))
        .forEach(Host::start);

    Problem problem = operator.waitForProblem("stream_waits_for_targets");
    assertThat(problem.subjects()).containsExactly("orders");
    assertThat(problem.description()).contains("waits for target-c1,");
    loaded.verifyWritesAreRefused(ofSeconds(3));
    operator.execute(admin -> admin.declareTargetLostAsync("target-c1"));

    loaded.verifyWritesResume();
    operator.waitForState("target-c1", State.LOST);
    loaded.getTarget("c").replaceMachine();
    loaded.getTarget("c").start();
    assertThat(operator.waitUntilHealthy().problems()).isEmpty();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsBothDrainAndDeclaredLoss(boolean drainsFirst) {
    loaded.getTarget("c").kill();
    operator.waitForState("target-c1", State.DOWN);
    for (boolean drains : new boolean[] {drainsFirst, !drainsFirst}) {
      operator.execute(
          admin ->
              drains
                  ? admin.drainNodeAsync("target-c1")
                  : admin.declareTargetLostAsync("target-c1"));
    }
    assertThat(operator.waitForProblem("node_drained").subjects()).containsExactly("target-c1");

    assertThat(cluster.getMetadata().isLost("target-c1")).isTrue();
    loaded.getTarget("c").start();
    operator.waitForState("target-c1", State.DRAINED);
  }

  @Test
  void movesEachControllerToAnotherMachineWithoutRestartingOtherNodes() {
    long startNanos = loaded.getTimeNanos();
    for (ServerHost controller : cluster.getServers(Role.CONTROLLER)) {
      controller.replaceMachine();
      controller.start();
      assertThat(operator.waitForProblem("duplicate_node").description())
          .contains(controller.getName());
      operator.waitForState(controller.getName(), State.DOWN);
      cluster.getServers().forEach(ServerHost::updateControllerAddresses);
      assertThat(operator.waitUntilHealthy().findNode(controller.getName()).orElseThrow().address())
          .isEqualTo(controller.getAddress().toString());
    }
    loaded.verifyAckLatency(loaded.getProducers(), startNanos, LoadedCluster.STALL_LIMIT);

    loaded.getOwner().kill();

    loaded.verifyWritesResume();
    cluster.verifyHistories();
  }

  /** A node applies the addresses at its start, and after any edit of its configuration file. */
  @Test
  void keepsConnectionsToControllersWhoseAddressesAreUnchanged() {
    operator.waitUntilHealthy(); // Its client connects to the brokers first.
    loaded.runFor(ofSeconds(1));
    AtomicInteger announcementCount =
        loaded.messages.countMessages(_ -> true, AnnounceIncarnation.class::isInstance);

    cluster.getServers().forEach(ServerHost::updateControllerAddresses);
    loaded.runFor(ofSeconds(1));

    assertThat(announcementCount).as("the first messages of new connections").hasValue(0);
  }

  @Test
  void electsLeaderOnceMissingControllerIsDeclaredLost() {
    cluster.getServers().forEach(Host::powerOff);
    cluster.getServers().stream()
        .filter(host -> !host.getName().equals("controller-c"))
        .forEach(Host::start);

    Problem problem = operator.waitForProblem("no_controller_quorum");
    assertThat(problem.subjects()).containsExactly("controller-c");
    assertThat(problem.action()).contains("declare-lost controller-c");
    operator.execute(admin -> admin.declareControllerLostAsync("controller-c", false));

    loaded.verifyWritesResume();
    assertThat(operator.waitForProblem("controller_down").verdict())
        .isEqualTo(ClusterStatus.Verdict.DEGRADED);
    cluster.verifyHistories();
  }

  @Test
  void requiresAcceptanceOfDataLossIfSecondControllerHasNoLog() {
    cluster.getServer("controller-c").kill();
    ServerHost erased = cluster.getServer("controller-b");
    erased.kill();
    erased.getDisk().erase();
    erased.start();
    operator.waitForState("controller-b", State.JOINING);

    operator.verifyRefused(
        admin -> admin.declareControllerLostAsync("controller-c", false),
        Code.PRECONDITION_FAILED,
        "controller-b has an empty log");
    loaded.runFor(ofSeconds(2));
    assertThat(cluster.findLeader()).isEmpty();

    operator.execute(admin -> admin.declareControllerLostAsync("controller-c", true));
    operator.waitForState("controller-a", State.LEADER);
  }

  @Test
  void appliesRefusedDeclarationOnNoController() {
    cluster.getServers(Role.CONTROLLER).forEach(Host::kill);
    cluster.getServer("controller-b").getDisk().erase();
    ServerHost intact = cluster.getServer("controller-a");
    List.of(intact, cluster.getServer("controller-b")).forEach(Host::start);
    loaded.runFor(ofSeconds(2));

    operator.verifyRefused(
        admin -> admin.declareControllerLostAsync("controller-c", false),
        Code.PRECONDITION_FAILED,
        "controller-b has an empty log");

    assertThat(
            ((ControllerNode) intact.getNode())
                .createReport()
                .controllers()
                .getFirst()
                .awaitedIds())
        .containsExactly("controller-c");
  }

  @Test
  void reportsStatusWithoutAnyController() {
    cluster.getServers(Role.CONTROLLER).forEach(Host::powerOff);

    assertThat(operator.waitForProblem("no_controller_quorum").subjects()).hasSize(3);
    operator.waitForState("target-a1", State.UNKNOWN);
  }

  @Test
  void reportsLostZoneThroughBrokerOfMajority() {
    // The operator still reaches the first broker of its list, which is cut off from the others.
    loaded.network.cutBothWays(
        host -> host instanceof ServerHost && host.getZone().equals("a"),
        host -> host instanceof ServerHost && !host.getZone().equals("a"));

    ClusterStatus status =
        operator.waitForStatus(
            "a degraded cluster",
            current ->
                current.problems().stream()
                    .anyMatch(problem -> problem.kind().equals("stream_under_replicated")));

    assertThat(status.verdict()).isEqualTo(ClusterStatus.Verdict.DEGRADED);
    assertThat(status.problems())
        .extracting(Problem::subjects)
        .containsExactly(
            List.of("controller-a"), List.of("broker-a1", "target-a1"), List.of("orders"));
  }

  private void removeNode(ServerHost host) {
    host.drain();
    operator.waitForState(host.getName(), State.DOWN);
    operator.execute(admin -> admin.removeNodeAsync(host.getName()));
  }
}
