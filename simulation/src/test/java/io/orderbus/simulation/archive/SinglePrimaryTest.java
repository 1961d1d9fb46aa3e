package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.random.ControllerRollback;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Of two clusters that reach each other, one takes appends. Both start with 10 records. */
final class SinglePrimaryTest {
  private final ArchiveCluster east = new ArchiveCluster();
  private final Regions regions = new Regions(east.cluster);
  private final ArchiveCluster west = new ArchiveCluster(regions.standby);

  @BeforeEach
  void copyRecords() {
    east.appendObjects(east.openProducer("gateway"), 1);
    regions.verifyMirror(STREAM, 10);
  }

  /** The link is down, so only east's own targets can tell it. */
  @Test
  void oldPrimaryStaysStandbyOnOlderMetadata() throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(east.cluster);
    regions.switchOver(west.cluster);
    regions.cutLink();

    east.startOnBackup(backup);
    waitForOrigin(east);

    assertThatThrownBy(() -> east.openProducer("gateway")).hasMessageContaining("standby");
    assertThat(east.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  @Test
  void primaryStaysPrimaryOnBackupFromItsTimeAsStandby() throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(west.cluster);
    regions.switchOver(west.cluster);

    west.startOnBackup(backup);
    waitForOrigin(west);

    verifyReplication(west, /* endOffset= */ 20);
  }

  @Test
  void promotedClusterStaysPrimaryOnOlderMetadata() throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(west.cluster);
    Cancellable cut = regions.cutLink();
    regions.promoteStandby();
    west.appendObjects(west.openProducer("gateway"), 1);

    west.startOnBackup(backup);
    west.cluster.runFor(ofSeconds(5));
    regions.waitForWritableStreams(west.cluster);
    cut.cancel();

    regions.waitForRole(east.cluster, ClusterRole.FENCED);
    west.appendObjects(west.openProducer("gateway"), 1);
    assertThat(west.readRecords(0)).isEqualTo(listRecords("old", 0, 30));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsOfBothFindPrimaryOnOlderMetadata(boolean targetsLackTerm) throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(east.cluster);
    Runnable targetBackup = backUpTargetsAfterChange();
    regions.switchOver(west.cluster);
    east.cluster.runFor(ofSeconds(2));
    regions.switchOver(east.cluster);

    east.startOnBackup(targetsLackTerm ? runBoth(backup, targetBackup) : backup);
    waitForOrigin(east);

    verifyReplication(east, /* endOffset= */ 20);
  }

  @Test
  void oldPrimaryIsFencedIfItsTargetsLackTheTermToo() throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(east.cluster);
    Runnable targetBackup = backUpTargetsAfterChange();
    regions.switchOver(west.cluster);

    east.startOnBackup(runBoth(backup, targetBackup));
    east.cluster.runFor(ofSeconds(10));

    assertThat(east.cluster.getMetadata().getTerm().role()).isEqualTo(ClusterRole.FENCED);
  }

  @Test
  @ExpectedToFail(
      value = "Only the peer knows the term, and a backup of term 0 does not know the peer",
      withExceptions = AssertionError.class)
  void oldPrimaryTakesNoAppendIfItsTargetsLackTheTermToo() throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(east.cluster);
    Runnable targetBackup = backUpTargetsAfterChange();
    regions.switchOver(west.cluster);
    regions.cutLink();

    east.startOnBackup(runBoth(backup, targetBackup));
    waitForOrigin(east);

    assertThatThrownBy(() -> east.appendRecords(east.openProducer("gateway"), 1))
        .hasMessageContaining("standby");
  }

  @Test
  @ExpectedToFail(value = "A term holds one peer", withExceptions = AssertionError.class)
  void oldPrimaryIsFencedAfterASwitchoverToANewStandby() {
    east.cluster.getServers().forEach(ServerHost::kill);
    regions.promoteStandby();
    var rebuilt = new Regions(west.cluster, "north-");
    rebuilt.verifyMirror(STREAM, 10);
    rebuilt.switchOver(rebuilt.standby);

    east.cluster.getServers().forEach(ServerHost::start);
    east.cluster.runFor(ofSeconds(15));

    assertThat(east.cluster.getMetadata().getTerm().role()).isEqualTo(ClusterRole.FENCED);
  }

  @Test
  void promotionIsRefusedWhilePrimaryLacksControllerQuorum() {
    stopTwoControllers(east);
    east.cluster.runFor(ofSeconds(8));

    verifyPromotionIsRefused();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void promotionIsRefusedWhileOneZoneReachesThePrimary(String zone) {
    east.cluster
        .getNetworkFaults()
        .cutBothWays(
            east.cluster::hasHost,
            host -> west.cluster.hasHost(host) && !host.getZone().equals(zone));
    east.cluster.runFor(ofSeconds(8));

    verifyPromotionIsRefused();
  }

  @Test
  void promotionSucceedsWithAZoneOfTheStandbyDown() {
    regions.cutLink();
    west.cluster.getServers().stream()
        .filter(server -> server.getZone().equals("c"))
        .forEach(ServerHost::kill);

    regions.promoteStandby();

    west.appendRecords(west.openProducer("gateway"), 1);
    assertThat(west.cluster.getMetadata().getTerm().role()).isEqualTo(ClusterRole.PROMOTED);
  }

  @Test
  void promotionIsRefusedAfterLossOfAnyOneBrokerOfThePrimary() {
    for (ServerHost broker : east.cluster.getServers(Role.BROKER)) {
      broker.kill();
      verifyPromotionIsRefused();
      broker.start();
      east.cluster.runFor(ofSeconds(2));
    }
  }

  @Test
  void oldPrimaryWithoutControllerQuorumStopsOnceItMeetsThePromotedCluster() {
    Producer producer = east.openProducer("gateway");
    Cancellable cut = regions.cutLink();
    List<ServerHost> stopped = stopTwoControllers(east);
    regions.promoteStandby();
    assertThat(east.waitForResult(producer.appendRecordAsync(new byte[1])))
        .isEqualTo(new AppendResult.Committed(10));

    cut.cancel();
    east.cluster.runFor(ofSeconds(7));

    assertThat(east.waitForResult(producer.appendRecordAsync(new byte[1])))
        .isInstanceOf(AppendResult.Rejected.class);
    new Operator(east.cluster, "a").waitForProblem("standby_stopped");
    stopped.forEach(ServerHost::start);
    regions.waitForRole(east.cluster, ClusterRole.FENCED);
    assertThat(east.waitForResult(east.client.getEndOffsetAsync(STREAM))).isEqualTo(11);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterOfTwoPromotionsDuringHandoverWins(boolean isStandbyLater) {
    var _ = regions.startSwitchover(west.cluster);
    regions.waitForRole(east.cluster, ClusterRole.HANDING_OVER);
    Cancellable cut = regions.cutLink();
    ArchiveCluster earlier = isStandbyLater ? east : west;
    ArchiveCluster later = isStandbyLater ? west : east;
    regions.promoteCluster(earlier.cluster);
    regions.promoteCluster(later.cluster);

    cut.cancel();
    east.cluster.runFor(ofSeconds(10));

    assertThat(earlier.cluster.getMetadata().getTerm().role()).isEqualTo(ClusterRole.FENCED);
    assertThat(later.cluster.getMetadata().getTerm().role()).isEqualTo(ClusterRole.PROMOTED);
  }

  @Test
  void clientOfBothFindsRestartedPrimaryWhoseBrokersHaveTheKeyPrimary() {
    east.cluster.setPrimaryAddresses(
        west.cluster.getServers(Role.BROKER).stream().map(ServerHost::getAddress).toList());
    List<ServerHost> stopped = stopTwoControllers(east);
    east.restartBrokers();
    OrderbusClient client = regions.startClientOfBoth("a").getClient();
    var _ = client.getEndOffsetAsync(STREAM);
    east.cluster.runFor(ofSeconds(1));

    stopped.forEach(ServerHost::start);
    east.cluster.runFor(ofSeconds(10));

    assertThat(east.waitForResult(client.getEndOffsetAsync(STREAM))).isEqualTo(10);
  }

  /** The targets' backup has a later change than that of the controllers. */
  private Runnable backUpTargetsAfterChange() {
    east.setRetention(ofDays(1));
    east.cluster.runFor(ofSeconds(2));
    return ControllerRollback.backUpServers(east.cluster, Role.STORAGE);
  }

  private static Runnable runBoth(Runnable first, Runnable second) {
    return () -> {
      first.run();
      second.run();
    };
  }

  private static List<ServerHost> stopTwoControllers(ArchiveCluster region) {
    List<ServerHost> stopped = region.cluster.getServers(Role.CONTROLLER).subList(0, 2);
    stopped.forEach(ServerHost::kill);
    return stopped;
  }

  private static void waitForOrigin(ArchiveCluster region) {
    region.cluster.runFor(ofSeconds(3));
    region.cluster.waitUntil(
        "the takeover after the loss",
        TIMEOUT,
        () ->
            !region.getMetadata().getOrigins().isEmpty()
                && region.getMetadata().isTakeoverComplete());
  }

  private void verifyPromotionIsRefused() {
    assertThatThrownBy(() -> west.waitForResult(west.client.getAdmin().promoteStandbyAsync()))
        .hasMessageContaining("the primary still answers");
  }

  private void verifyReplication(ArchiveCluster primary, long endOffset) {
    OrderbusClient client = regions.startClientOfBoth("a").getClient();
    primary.cluster.runFor(ofSeconds(6));
    primary.appendObjects(east.waitForResult(client.openProducerAsync(STREAM, "gateway")), 1);
    regions.verifyMirror(STREAM, endOffset);
  }
}
