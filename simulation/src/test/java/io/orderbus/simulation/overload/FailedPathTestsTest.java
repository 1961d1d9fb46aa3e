package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owner's uplink is throttled soon after that of the other brokers has recovered. */
final class FailedPathTestsTest {
  private static final long THROTTLED_BYTES_PER_SECOND = 120_000;

  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 1, 3);
  private final SimulatedCluster cluster = load.cluster;

  @Test
  void replacesThrottledOwnerAfterOtherBrokersHaveRepeatedTheirTests() {
    verifyHandover(/* recoverySeconds= */ 20);
  }

  @Test
  void replacesThrottledOwnerWhileOtherBrokersHaveFailedTheirTests() {
    verifyHandover(/* recoverySeconds= */ 1);
  }

  private void verifyHandover(int recoverySeconds) {
    ServerHost owner = cluster.getOwner(cluster.getStreams().getFirst());
    List<ServerHost> others =
        cluster.getServers(Role.BROKER).stream().filter(broker -> !broker.equals(owner)).toList();
    Cancellable limit = cluster.getNetworkFaults().limitUplink(others::contains, 500_000);
    load.runForSeconds(10);
    limit.cancel();
    load.runForSeconds(recoverySeconds);
    load.producers.forEach(producer -> producer.startLoad(ofMillis(20), 1, 500));

    cluster.getNetworkFaults().limitUplink(owner::equals, THROTTLED_BYTES_PER_SECOND);

    cluster.waitUntil(
        "the handover", ofSeconds(5), () -> !load.getOwnerEpochs().equals(List.of(1)));
  }
}
