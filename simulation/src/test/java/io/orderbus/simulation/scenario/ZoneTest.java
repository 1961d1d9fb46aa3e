package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ClusterStatus.Problem;
import io.orderbus.client.ClusterStatus.State;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster has three zones, with one controller in each. */
final class ZoneTest {
  private final LoadedCluster loaded = new LoadedCluster();
  private final SimulatedCluster cluster = loaded.cluster;
  private final Operator operator = new Operator(cluster, "a");

  @Test
  void refusesNodesOfFourthZone() {
    ServerHost target = cluster.addServer(Role.STORAGE, "A");
    ServerHost broker = cluster.addServer(Role.BROKER, "A");
    target.start();
    broker.start();
    loaded.runFor(ofSeconds(20));

    assertThat(loaded.getEnsembleIds()).containsExactly("target-a1", "target-b1", "target-c1");
    assertThat(cluster.getMetadata().getNodes()).hasSize(6);
    Problem problem = operator.waitForProblem("wrong_zone");
    assertThat(problem.subjects()).containsExactly("broker-A1", "target-A1");
    assertThat(problem.description()).contains("zone=A", "[a, b, c]");
    assertThat(target.getNode().findReadinessProblem()).get().asString().contains("zone=A");
  }

  @Test
  void refusesTargetWhoseZoneChangedEvenIfQuorumNeedsIt() {
    restartInZone("target-c1", "b");
    loaded.runFor(ofSeconds(20));
    assertThat(cluster.getMetadata().findNode("target-c1").orElseThrow().info().zone())
        .isEqualTo("c");
    assertThat(operator.waitForProblem("wrong_zone").subjects()).containsExactly("target-c1");

    loaded.getTarget("b").kill();
    loaded.runFor(ofSeconds(1));
    loaded.verifyWritesAreRefused(ofSeconds(5));

    restartInZone("target-c1", "c");
    loaded.getTarget("b").start();
    operator.waitUntilHealthy();
    cluster.verifyHistories();
  }

  @Test
  void reportsControllerThatMovesToAnotherControllersZone() {
    restartInZone("controller-c", "a");
    assertThat(operator.waitForProblem("wrong_zone").subjects()).containsExactly("controller-c");

    restartInZone("controller-c", "c");
    operator.waitUntilHealthy();
  }

  @Test
  void reportsNewClusterWithTwoControllersInOneZone() {
    var misconfigured =
        new SimulatedCluster(
            1,
            ClusterConfig.DEFAULT,
            created -> created.getServer("controller-c").setConfiguredZone("a"));

    assertThat(new Operator(misconfigured, "a").waitForProblem("wrong_zone").description())
        .contains("[a, b, a]");
  }

  @Test
  void replacesZoneOnceItsNodesAreRemoved() {
    restartInZone("controller-c", "d");
    operator.waitForProblem("wrong_zone");

    for (String nodeId : List.of("target-c1", "broker-c1")) {
      operator.execute(admin -> admin.drainNodeAsync(nodeId));
      operator.waitForState(nodeId, State.DRAINED);
      cluster.getServer(nodeId).kill();
      operator.waitForState(nodeId, State.DOWN);
      operator.execute(admin -> admin.removeNodeAsync(nodeId));
    }
    cluster.addServer(Role.STORAGE, "d").start();

    operator.waitUntilHealthy();
    assertThat(loaded.getEnsembleIds()).containsExactly("target-a1", "target-b1", "target-d1");
    cluster.verifyHistories();
  }

  private void restartInZone(String nodeId, String zone) {
    ServerHost server = cluster.getServer(nodeId);
    server.setConfiguredZone(zone);
    LoadedCluster.restartHost(server);
  }
}
