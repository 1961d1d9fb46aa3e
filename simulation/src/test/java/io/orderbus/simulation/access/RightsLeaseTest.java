package io.orderbus.simulation.access;

import static io.orderbus.simulation.access.RightsCluster.ADMIN;
import static io.orderbus.simulation.access.RightsCluster.GATEWAY;
import static io.orderbus.simulation.access.RightsCluster.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.AppendResult;
import io.orderbus.client.Producer;
import io.orderbus.client.RightsAdmin;
import io.orderbus.client.RightsAdmin.Confirmation;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.RightsCommands.ReadRights;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.random.ControllerRollback;
import io.orderbus.simulation.scenario.RawConnection;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Link;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that have missed a change of the rights, and clusters without controllers. */
final class RightsLeaseTest {
  private static final Path RIGHTS_FILE = ServerHost.DATA_DIRECTORY.resolve("rights");

  private final RightsCluster rights = RightsCluster.start(_ -> {});
  private final SimulatedCluster cluster = rights.cluster();
  private final String ownerId = cluster.getMetadata().findStream(STREAM).orElseThrow().ownerId();

  @Test
  void brokerThatNoOtherCanDialForwardsNothingOfTheGateway() {
    ServerHost broker = rights.findFollower();
    ClientHost gateway = startClientOf("gateway", broker);
    Producer producer = rights.openProducer(gateway);
    cutBothWays(broker::equals, host -> host.getRole() == Role.CONTROLLER);
    cutBothWays(broker::equals, host -> host.getRole() == Role.BROKER && !isOwner(host));
    cluster.runFor(ofSeconds(1));
    ClientHost admin = rights.startClient("admin");
    cutBothWays(admin::equals, host -> host.equals(broker) || isOwner(host));

    Confirmation confirmation =
        rights.waitForResult(admin.getClient().getRightsAdmin().replaceRightsAsync(List.of(ADMIN)));

    assertThat(confirmation.unconfirmedNodeIds()).isEmpty();
    assertThat(confirmation.downNodeIds()).containsExactly(broker.getName());
    assertThat(appendRecord(producer)).isNotInstanceOf(AppendResult.Committed.class);
  }

  @Test
  void isolatedBrokerServesNoRead() {
    ServerHost broker = rights.findFollower();
    ClientHost gateway = startClientOf("gateway", broker);
    appendRecord(rights.openProducer(gateway));
    Predicate<Host> isIsolated = host -> host.equals(broker) || host.equals(gateway);
    cluster.getNetworkFaults().isolateHosts(isIsolated);

    assertThat(rights.applyRights(ADMIN).unconfirmedNodeIds()).isEmpty();

    assertThatThrownBy(
            () -> {
              StreamReader reader =
                  rights.waitForResult(gateway.getClient().openReaderAsync(STREAM, 0));
              cluster.runFor(ofSeconds(1));
              assertThat(reader.pollRecords((_, _, _) -> {}, 1)).isZero();
            })
        .hasMessageContaining("cannot confirm the clients' rights");
  }

  @Test
  @ExpectedToFail(
      value = "The broker has missed that the target is declared lost",
      withExceptions = AssertionError.class)
  void lostTargetRenewsNoLeaseOfAnIsolatedBroker() {
    ServerHost broker = rights.findFollower();
    ClientHost gateway = startClientOf("gateway", broker);
    List<ServerHost> targets = List.copyOf(cluster.getServers(Role.STORAGE).subList(0, 2));
    cluster.addServer(Role.STORAGE, targets.getFirst().getZone()).start();
    cluster.runFor(ofSeconds(2));
    cluster
        .getNetworkFaults()
        .isolateHosts(
            host ->
                host.equals(broker)
                    || host.equals(gateway)
                    || targets.stream().anyMatch(host::equals));
    cluster.runFor(ofSeconds(5));
    rights.waitForResult(
        rights.startAdmin().getAdmin().declareTargetLostAsync(targets.getFirst().getName()));

    assertThat(rights.applyRights(ADMIN).unconfirmedNodeIds()).isEmpty();

    assertThatThrownBy(
            () -> rights.waitForResult(gateway.getClient().getRightsAdmin().pollRightsAsync()))
        .hasMessageContaining("rights");
  }

  @Test
  @ExpectedToFail(value = "The status needs no lease", withExceptions = AssertionError.class)
  void isolatedBrokerServesNoStatusToARemovedClient() {
    ServerHost broker = rights.findFollower();
    ClientHost gateway = startClientOf("gateway", broker);
    cluster.getNetworkFaults().isolateHosts(host -> host.equals(broker) || host.equals(gateway));

    assertThat(rights.applyRights(ADMIN).unconfirmedNodeIds()).isEmpty();

    assertThatThrownBy(
            () -> rights.waitForResult(gateway.getClient().getAdmin().getClusterStatusAsync()))
        .hasMessageContaining("right");
  }

  @Test
  void subscriptionOutlastsAStallOfAllServers() {
    List<Class<?>> messageTypes = startSubscription(rights.findFollower());

    cluster.getServers().forEach(server -> server.getEventLoop().setPaused(true));
    cluster.runFor(ofSeconds(3));
    cluster.getServers().forEach(server -> server.getEventLoop().setPaused(false));
    appendRecord(rights.openProducer(rights.startClient("gateway")));
    cluster.runFor(ofSeconds(3));

    assertThat(messageTypes).contains(ClientMessage.Deliver.class);
  }

  @Test
  void majorityOfBrokersRenewsNoLeaseOfAnEndpoint() {
    RightsAdmin endpoint = rights.startAdmin().getRightsAdmin();
    rights.waitForResult(endpoint.pollRightsAsync());
    Predicate<Host> isCutOff = host -> host.getRole() == Role.BROKER && !host.getZone().equals("c");
    cutBothWays(isCutOff, host -> host.getRole() != Role.CLIENT && !isCutOff.test(host));
    cluster.runFor(ofSeconds(2));

    assertThat(rights.applyRights(ADMIN).unconfirmedNodeIds()).isEmpty();

    assertThat(rights.waitForResult(endpoint.pollRightsAsync()).clients()).containsExactly(ADMIN);
  }

  @Test
  void brokerOfAnEarlierReleaseRenewsNoLeaseOfAnEndpoint() {
    ServerHost broker = cluster.getServers(Role.BROKER).getFirst();
    broker.kill();
    cutBothWays(broker::equals, host -> host.getRole() != Role.CLIENT);
    broker.setWireVersions(new WireVersions(3, 4));
    broker.start();
    RightsAdmin endpoint = rights.startAdmin().getRightsAdmin();
    cluster.runFor(ofSeconds(2));

    rights.applyRights(ADMIN);

    assertThat(rights.waitForResult(endpoint.pollRightsAsync()).clients()).containsExactly(ADMIN);
  }

  @Test
  void closesTheConnectionOfABrokerThatStatesAnOlderVersion() {
    ServerHost owner = cluster.getServers(Role.BROKER).getFirst();
    var identity = new Identity(cluster.getClusterId(), Role.BROKER, "removed-broker");
    var stale = new RawConnection(cluster, rights.startClient("stale"), identity, owner);
    var current = new RawConnection(cluster, rights.startClient("current"), identity, owner);
    stale.send(new Message.Request(1, new ReadRights(0, /* allowsStale= */ true, 0)));
    current.send(new Message.Request(1, new ReadRights(0, true, Long.MAX_VALUE)));

    rights.applyRights(ADMIN);

    assertThat(stale.getDisconnectCount()).isEqualTo(1);
    assertThat(current.getDisconnectCount()).isZero();
  }

  @Test
  void controllerRefusesTheCommandOfABrokerWithOlderRights() {
    ServerHost broker = rights.findFollower();
    List<Heartbeat> heartbeats = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(broker.getName()) && message instanceof Heartbeat heartbeat) {
                heartbeats.add(heartbeat);
              }
            });
    cluster.runFor(ofSeconds(1));
    broker.kill();
    long baseVersion = cluster.getMetadata().getVersion();
    int streamId = cluster.getMetadata().findStream(STREAM).orElseThrow().streamId();
    rights.applyRights(ADMIN);

    var identity = new Identity(cluster.getClusterId(), Role.BROKER, broker.getName());
    var connection =
        new RawConnection(
            cluster, rights.startClient("stale"), identity, cluster.getServer("controller-a"));
    connection.send(heartbeats.getFirst());
    connection.send(new Message.Request(1, new Command.DeleteStream(baseVersion, streamId, false)));
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.getMetadata().findStream(STREAM).orElseThrow().isDeleting()).isFalse();
  }

  @Test
  void reportsTargetsOfTwoZonesThatLackTheChange() {
    cutBothWays(
        host -> host.getRole() == Role.STORAGE && !host.getZone().equals("a"),
        host -> host.getRole() == Role.CONTROLLER);
    cluster.runFor(ofSeconds(2));

    assertThat(rights.applyRights(ADMIN).unconfirmedNodeIds()).hasSize(2);
  }

  @Test
  void reportsABrokerThatIsDownUntilTheUpgradeIsFinalized() {
    RightsCluster old =
        RightsCluster.start(
            created ->
                created.getServers().forEach(each -> each.setWireVersions(new WireVersions(3, 5))));
    ServerHost broker = old.findFollower();
    broker.kill();

    assertThat(old.applyRights(ADMIN).unconfirmedNodeIds()).containsExactly(broker.getName());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void commitsWithoutControllersAndOneTarget(String zone) {
    rights.applyRights(ADMIN, GATEWAY);
    Producer producer = rights.openProducer(rights.startClient("gateway"));
    cluster.getServers(Role.CONTROLLER).forEach(Host::powerOff);
    cluster.getServers(Role.STORAGE).stream()
        .filter(target -> target.getZone().equals(zone))
        .forEach(Host::powerOff);

    for (int offset = 0; offset < 20; offset++) {
      cluster.runFor(ofSeconds(1).dividedBy(3));
      assertThat(appendRecord(producer)).isEqualTo(new AppendResult.Committed(offset));
    }
  }

  @Test
  void changeFailsNoWriteOfAnotherClient() {
    Producer producer = rights.openProducer(startClientOf("gateway", rights.findFollower()));
    var change = rights.startAdmin().getRightsAdmin().replaceRightsAsync(List.of(ADMIN, GATEWAY));

    for (int offset = 0; !change.isDone(); offset++) {
      long startNanos = cluster.getTimeNanos();
      assertThat(appendRecord(producer)).isEqualTo(new AppendResult.Committed(offset));
      assertThat(cluster.getTimeNanos() - startNanos).isLessThan(ofSeconds(1).toNanos() / 100);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptanceOfOlderMetadataKeepsTheChanges(boolean corruptsOneCopy) throws IOException {
    rights.applyRights(ADMIN, GATEWAY);
    Runnable backup = ControllerRollback.backUpControllers(cluster);
    var certificates = List.of(new RightsAdmin.Certificate("desk", "a1"));
    rights.waitForResult(
        rights.startAdmin().getRightsAdmin().revokeCertificatesAsync(certificates));
    rights.applyRights(ADMIN);
    cluster.getServers().forEach(Host::powerOff);
    backup.run();
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      target
          .getDisk()
          .replaceFile(
              ServerHost.DATA_DIRECTORY.resolve("accept-older-metadata"), ByteBuffer.allocate(0));
    }
    if (corruptsOneCopy) {
      cluster
          .getServers(Role.STORAGE)
          .getFirst()
          .getDisk()
          .replaceFile(RIGHTS_FILE, ByteBuffer.allocate(20));
    }

    cluster.getServers().forEach(Host::start);

    rights.verifyGatewayIsDenied();
    cluster.runFor(ofSeconds(5));
    assertThat(rights.getRights().revoked()).isEqualTo(certificates);
    assertThat(cluster.getMetadata().getRights().revocations()).hasSize(1);
    assertThat(cluster.getMetadata().getRights().grants().clients()).hasSize(1);
  }

  /** Returns a live list of what arrives. Unlike a reader, it never subscribes again. */
  private List<Class<?>> startSubscription(ServerHost broker) {
    int streamId = cluster.getMetadata().findStream(STREAM).orElseThrow().streamId();
    var identity = new Identity(cluster.getClusterId(), Role.CLIENT, "gateway");
    ClientHost host = rights.startClient("gateway");
    var loop =
        new SimulatedEventLoop(
            cluster.getSimulator(),
            error -> cluster.getViolations().report("the reader failed", error));
    List<Class<?>> messageTypes = new ArrayList<>();
    var link =
        new Link(
            loop,
            cluster
                .getNetwork()
                .createNetwork(host.getName(), loop, identity, RightsCluster.TIMEOUT),
            broker.getAddress(),
            message -> messageTypes.add(message.getClass()));
    cluster.waitUntil("a connection", ofSeconds(1), link::isConnected);
    link.send(new ClientMessage.Subscribe(1, streamId, 0, 0));
    link.send(new ClientMessage.GrantCredit(1, 1 << 20));
    cluster.runFor(ofSeconds(1));

    return messageTypes;
  }

  private ClientHost startClientOf(String name, ServerHost broker) {
    ClientHost client = cluster.startClient(broker.getZone()).restartWithName(name);
    cutBothWays(client::equals, host -> !host.equals(broker));
    return client;
  }

  private boolean isOwner(Host host) {
    return host.getName().equals(ownerId);
  }

  private void cutBothWays(Predicate<Host> first, Predicate<Host> second) {
    cluster.getNetworkFaults().cutBothWays(first, second);
  }

  private AppendResult appendRecord(Producer producer) {
    return rights.waitForResult(producer.appendRecordAsync(ByteBuffer.allocate(8)));
  }
}
