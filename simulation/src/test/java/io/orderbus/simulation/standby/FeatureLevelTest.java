package io.orderbus.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.Admin;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.scenario.Operator;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby stores no entry above its feature level. Both clusters start at level 5. */
final class FeatureLevelTest {
  private static final String NAME = "orders";

  private final SimulatedCluster east =
      new SimulatedCluster(1, ClusterConfig.DEFAULT, FeatureLevelTest::installPreviousRelease);
  private final StreamHistory stream = east.createStream(NAME);
  private final Regions regions =
      new Regions(east, "standby-", FeatureLevelTest::installPreviousRelease);
  private final SimulatedCluster west = regions.standby;

  @BeforeEach
  void waitForMirror() {
    regions.waitForMirror(NAME);
  }

  @Test
  void refusesSwitchoverUntilThePrimaryIsFinalized() {
    upgradeServers(west);
    finalizeUpgrade(west);

    assertThatThrownBy(() -> regions.switchOver(west))
        .hasMessageContainingAll("level 5", "level 6", "finalize-upgrade");
    assertThat(east.getMetadata().getTerm().role()).isEqualTo(ClusterRole.PRIMARY);

    upgradeServers(east);
    finalizeUpgrade(east);
    regions.switchOver(west);
  }

  @Test
  void refusesFailbackUntilTheOldPrimaryIsFinalized() {
    upgradeServers(east);
    upgradeServers(west);
    finalizeUpgrade(west);
    var cut = regions.cutLink();
    regions.promoteStandby();
    cut.cancel();
    regions.waitForRole(east, ClusterRole.FENCED);
    var operator = new Operator(east, "a");

    assertThatThrownBy(() -> operator.execute(Admin::listUnreplicatedRecordsAsync))
        .hasMessageContainingAll("level 5", "level 6", "finalize-upgrade");

    finalizeUpgrade(east);
    var unreplicated = operator.execute(Admin::listUnreplicatedRecordsAsync);
    operator.execute(admin -> admin.failBackAsync(unreplicated));
    regions.waitForRole(east, ClusterRole.STANDBY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesNothingUntilTheStandbyIsFinalized(boolean isStandbyUpgraded) {
    if (isStandbyUpgraded) {
      upgradeServers(west);
    }
    upgradeServers(east);
    finalizeUpgrade(east);
    var producer =
        east.startClient("a")
            .openProducer(stream, "gateway")
            .startLoad(Duration.ofMillis(100), 1, 100);
    east.runFor(Duration.ofSeconds(8));

    assertThat(new Operator(west, "a").waitForProblem("standby_lagging").description())
        .contains("level 5", "level 6", "finalize-upgrade");
    assertThat(producer.getWrites()).isNotEmpty();
    var reader = west.startClient("a").openReader(stream, 0);
    east.runFor(Duration.ofSeconds(1));
    assertThat(reader.getNextOffset()).isZero();

    upgradeServers(west);
    finalizeUpgrade(west);
    east.waitUntil("the standby copies", Regions.TIMEOUT, () -> reader.getNextOffset() > 0);
  }

  private static void installPreviousRelease(SimulatedCluster cluster) {
    cluster.getServers().forEach(server -> server.setWireVersions(new WireVersions(3, 5)));
  }

  private static void upgradeServers(SimulatedCluster cluster) {
    for (ServerHost server : cluster.getServers()) {
      server.setWireVersions(WireVersions.CURRENT);
      server.kill();
      server.start();
      cluster.runFor(Duration.ofSeconds(2));
    }
  }

  private static void finalizeUpgrade(SimulatedCluster cluster) {
    new Operator(cluster, "a").execute(Admin::finalizeUpgradeAsync);
    cluster.runFor(Duration.ofSeconds(2));
  }
}
