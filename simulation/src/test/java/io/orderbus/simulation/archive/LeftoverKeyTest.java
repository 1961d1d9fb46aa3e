package io.orderbus.simulation.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.Collection;
import org.junit.jupiter.api.Test;

/** Every obsolete marker and temporary copy is deleted in time. */
final class LeftoverKeyTest {
  private boolean refusesDeletions = true;

  @Test
  void repeatsRefusedDeletions() {
    ArchiveCluster venue = leaveKeysBehind();

    venue.cluster.runFor(ofSeconds(30));

    assertThat(venue.hasMarkerCopy()).isFalse();
    assertThat(countKeys(venue.getObjects().keySet(), ".watermarks/")).isEqualTo(1);
  }

  @Test
  void deletesWhatKilledBrokersHaveLeft() {
    ArchiveCluster venue = leaveKeysBehind();
    venue.restartBrokers();

    venue.appendObjects(venue.openProducer("gateway"), 1);
    venue.cluster.runFor(ofMinutes(2));

    assertThat(venue.hasMarkerCopy()).isFalse();
    assertThat(countKeys(venue.getObjects().keySet(), ".watermarks/")).isEqualTo(1);
  }

  @Test
  void deletesGenerationMarkersAsFastAsManyBrokersCreateThem() {
    var smallObjects =
        new BrokerTuning(4 << 10, 1 << 10, ofSeconds(5), 1 << 20, 4096, 64 << 10, ofSeconds(10));
    var cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT.withTuning(smallObjects));
    for (int count = 0; count < 2; count++) {
      SimulatedCluster.ZONES.forEach(zone -> cluster.addServer(Role.BROKER, zone));
    }
    cluster.runFor(ofSeconds(5));
    ClientHost client = cluster.startClient("a");
    for (int index = 0; index < 9; index++) {
      client
          .openProducer(cluster.createStream("orders-" + index), "gateway")
          .startLoad(ofMillis(250), 1, 1 << 10);
    }

    cluster.runFor(ofMinutes(2));

    // Each of the nine brokers creates up to four a second, and keeps those of up to 25 s.
    assertThat(countKeys(cluster.getObjectStore().getObjects().keySet(), "/-generations/"))
        .isLessThan(9 * 4 * 25);
  }

  private ArchiveCluster leaveKeysBehind() {
    var venue = new ArchiveCluster();
    venue.failRequests((method, _) -> refusesDeletions && method.equals("delete"));
    venue.appendObjects(venue.openProducer("gateway"), 5);
    venue.cluster.runFor(ofSeconds(1));
    assertThat(venue.hasMarkerCopy()).isTrue();
    refusesDeletions = false;
    return venue;
  }

  private static long countKeys(Collection<String> keys, String infix) {
    return keys.stream().filter(key -> key.contains(infix)).count();
  }
}
