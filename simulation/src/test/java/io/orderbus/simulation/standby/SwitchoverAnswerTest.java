package io.orderbus.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.NamedReaders;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a switchover tells the operator, and which of the operator's settings it keeps. */
final class SwitchoverAnswerTest {
  private static final String NAME = "orders";

  private final SimulatedCluster east = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = east.createStream(NAME);
  private final Regions regions = new Regions(east);
  private final SimulatedCluster west = regions.standby;

  @BeforeEach
  void waitForMirror() {
    regions.waitForMirror(NAME);
    east.runFor(Duration.ofSeconds(1));
  }

  @Test
  void outcomeIsUnknownUntilThePrimaryHasLearnedOfTheCancellation() {
    east.startClient("a").openProducer(stream, "gateway").startLoad(Duration.ofMillis(10), 1, 100);
    CompletableFuture<Void> switchover = regions.startSwitchover(west);
    regions.waitForRole(east, ClusterRole.HANDING_OVER);
    west.getServers(Role.STORAGE).forEach(Host::kill);
    east.runFor(Duration.ofSeconds(2));
    regions.cutLink();
    east.runFor(Duration.ofMillis(1500));
    // Any change of the standby's metadata lets it cancel.
    west.getServers(Role.STORAGE).forEach(Host::start);

    OrderbusException failure = waitForFailure(switchover);

    assertThat(east.getMetadata().getTerm().role()).isEqualTo(ClusterRole.HANDING_OVER);
    assertThat(failure.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(failure).hasMessageContaining("cancelled").hasMessageNotContaining("continues");
  }

  @Test
  void completedSwitchoverIsNotCalledCancelledAfterTheOneBack() {
    ClientHost client = west.startClient("a", List.of(west));
    CompletableFuture<Void> switchover = client.getClient().getAdmin().switchOverAsync();
    regions.waitForRole(east, ClusterRole.HANDING_OVER);
    Cancellable cut = east.getNetworkFaults().isolateHosts(client::equals);
    regions.waitForRole(east, ClusterRole.STANDBY);
    east.runFor(Duration.ofMillis(500));
    regions.switchOver(east);
    cut.cancel();

    OrderbusException failure = waitForFailure(switchover);

    assertThat(failure.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(failure).hasMessageContaining("role has changed");
  }

  @Test
  void changeOfAReaderWhoseAnswerIsLostIsNotRejectedAfterASwitchover() {
    ClientHost client = east.startClient("a", List.of(east));
    NamedReaders observer = east.startClient("a", List.of(east)).getClient().getNamedReaders();
    east.getNetworkFaults().addDelay(_ -> true, client::equals, Duration.ofMillis(100)::toNanos);
    CompletableFuture<?> change =
        client.getClient().getNamedReaders().setPositionAsync(NAME, "audit", 0);
    while (east.waitForResult("the readers", Regions.TIMEOUT, observer.listReadersAsync(NAME))
        .isEmpty()) {
      assertThat(change).isNotDone();
    }
    Cancellable cut = east.getNetworkFaults().isolateHosts(client::equals);
    east.getNetworkFaults().resetConnections(_ -> true, client::equals);
    regions.switchOver(west);
    cut.cancel();

    assertThat(waitForFailure(change).getCode()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void eachClusterKeepsItsPreferredZoneUntilThePrimaryChangesOne() {
    setPreferredZone(east, "b");
    setPreferredZone(west, "c");

    regions.switchOver(west);
    east.runFor(Duration.ofSeconds(1));
    assertThat(listPreferredZones()).containsExactly("b", "c");
    setPreferredZone(west, "a");
    assertThat(listPreferredZones()).containsExactly("a", "a");

    regions.switchOver(east);
    east.runFor(Duration.ofSeconds(1));
    setPreferredZone(east, "c");
    assertThat(listPreferredZones()).containsExactly("c", "c");
  }

  private void setPreferredZone(SimulatedCluster cluster, String zone) {
    new Operator(cluster, "a").execute(admin -> admin.setPreferredZoneAsync(NAME, zone));
    east.runFor(Duration.ofSeconds(1));
  }

  private List<String> listPreferredZones() {
    return List.of(
        east.getMetadata(stream).getPreferredZone(), west.getMetadata(stream).getPreferredZone());
  }

  private OrderbusException waitForFailure(CompletableFuture<?> request) {
    east.waitUntil("an answer", Regions.TIMEOUT, request::isDone);
    return (OrderbusException) request.exceptionNow();
  }
}
