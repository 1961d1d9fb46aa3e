package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each target advertises the host of the broker that has the other index in its zone. */
final class HostPlacementTest {
  private record Route(ServerHost source, ServerHost destination) {}

  private static final int TARGET_PORT = 7100;

  private final LoadedCluster venue =
      new LoadedCluster(ClusterConfig.DEFAULT.withNodesPerZone(2, 2));
  private final SimulatedCluster cluster = venue.cluster;

  @Test
  void sendsNoEntryBetweenHostsOfOneZone() {
    for (String zone : ZONES) {
      moveTarget("target-" + zone + 1, "broker-" + zone + 2);
      moveTarget("target-" + zone + 2, "broker-" + zone + 1);
    }
    venue.runFor(ofSeconds(10));

    Set<Route> routes = new HashSet<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, destination, message) -> {
              if (message instanceof StoreEntry) {
                routes.add(new Route(cluster.getServer(source), cluster.getServer(destination)));
              }
            });
    venue.verifyLatencyIsOnTarget(ofSeconds(2));

    assertThat(routes)
        .filteredOn(route -> route.source.getZone().equals(route.destination.getZone()))
        .as("the owner's write in its own zone, and the two relays")
        .hasSize(3)
        .allMatch(
            route ->
                route.source.getAddress().host().equals(route.destination.getAddress().host()));
    cluster.verifyHistories();
  }

  private void moveTarget(String targetId, String host) {
    ServerHost target = cluster.getServer(targetId);
    target.setAddress(new Address(host, TARGET_PORT));
    LoadedCluster.restartHost(target);
    venue.verifyWritesResume();
    venue.runFor(ofSeconds(1));
  }
}
