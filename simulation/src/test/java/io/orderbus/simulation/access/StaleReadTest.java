package io.orderbus.simulation.access;

import static io.orderbus.simulation.access.RightsCluster.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@link ReaderOptions#allowStaleStream} in a cluster that checks rights. */
final class StaleReadTest {
  private final RightsCluster rights = RightsCluster.start(_ -> {});
  private final SimulatedCluster cluster = rights.cluster();

  @Test
  void readsTheOwnersCacheWithAllZones() {
    verifyStaleRead(/* losesOtherZones= */ false);
  }

  @Test
  @ExpectedToFail("A broker without a lease on the rights serves no reads")
  void readsTheOwnersCacheAfterTheLossOfTwoZones() {
    verifyStaleRead(/* losesOtherZones= */ true);
  }

  private void verifyStaleRead(boolean losesOtherZones) {
    ClientHost gateway = rights.startClient("gateway");
    rights.waitForResult(rights.openProducer(gateway).appendRecordAsync(ByteBuffer.allocate(8)));
    String ownerId = cluster.getMetadata().findStream(STREAM).orElseThrow().ownerId();
    String zone = cluster.getServer(ownerId).getZone();
    cluster.getServers().stream()
        .filter(server -> losesOtherZones && !server.getZone().equals(zone))
        .forEach(Host::powerOff);
    cluster.runFor(ofSeconds(5));

    ClientHost host = cluster.startClient(zone).restartWithName("gateway");
    ReaderOptions options = ReaderOptions.fromOffset(0).allowStaleStream();
    StreamReader reader = rights.waitForResult(host.getClient().openReaderAsync(STREAM, options));
    cluster.runFor(ofSeconds(1));

    assertThat(reader.pollRecords((_, _, _) -> {}, 1)).isOne();
  }
}
