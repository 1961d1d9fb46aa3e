package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.ClusterStatus.Problem;
import io.orderbus.client.ClusterStatus.Verdict;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The targets of two zones are down for the controllers, and the brokers still reach them. */
final class TargetsCutFromControllersTest {
  private static final Predicate<Host> CUT_TARGETS =
      hasRole(STORAGE).and(host -> !host.getZone().equals("a"));

  private final LoadedCluster venue =
      new LoadedCluster(ClusterConfig.DEFAULT.withStorage(256 << 10, 1 << 20));
  private final Operator operator = new Operator(venue.cluster, "a");

  @Test
  void reportsTheControllersViewWhileWritesCommit() {
    cutTargets();

    ClusterStatus status = operator.execute(Admin::getClusterStatusAsync);

    venue.verifyWritesResume();
    assertThat(status.verdict()).isEqualTo(Verdict.DEGRADED);
    assertThat(operator.waitForProblem("failover_blocked").description())
        .doesNotContain("so no write commits")
        .contains("the controllers reach them in fewer than two zones");
  }

  @Test
  void reportsUnavailableOnceTheTargetsStop() {
    cutTargets();

    venue.cluster.getServers().stream().filter(CUT_TARGETS).forEach(Host::powerOff);
    venue.runFor(ofSeconds(2));

    verifyUnavailable("too_few_nodes");
  }

  @Test
  void reportsUnavailableOnceTheOwnerStops() {
    cutTargets();

    venue.getOwner().kill();
    venue.runFor(ofSeconds(2));

    verifyUnavailable("too_few_nodes");
  }

  @Test
  void reportsUnavailableOnceTheTargetsAreFull() {
    cutTargets();

    venue.setObjectStoreDown(true);
    venue.setWriteInterval(ofMillis(5));
    venue.runFor(ofSeconds(10));

    venue.verifyWritesAreRefused(ofSeconds(3));
    verifyUnavailable("no_space");
  }

  @Test
  void reportsDegradedWhileOnlyADrainedBrokerRuns() {
    ServerHost owner = venue.getOwner();
    String ownerId = owner.getName();
    venue.network.cutBothWays(hasRole(BROKER).and(host -> !host.equals(owner)), hasRole(STORAGE));
    venue.runFor(ofSeconds(2));
    operator.execute(admin -> admin.drainNodeAsync(ownerId));
    venue.cluster.getServers(BROKER).stream()
        .filter(broker -> !broker.equals(owner))
        .forEach(Host::kill);
    venue.runFor(ofSeconds(2));

    venue.verifyWritesResume();
    assertThat(operator.execute(Admin::getClusterStatusAsync).verdict())
        .isEqualTo(Verdict.DEGRADED);
  }

  private void cutTargets() {
    venue.network.cutBothWays(CUT_TARGETS, hasRole(CONTROLLER));
    venue.runFor(ofSeconds(5));
  }

  private void verifyUnavailable(String expectedKind) {
    ClusterStatus status = operator.execute(Admin::getClusterStatusAsync);
    assertThat(status.verdict()).isEqualTo(Verdict.UNAVAILABLE);
    assertThat(status.problems()).extracting(Problem::kind).contains(expectedKind);
  }
}
