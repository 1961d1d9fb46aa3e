package io.orderbus.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.internal.ClientConfig;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Network;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's only bootstrap address is a name with the addresses of all brokers. */
class BootstrapNameTest {
  private static final Address NAME = new Address("brokers", 7100);

  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final Set<Address> dialedAddresses = new HashSet<>();
  private List<Address> listedAddresses;

  @BeforeEach
  void resolveNameToAllBrokers() {
    cluster.createStream("orders");
    cluster.getNetwork().redirectAddress(NAME, cluster.getServer("broker-a1").getAddress());
    listedAddresses = cluster.getServers(Role.BROKER).stream().map(ServerHost::getAddress).toList();
  }

  @Test
  void commitsWhileTheFirstAddressLeadsToABrokerThatIsCutOff() {
    cutOffZoneA();

    assertCommits(createClient(cluster.startClient("b")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"broker-a1 broker-b1 broker-c1", "broker-b1"})
  void triesAddressesThatTheNameGainsLater(String laterBrokers) {
    listedAddresses = getAddresses("broker-a1");
    OrderbusClient client = createClient(cluster.startClient("b"));
    cluster.runFor(Duration.ofSeconds(3));

    listedAddresses = getAddresses(laterBrokers.split(" "));
    cutOffZoneA();

    assertCommits(client);
  }

  @Test
  void stopsDialingAnAddressThatTheNameHasLost() {
    List<Address> brokers = listedAddresses;
    Address formerAddress = new Address(brokers.getFirst().host(), 1);
    listedAddresses = List.of(brokers.getFirst(), formerAddress);
    createClient(cluster.startClient("b"));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(dialedAddresses).contains(formerAddress);

    listedAddresses = brokers;
    cluster.runFor(Duration.ofSeconds(62));
    dialedAddresses.clear();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(dialedAddresses).isEmpty();
  }

  private List<Address> getAddresses(String... nodeIds) {
    return Stream.of(nodeIds).map(nodeId -> cluster.getServer(nodeId).getAddress()).toList();
  }

  private void cutOffZoneA() {
    cluster
        .getNetworkFaults()
        .cutBothWays(
            host -> host.getZone().equals("a"),
            host -> !host.getZone().equals("a") && host.getRole() != Role.CLIENT);
    cluster.runFor(Duration.ofSeconds(6));
  }

  private void assertCommits(OrderbusClient client) {
    waitForResult(client.getAdmin().createStreamAsync("quotes"));
    Producer producer = waitForResult(client.openProducerAsync("quotes", "gateway"));
    assertThat(waitForResult(producer.appendRecordAsync(new byte[1])))
        .isEqualTo(new AppendResult.Committed(0));
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    return cluster.waitForResult("a request", Duration.ofSeconds(5), future);
  }

  @SuppressWarnings("unchecked")
  private OrderbusClient createClient(ClientHost host) {
    Network network =
        host.createNetwork(
            DefaultClient.IDENTITY, Duration.ofNanos(DefaultClient.IDLE_TIMEOUT_NANOS));
    var resolvingNetwork =
        (Network)
            Proxy.newProxyInstance(
                Network.class.getClassLoader(),
                new Class<?>[] {Network.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("connect")) {
                    dialedAddresses.add((Address) arguments[0]);
                  }
                  if (!method.getName().equals("listAddresses")) {
                    return method.invoke(network, arguments);
                  }
                  var callback = (Consumer<List<Address>>) arguments[1];
                  host.getEventLoop().execute(() -> callback.accept(listedAddresses));
                  return null;
                });
    return new DefaultClient(
        ClientConfig.create(List.of(NAME), "b"), host.getEventLoop(), resolvingNetwork);
  }
}
