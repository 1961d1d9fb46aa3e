package io.orderbus.simulation.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RightsAdmin;
import io.orderbus.client.RightsAdmin.Confirmation;
import io.orderbus.client.RightsAdmin.Grants;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.ClientRights;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.Operator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A cluster whose nodes' rights files give every right to an unnamed client and to a gateway. */
record RightsCluster(SimulatedCluster cluster) {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final String STREAM = "orders";
  static final Grants ADMIN = new Grants("admin", List.of(), List.of(), List.of("*"), false);
  static final Grants GATEWAY =
      new Grants("gateway", List.of("orders/gateway"), List.of("orders"), List.of(), false);

  static RightsCluster start(Consumer<SimulatedCluster> initializer) {
    var filePolicy =
        AccessPolicy.create(
            Map.of("", ClientRights.ALL, "admin", ClientRights.ALL, "gateway", ClientRights.ALL));
    var cluster =
        new SimulatedCluster(
            1,
            ClusterConfig.DEFAULT.withNodesPerZone(1, 1),
            initializer.andThen(created -> created.setAccessPolicy(filePolicy)));
    new Operator(cluster, "a").execute(admin -> admin.createStreamAsync(STREAM));
    cluster.runFor(Duration.ofSeconds(1));
    return new RightsCluster(cluster);
  }

  ClientHost startClient(String name) {
    return cluster.startClient("a").restartWithName(name);
  }

  OrderbusClient startAdmin() {
    return startClient("admin").getClient();
  }

  Confirmation applyRights(Grants... clients) {
    return applyRights(Duration.ZERO, clients);
  }

  /** Applies them from a machine whose clock is {@code clockOffset} ahead. */
  Confirmation applyRights(Duration clockOffset, Grants... clients) {
    ClientHost admin = startClient("admin");
    admin.setClockOffset(clockOffset);
    return waitForResult(admin.getClient().getRightsAdmin().replaceRightsAsync(List.of(clients)));
  }

  RightsAdmin.Rights getRights() {
    return waitForResult(startAdmin().getRightsAdmin().getRightsAsync());
  }

  Producer openProducer(ClientHost gateway) {
    return waitForResult(gateway.getClient().openProducerAsync(STREAM, "gateway"));
  }

  ServerHost findFollower() {
    String ownerId = cluster.getMetadata().findStream(STREAM).orElseThrow().ownerId();
    return cluster.getServers(Role.BROKER).stream()
        .filter(broker -> !broker.getName().equals(ownerId))
        .findFirst()
        .orElseThrow();
  }

  void verifyGatewayIsDenied() {
    assertThatThrownBy(() -> openProducer(startClient("gateway")))
        .hasMessageContaining("client gateway has no right");
  }

  <T> T waitForResult(CompletableFuture<T> future) {
    return cluster.waitForResult("a request", TIMEOUT, future);
  }
}
