package io.orderbus.simulation.scenario;

import static io.orderbus.client.ProducerEvent.Type.OPENED;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TracingReader;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.Cancellable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clients of an idle stream leave an owner that gets no metadata about its replacement. */
final class DeposedOwnerTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final NetworkFaults network = cluster.getNetworkFaults();
  private final StreamHistory stream = cluster.createStream("orders");
  private final ServerHost owner = cluster.getOwner(stream);
  private final ClientHost client = cluster.startClient(owner.getZone());
  private final TracingReader reader =
      client.openReader(stream, ReaderOptions.fromOffset(0).withProducerEvents());

  @BeforeEach
  void waitUntilStreamIsIdle() {
    client.openProducer(
        stream,
        "idle",
        /* usesCursor= */ false,
        ProducerOptions.DEFAULT.withSessionTimeout(ofSeconds(1)));
    cluster.runFor(ofSeconds(12));
  }

  @AfterEach
  void verifyHistories() {
    network.healAll();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesClientsWhenOwnerLosesOnlyTheControllers(boolean hasReconnectedToTargets) {
    if (hasReconnectedToTargets) {
      // Without controllers, the owner cannot replace its segment.
      cluster.getServers(Role.CONTROLLER).forEach(host -> host.setPaused(true));
      network.resetConnections(owner::equals, hasRole(Role.STORAGE));
      cluster.runFor(ofMillis(100));
      cluster.getServers(Role.CONTROLLER).forEach(host -> host.setPaused(false));
      cluster.runFor(ofSeconds(12));
    }

    network.cutBothWays(owner::equals, hasRole(Role.CONTROLLER));
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.getOwner(stream)).isNotEqualTo(owner);
    verifyClientsFollowStream();
  }

  @Test
  void keepsClientsAwayWhenIsolatedOwnerRegainsOnlyTheTargets() {
    Cancellable isolation = network.isolateHosts(owner::equals);
    network.cutBothWays(owner::equals, hasRole(Role.CONTROLLER));
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getOwner(stream)).isNotEqualTo(owner);

    isolation.cancel();
    cluster.runFor(ofSeconds(6));

    verifyClientsFollowStream();
  }

  @Test
  void servesAfterReconnectionToTargetsWithoutControllers() {
    network.isolateHosts(hasRole(Role.CONTROLLER));
    network.resetConnections(owner::equals, hasRole(Role.STORAGE));
    cluster.runFor(ofSeconds(3));

    verifyClientsFollowStream();
  }

  private void verifyClientsFollowStream() {
    String otherZone = owner.getZone().equals("a") ? "b" : "a";
    RecordingProducer producer = cluster.startClient(otherZone).openProducer(stream, "other");
    cluster.waitUntil("the open", RESUME_LIMIT, producer::isOpen);
    cluster.waitUntil("the commit", RESUME_LIMIT, producer.append(1, 200)::isCommitted);
    cluster.waitUntil("the tail read", ofMillis(50), reader::isCaughtUp);
    assertThat(reader.getTrace().getEvents())
        .map(ProducerEvent::type)
        .containsExactly(OPENED, OPENED);
  }
}
