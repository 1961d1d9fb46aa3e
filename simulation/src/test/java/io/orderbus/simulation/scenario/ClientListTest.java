package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.orderbus.client.ClientAdmin;
import io.orderbus.client.ClientDescription;
import io.orderbus.protocol.message.ClientCommands.ListClients;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClientListTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientAdmin admin = startClient("a", "admin").getClient().getClientAdmin();

  @Test
  void namesTheFloodingClientFirstAndShowsItsQuotaAndAReadersLag() {
    startClient("a", "gateway-1").openProducer(stream, "fix-1").startLoad(ofMillis(10), 1, 996);
    ClientHost flood = startClient("b", "gateway-7");
    flood.openProducer(stream, "fix-7").startLoad(ofMillis(1), 1, 996);
    startClient("c", "drop-copy").openReader(stream, 0).setPollRate(Duration.ofHours(1), 1);
    cluster.runFor(ofSeconds(5));

    List<ClientDescription> clients = waitFor(admin.listClientsAsync()).clients();

    assertThat(clients)
        .extracting(ClientDescription::name)
        .containsExactly("gateway-7", "gateway-1", "admin", "drop-copy");
    ClientDescription first = clients.getFirst();
    assertThat(first.address()).isEqualTo(flood.getName());
    assertThat(first.producerNames()).containsExactly("fix-7");
    assertThat(first.appendBytesPerSecond()).isCloseTo(1_000_000, withinPercentage(2));
    assertThat(first.atAppendQuota()).isFalse();
    assertThat(clients.getLast().readerCount()).isEqualTo(1);
    assertThat(clients.getLast().lag()).isBetween(ofSeconds(2), ofSeconds(4));

    waitFor(admin.setQuotaAsync("gateway-7", OptionalLong.of(200_000), OptionalLong.empty()));
    cluster.runFor(ofSeconds(3));

    first = waitFor(admin.listClientsAsync()).clients().getFirst();
    assertThat(first.appendBytesPerSecond()).isCloseTo(200_000, withinPercentage(5));
    assertThat(first.atAppendQuota()).isTrue();
  }

  @Test
  void listsMoreClientsThanOnePage() {
    List<String> names =
        IntStream.range(0, ListClients.PAGE_SIZE + 10)
            .mapToObj(index -> "client-" + index)
            .toList();
    names.forEach(name -> startClient("a", name));
    cluster.runFor(ofMillis(200));

    assertThat(waitFor(admin.listClientsAsync()).clients())
        .extracting(ClientDescription::name)
        .containsAll(names)
        .hasSize(names.size() + 1);
  }

  @Test
  void reportsABrokerThatDoesNotAnswerUntilItIsDown() {
    ServerHost broker = cluster.getServers(Role.BROKER).getLast();
    cluster.runFor(ofSeconds(1));
    broker.powerOff();

    ClientAdmin.Listing listing = waitFor(admin.listClientsAsync());

    assertThat(listing.unreachableBrokerIds()).containsExactly(broker.getName());
    assertThat(listing.clients()).extracting(ClientDescription::name).containsExactly("admin");
    assertThat(waitFor(admin.listClientsAsync()).unreachableBrokerIds()).isEmpty();
  }

  @Test
  void disconnectsOnlyTheNamedClientWhichLosesNoWrite() {
    ClientHost host = startClient("b", "gateway");
    startClient("c", "gateway");
    startClient("b", "gateway-2");
    RecordingProducer producer = host.openProducer(stream, "fix").startLoad(ofMillis(1), 1, 100);
    cluster.runFor(ofSeconds(1));
    int brokerCount = cluster.getServers(Role.BROKER).size();

    assertThat(waitFor(admin.disconnectClientAsync("gateway", host.getName())).connectionCount())
        .isEqualTo(brokerCount);
    cluster.runFor(ofSeconds(1));
    assertThat(waitFor(admin.disconnectClientAsync("gateway", "")).connectionCount())
        .isEqualTo(2 * brokerCount);
    assertThat(waitFor(admin.disconnectClientAsync("absent", "")).connectionCount()).isZero();

    producer.stopLoad();
    cluster.runFor(ofSeconds(1));
    assertThat(producer.getWrites()).allMatch(Write::isCommitted);
  }

  private ClientHost startClient(String zone, String name) {
    return cluster.startClient(zone).restartWithName(name);
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return cluster.waitForResult("the command", ofSeconds(10), future);
  }
}
