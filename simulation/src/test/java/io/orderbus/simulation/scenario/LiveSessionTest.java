package io.orderbus.simulation.scenario;

import static io.orderbus.client.ProducerEvent.Type.OPENED;
import static io.orderbus.client.ProducerEvent.Type.SESSION_TIMEOUT;
import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.protocol.message.Command.OpenProducer;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TracingReader;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Idle producers in all zones keep the shortest session timeout through overload and faults. */
final class LiveSessionTest {
  enum PathFault {
    OWNER_CUT_FROM_BROKERS,
    OWNER_CUT_FROM_SERVERS,
    OWNER_ISOLATED,
    OWNER_PORT_BLOCKED,
    FOLLOWER_CUT_FROM_OWNER,
    FOLLOWER_CUT_FROM_SERVERS
  }

  private static final Duration TIMEOUT = ofSeconds(1);
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withSessionTimeout(TIMEOUT);

  private SimulatedCluster cluster;
  private NetworkFaults network;
  private StreamHistory stream;
  private ServerHost owner;
  private ServerHost follower;
  private List<ClientHost> clients;
  private TracingReader reader;

  @Test
  void endsOnlySilentSessionsOnTimeWithLongestFailureTimeout() {
    startCluster(ofSeconds(10));
    verifyNoSessionEnds();

    clients.forEach(Host::powerOff);
    cluster.runFor(TIMEOUT.minusMillis(200));
    assertThat(countTimeouts()).isZero();
    cluster.runFor(ofMillis(300));
    assertThat(countTimeouts()).isEqualTo(clients.size());
  }

  @ParameterizedTest
  @EnumSource
  void keepsSessionsThroughFaultWithDefaultFailureTimeout(PathFault kind) {
    startCluster(ofMillis(200));
    verifyNoSessionEndsDuring(kind, ofSeconds(5));
  }

  @ParameterizedTest
  @EnumSource
  void keepsSessionsThroughFaultWithLongFailureTimeout(PathFault kind) {
    startCluster(ofSeconds(2));
    verifyNoSessionEndsDuring(kind, ofMillis(1500));
    verifyNoSessionEndsDuring(kind, ofSeconds(20));
  }

  @Test
  void keepsSessionsWhileOtherProducersSaturateLinkToOwner() {
    startCluster(ofMillis(200));
    cluster.getNetwork().setHighWatermarkBytes(1 << 20);
    network.limitListenPort(follower::equals, owner::equals, 500_000);
    ClientHost bulkClient = cluster.startClient(follower.getZone());
    network.cutBothWays(bulkClient::equals, host -> !host.equals(follower));

    for (int index = 0; index < 12; index++) {
      bulkClient.openProducer(stream, "bulk-" + index).startLoad(ofMillis(100), 1, 100_000);
    }

    verifyNoSessionEnds();
    assertThat(cluster.getOwner(stream)).isEqualTo(owner);
  }

  @Test
  void keepsSessionsWhileNoControllerCanReplaceBlockedOwner() {
    startCluster(ofMillis(200));
    cluster.getServers(Role.CONTROLLER).forEach(Host::kill);

    verifyNoSessionEndsDuring(PathFault.OWNER_PORT_BLOCKED, ofSeconds(10));
  }

  @Test
  @ExpectedToFail("The only broker cannot tell a blocked port from the end of all its clients")
  void keepsSessionsWhilePortOfOnlyBrokerIsBlocked() {
    startCluster(ofMillis(200));
    cluster.getServers(Role.BROKER).stream()
        .filter(host -> !host.equals(owner))
        .forEach(Host::kill);
    cluster.runFor(ofSeconds(1));

    verifyNoSessionEndsDuring(PathFault.OWNER_PORT_BLOCKED, ofSeconds(10));
  }

  @Test
  void startsTimerOnlyWhenOpenHasCommitted() {
    startCluster(ofMillis(200));
    AtomicBoolean hasSentOpen = new AtomicBoolean();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Request(_, OpenProducer _) && !hasSentOpen.getAndSet(true)) {

                setDisksHung(true);
                cluster.schedule(TIMEOUT.plusMillis(200).toNanos(), () -> setDisksHung(false));
              }
            });

    RecordingProducer producer =
        clients.getFirst().openProducer(stream, "late", /* usesCursor= */ false, OPTIONS);

    verifyNoSessionEnds();
    assertThat(producer.isOpen()).isTrue();
  }

  private void setDisksHung(boolean hung) {
    cluster.getServers(Role.STORAGE).forEach(target -> target.getDisk().setHung(hung));
  }

  private void startCluster(Duration failureTimeout) {
    cluster =
        new SimulatedCluster(
            1, LoadedCluster.FULL_SIZE_WAL, created -> created.setFailureTimeout(failureTimeout));
    network = cluster.getNetworkFaults();
    // The first assignment waits for brokers that are starting.
    cluster.runFor(failureTimeout.multipliedBy(6));
    stream = cluster.createStream("orders");
    owner = cluster.getOwner(stream);
    follower = cluster.getServer(owner.getZone().equals("b") ? "broker-c1" : "broker-b1");
    clients = ZONES.stream().map(cluster::startClient).toList();
    clients.forEach(
        client -> client.openProducer(stream, client.getName(), /* usesCursor= */ false, OPTIONS));
    reader =
        cluster
            .startClient(owner.getZone())
            .openReader(stream, ReaderOptions.fromOffset(0).withProducerEvents());
    cluster.runFor(ofSeconds(2));
    assertThat(reader.getTrace().getEvents())
        .map(ProducerEvent::type)
        .containsExactly(OPENED, OPENED, OPENED);
  }

  private void verifyNoSessionEndsDuring(PathFault kind, Duration duration) {
    Cancellable fault =
        switch (kind) {
          case OWNER_CUT_FROM_BROKERS -> network.cutBothWays(owner::equals, hasRole(Role.BROKER));
          case OWNER_CUT_FROM_SERVERS ->
              network.cutBothWays(owner::equals, ServerHost.class::isInstance);
          case OWNER_ISOLATED -> network.isolateHosts(owner::equals);
          case OWNER_PORT_BLOCKED -> network.blockListenPort(_ -> true, owner::equals);
          case FOLLOWER_CUT_FROM_OWNER -> network.cutOneWay(follower::equals, owner::equals);
          case FOLLOWER_CUT_FROM_SERVERS ->
              network.cutBothWays(follower::equals, ServerHost.class::isInstance);
        };
    cluster.runFor(duration);
    fault.cancel();
    verifyNoSessionEnds();
  }

  private void verifyNoSessionEnds() {
    cluster.runFor(ofSeconds(6));
    cluster.waitUntil("the reader catches up", RESUME_LIMIT, reader::isCaughtUp);
    assertThat(countTimeouts()).isZero();
  }

  private long countTimeouts() {
    return reader.getTrace().getEvents().stream()
        .filter(event -> event.type() == SESSION_TIMEOUT)
        .count();
  }
}
