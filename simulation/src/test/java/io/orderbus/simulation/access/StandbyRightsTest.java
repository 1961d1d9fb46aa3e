package io.orderbus.simulation.access;

import static io.orderbus.simulation.access.RightsCluster.ADMIN;
import static io.orderbus.simulation.access.RightsCluster.GATEWAY;
import static io.orderbus.simulation.access.RightsCluster.STREAM;
import static io.orderbus.simulation.access.RightsCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.RightsAdmin.Certificate;
import io.orderbus.client.RightsAdmin.Grants;
import io.orderbus.client.RightsAdmin.PeerCluster;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Link;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StandbyRightsTest {
  private final RightsCluster primary = RightsCluster.start(_ -> {});
  private final Regions regions = new Regions(primary.cluster());
  private final RightsCluster standby = new RightsCluster(regions.standby);

  @BeforeEach
  void waitForMirror() {
    regions.waitForMirror(STREAM);
  }

  @Test
  void promotionDoesNotRestoreARemovedGateway() {
    primary.applyRights(ADMIN);
    regions.cutLink();

    promoteStandby();

    standby.verifyGatewayIsDenied();
  }

  @Test
  void changeNamesAStandbyThatIsCutOffUntilItIsForgotten() {
    primary.cluster().runFor(Duration.ofSeconds(1));
    Cancellable cut = regions.cutLink();

    List<PeerCluster> peers = primary.applyRights(ADMIN).peerClusters();

    assertThat(peers).hasSize(1);
    assertThat(peers.getFirst().brokerAddresses())
        .containsExactlyInAnyOrderElementsOf(
            regions.standby.getServers(Role.BROKER).stream()
                .map(broker -> broker.getAddress().toString())
                .toList());
    assertThat(standby.applyRights(ADMIN).peerClusters()).hasSize(1).isNotEqualTo(peers);
    primary.waitForResult(
        primary.startAdmin().getRightsAdmin().forgetPeerClusterAsync(peers.getFirst().id()));
    assertThat(primary.applyRights(ADMIN).peerClusters()).isEmpty();
    cut.cancel();
    primary.cluster().runFor(Duration.ofSeconds(5));
    assertThat(primary.applyRights(ADMIN).peerClusters()).isEqualTo(peers);
  }

  @Test
  void refusesASwitchoverToAReleaseWithoutStoredRights() {
    primary.applyRights(ADMIN);
    SimulatedCluster cluster = primary.cluster();
    Host host = primary.startClient("standby");
    var loop =
        new SimulatedEventLoop(
            cluster.getSimulator(),
            error -> cluster.getViolations().report("the standby failed", error));
    var identity = new Identity(cluster.getClusterId(), Role.BROKER, "standby-broker");
    var link =
        new Link(
            loop,
            cluster
                .getNetwork()
                .createNetwork(host.getName(), loop, identity, TIMEOUT, new WireVersions(3, 4)),
            primary.findFollower().getAddress());
    cluster.waitUntil("a connection", TIMEOUT, link::isConnected);

    var result = new CompletableFuture<Result>();
    link.call(new Command.StartHandover(0, 1, List.of()), TIMEOUT.toNanos(), result::complete);

    assertThat(primary.waitForResult(result).toString()).contains("upgrade it first");
  }

  @Test
  void changeAtTheStandbyReachesThePrimary() {
    primary.applyRights(ADMIN, GATEWAY);

    standby.applyRights(ADMIN);

    primary.verifyGatewayIsDenied();
  }

  @Test
  void keepsTheLaterRightsAndAllRevocationsOfTwoPrimaries() {
    var first = new Certificate("gateway", "a1");
    var second = new Certificate("gateway", "b2");
    Cancellable cut = regions.cutLink();
    primary.applyRights(ADMIN, GATEWAY);
    revokeCertificate(primary, first);
    promoteStandby();
    standby.applyRights(ADMIN);
    revokeCertificate(standby, second);

    cut.cancel();
    primary.cluster().runFor(Duration.ofSeconds(15));

    assertThat(standby.getRights().clients()).containsExactly(ADMIN);
    assertThat(standby.getRights().revoked()).containsExactly(first, second);
    assertThat(primary.getRights()).isEqualTo(standby.getRights());
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, -1"})
  void oldPrimaryDoesNotRestoreAGatewayThroughAnOperatorsClock(
      int firstOffsetHours, int secondOffsetHours) {
    Cancellable cut = regions.cutLink();
    primary.applyRights(Duration.ofHours(firstOffsetHours), ADMIN, GATEWAY);
    promoteStandby();
    standby.applyRights(Duration.ofHours(secondOffsetHours), ADMIN);

    cut.cancel();
    primary.cluster().runFor(Duration.ofSeconds(15));

    standby.verifyGatewayIsDenied();
  }

  @Test
  void copiesATableAtItsLimitsThroughARestartOfEverything() {
    String padding = "x".repeat(Limits.MAX_NAME_LENGTH - 8);
    List<Certificate> certificates =
        IntStream.range(0, Limits.MAX_REVOCATIONS)
            .mapToObj(index -> new Certificate(padding, "f%039x".formatted(index)))
            .toList();
    Grants[] clients =
        new Grants[Limits.MAX_GRANT_BYTES / (Limits.MAX_NAME_LENGTH + Integer.BYTES)];
    Arrays.setAll(
        clients,
        index ->
            new Grants(padding + "%08d".formatted(index), List.of(), List.of(), List.of(), true));
    clients[0] = ADMIN;
    primary.waitForResult(
        primary.startAdmin().getRightsAdmin().revokeCertificatesAsync(certificates));
    assertThatThrownBy(() -> revokeCertificate(primary, new Certificate("gateway", "1")))
        .hasMessageContaining("remove the client's rights instead");
    primary.applyRights(clients);

    primary.cluster().getServers().forEach(Host::powerOff);
    primary.cluster().getServers().forEach(Host::start);

    primary.verifyGatewayIsDenied();
    assertThat(standby.getRights().clients()).hasSameSizeAs(clients);
    assertThat(standby.getRights().revoked()).hasSameSizeAs(certificates);
  }

  @Test
  void newStandbyNeverServesARemovedGateway() {
    primary.applyRights(ADMIN);

    var other = new Regions(primary.cluster(), "other-");
    other.waitForMirror(STREAM);

    RightsCluster added = new RightsCluster(other.standby);
    assertThatThrownBy(
            () ->
                added.waitForResult(
                    added.startClient("gateway").getClient().openReaderAsync(STREAM, 0)))
        .hasMessageContaining("has no right");
  }

  private void promoteStandby() {
    primary.cluster().runFor(Duration.ofSeconds(3));
    standby.waitForResult(standby.startAdmin().getAdmin().promoteStandbyAsync());
    regions.waitForPromotedStreams();
  }

  private static void revokeCertificate(RightsCluster rights, Certificate certificate) {
    rights.waitForResult(
        rights.startAdmin().getRightsAdmin().revokeCertificatesAsync(List.of(certificate)));
  }
}
