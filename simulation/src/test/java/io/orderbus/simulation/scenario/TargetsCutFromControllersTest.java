package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ClusterStatus.Problem;
import org.junit.jupiter.api.Test;

/** The targets of two zones are down for the controllers, and the brokers still reach them. */
final class TargetsCutFromControllersTest {
  private final LoadedCluster venue = new LoadedCluster();

  @Test
  void reportsTheControllersViewWhileWritesCommit() {
    venue.network.cutBothWays(
        hasRole(STORAGE).and(host -> !host.getZone().equals("a")), hasRole(CONTROLLER));
    venue.runFor(ofSeconds(5));

    Problem problem = new Operator(venue.cluster, "a").waitForProblem("too_few_nodes");

    venue.verifyWritesResume();
    assertThat(problem.description())
        .doesNotContain("so no write commits")
        .contains("the controllers reach them in fewer than two zones");
  }
}
