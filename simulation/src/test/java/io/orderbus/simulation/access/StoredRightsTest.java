package io.orderbus.simulation.access;

import static io.orderbus.simulation.access.RightsCluster.ADMIN;
import static io.orderbus.simulation.access.RightsCluster.GATEWAY;
import static io.orderbus.simulation.access.RightsCluster.STREAM;
import static io.orderbus.simulation.access.RightsCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.AppendResult;
import io.orderbus.client.Producer;
import io.orderbus.client.RightsAdmin;
import io.orderbus.client.RightsAdmin.Confirmation;
import io.orderbus.client.RightsAdmin.Grants;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.fixture.StoredFormats;
import io.orderbus.simulation.scenario.RawConnection;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Identity;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node's file still lists the gateway, which the stored rights omit. */
final class StoredRightsTest {
  private final RightsCluster rights = RightsCluster.start(_ -> {});
  private final SimulatedCluster cluster = rights.cluster();

  @Test
  void endsAnOpenProducerAndRestoresItsRight() {
    ClientHost gateway = rights.startClient("gateway");
    Producer producer = rights.openProducer(gateway);

    Confirmation confirmation = rights.applyRights(ADMIN);

    assertThat(confirmation.confirmedNodeIds()).hasSize(9);
    assertThat(rights.waitForResult(appendRecord(producer)))
        .isInstanceOf(AppendResult.Rejected.class);
    rights.applyRights(ADMIN, GATEWAY);
    assertThat(rights.waitForResult(appendRecord(rights.openProducer(gateway))))
        .isEqualTo(new AppendResult.Committed(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void namesAZoneThatFailsDuringTheChange(String zone) {
    RightsAdmin admin = rights.startAdmin().getRightsAdmin();
    rights.waitForResult(admin.getRightsAsync());
    List<ServerHost> servers =
        cluster.getServers().stream().filter(server -> server.getZone().equals(zone)).toList();

    CompletableFuture<Confirmation> change = admin.replaceRightsAsync(List.of(ADMIN));
    cluster.runFor(Duration.ofMillis(2));
    servers.forEach(Host::powerOff);

    Confirmation confirmation = rights.waitForResult(change);
    assertThat(confirmation.unconfirmedNodeIds()).isEmpty();
    assertThat(confirmation.downNodeIds())
        .containsExactlyInAnyOrderElementsOf(servers.stream().map(Host::getName).toList());
    servers.forEach(Host::start);
    rights.verifyGatewayIsDenied();
  }

  @Test
  void reachesABrokerThatIsCutOffFromTheControllers() {
    ServerHost broker = rights.findFollower();
    cutFromControllers(broker);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(rights.applyRights(ADMIN).confirmedNodeIds()).contains(broker.getName());

    rights.verifyGatewayIsDenied();
  }

  @Test
  void isolatedBrokerForwardsNothingOfTheGatewayAfterItReturns() {
    ServerHost broker = rights.findFollower();
    ClientHost gateway = rights.startClient("gateway");
    // A close needs no lookup, so the broker can forward it at once.
    List<Producer> producers =
        IntStream.range(0, 200)
            .mapToObj(index -> gateway.getClient().openProducerAsync(STREAM, "gateway-" + index))
            .map(rights::waitForResult)
            .toList();
    NetworkFaults faults = cluster.getNetworkFaults();
    cutFromControllers(broker);
    faults.cutBothWays(gateway::equals, host -> !host.equals(broker));
    Cancellable isolation =
        faults.isolateHosts(host -> host.equals(broker) || host.equals(gateway));
    assertThat(rights.applyRights(ADMIN).downNodeIds()).containsExactly(broker.getName());

    // The rights arrive one round trip after the new connection has opened.
    faults.addDelay(host -> host.getRole() == Role.BROKER, broker::equals, () -> 50_000_000);
    String ownerId = cluster.getMetadata().findStream(STREAM).orElseThrow().ownerId();
    faults.cutBothWays(
        broker::equals, host -> !host.equals(gateway) && !host.getName().equals(ownerId));
    isolation.cancel();
    List<Message> forwardedCommands = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(broker.getName())
                  && message instanceof Message.Request(_, Command.CloseProducer _)) {
                forwardedCommands.add(message);
              }
            });
    for (Producer producer : producers) {
      var _ = producer.closeAsync();
      cluster.runFor(Duration.ofMillis(10));
    }

    assertThatThrownBy(() -> rights.openProducer(gateway))
        .hasMessageContaining("cannot confirm the clients' rights");
    assertThat(forwardedCommands).isEmpty();
  }

  @Test
  void pollsNoRightsFromAZoneThatIsCutOff() {
    RightsAdmin endpoint = rights.startAdmin().getRightsAdmin();
    rights.waitForResult(endpoint.pollRightsAsync());
    cluster
        .getNetworkFaults()
        .cutBothWays(
            host -> host.getRole() != Role.CLIENT && host.getZone().equals("a"),
            host -> host.getRole() != Role.CLIENT && !host.getZone().equals("a"));
    cluster.runFor(Duration.ofSeconds(2));

    rights.applyRights(ADMIN);

    assertThat(rights.waitForResult(endpoint.pollRightsAsync()).clients()).containsExactly(ADMIN);
  }

  @Test
  void pollsTheRightsWithinALeaseWithoutAQuorumAndOneBroker() {
    rights.applyRights(ADMIN);
    cluster.getServers(Role.CONTROLLER).forEach(Host::powerOff);
    rights.findFollower().powerOff();

    CompletableFuture<RightsAdmin.Rights> poll =
        rights.startAdmin().getRightsAdmin().pollRightsAsync();

    assertThat(cluster.waitForResult("a poll", RightsAdmin.LEASE.dividedBy(2), poll).clients())
        .containsExactly(ADMIN);
  }

  @Test
  void restartedBrokerDoesNotServeWithTheMetadataOfALaggingController() {
    ServerHost broker = rights.findFollower();
    ServerHost controller = cluster.getServer("controller-" + broker.getZone());
    ClientHost gateway = rights.startClient("gateway");
    broker.kill();
    Predicate<Host> isCutOff =
        host -> host.equals(broker) || host.equals(controller) || host.equals(gateway);
    cluster.getNetworkFaults().isolateHosts(isCutOff);
    cluster.runFor(Duration.ofSeconds(2));
    rights.applyRights(ADMIN);

    broker.start();
    cluster.runFor(Duration.ofSeconds(2));

    assertThatThrownBy(() -> rights.waitForResult(gateway.getClient().getEndOffsetAsync(STREAM)))
        .hasMessageContaining("has yet to read the clients' rights");
  }

  @Test
  void restartedBrokerGetsTheRightsFromAnotherWithoutAQuorum() {
    rights.applyRights(ADMIN);
    cluster.getServers(Role.CONTROLLER).stream().limit(2).forEach(Host::kill);
    ServerHost broker = rights.findFollower();
    broker.kill();
    broker.start();
    cluster.runFor(Duration.ofSeconds(3));
    ClientHost gateway = rights.startClient("gateway");
    cluster.getNetworkFaults().cutBothWays(gateway::equals, host -> !host.equals(broker));

    assertThatThrownBy(() -> rights.openProducer(gateway)).hasMessageContaining("has no right");
    assertThatThrownBy(() -> rights.applyRights(ADMIN, GATEWAY)).hasMessageContaining("quorum");
  }

  @Test
  void keepsTheRightsThroughARestartOfEverythingAndShowsTheStatusMeanwhile() {
    rights.applyRights(ADMIN);
    cluster.getServers().forEach(Host::powerOff);
    cluster.getServers(Role.BROKER).forEach(Host::start);
    rights.waitForResult(rights.startAdmin().getAdmin().getClusterStatusAsync());

    CompletableFuture<Producer> open =
        rights.startClient("gateway").getClient().openProducerAsync(STREAM, "gateway");
    cluster.runFor(Duration.ofSeconds(1));

    cluster.getServers().stream().filter(server -> !server.isRunning()).forEach(Host::start);

    assertThatThrownBy(() -> rights.waitForResult(open)).hasMessageContaining("has no right");
    assertThat(rights.getRights().clients()).containsExactly(ADMIN);
  }

  @Test
  void refusesALockoutAndAnInvalidPattern() {
    var invalid = new Grants("gateway", List.of("orders"), List.of(), List.of(), false);

    assertThatThrownBy(() -> rights.applyRights(GATEWAY)).hasMessageContaining("lock out");
    assertThatThrownBy(() -> rights.applyRights(ADMIN, invalid))
        .hasMessageContaining("expected STREAM/PRODUCER");

    assertThat(rights.getRights().changeTime()).isEmpty();
  }

  @Test
  void changeWithTheLatestTimeDoesNotBlockLaterChanges() {
    var onlyAdmin = new RightsTable.ClientGrants("admin", List.of(), List.of(), List.of("*"), true);
    var latest = new RightsTable.Grants(Limits.MAX_GRANT_TIME_MILLIS, 0, List.of(onlyAdmin));
    var command =
        new StoreRights(cluster.getMetadata().getVersion(), new RightsTable(latest, List.of(), 0));
    var identity = new Identity(cluster.getClusterId(), Role.CLIENT, "admin");
    new RawConnection(cluster, rights.startClient("admin"), identity, rights.findFollower())
        .send(new Message.Request(1, command));
    cluster.runFor(Duration.ofSeconds(1));

    rights.applyRights(ADMIN, GATEWAY);

    assertThat(rights.getRights().clients()).containsExactly(ADMIN, GATEWAY);
  }

  @Test
  void storesNothingUntilTheUpgradeIsFinalized() {
    RightsCluster old =
        RightsCluster.start(
            created ->
                created.getServers().forEach(each -> each.setWireVersions(new WireVersions(3, 4))));
    assertThatThrownBy(() -> old.applyRights(ADMIN)).hasMessageContaining("earlier release");
    assertThatThrownBy(() -> old.waitForResult(old.startAdmin().getRightsAdmin().pollRightsAsync()))
        .hasMessageContaining("earlier release");

    for (ServerHost server : old.cluster().getServers()) {
      server.setWireVersions(WireVersions.CURRENT);
      server.kill();
      server.start();
      old.cluster().runFor(Duration.ofSeconds(2));
      old.openProducer(old.startClient("gateway"));
    }
    assertThatThrownBy(() -> old.applyRights(ADMIN)).hasMessageContaining("finalize-upgrade");
    assertThat(StoredFormats.listFormatsOfSchema(old.cluster(), 5)).isEmpty();

    old.cluster()
        .waitForResult(
            "the finalization", TIMEOUT, old.startAdmin().getAdmin().finalizeUpgradeAsync());
    old.applyRights(ADMIN);
    old.verifyGatewayIsDenied();
    assertThat(StoredFormats.listFormatsOfSchema(old.cluster(), 5)).isNotEmpty();
  }

  private void cutFromControllers(ServerHost broker) {
    cluster
        .getNetworkFaults()
        .cutBothWays(broker::equals, host -> host.getRole() == Role.CONTROLLER);
  }

  private static CompletableFuture<AppendResult> appendRecord(Producer producer) {
    return producer.appendRecordAsync(ByteBuffer.allocate(8));
  }
}
