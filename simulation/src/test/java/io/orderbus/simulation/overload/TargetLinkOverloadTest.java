package io.orderbus.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.history.Write;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The links into the targets are full, so a test of another broker's path competes with the load.
 */
final class TargetLinkOverloadTest {
  private static final int OVERLOAD_SECONDS = 12;

  @ParameterizedTest
  @CsvSource({"2,2000000", "1,1000000"})
  void keepsOwnerAndThroughput(int brokersPerZone, long linkBytesPerSecond) {
    var load =
        new OverloadCluster(OverloadCluster.CONFIG.withNodesPerZone(brokersPerZone, 1), 1, 6);
    load.runForSeconds(12);
    for (ServerHost target : load.cluster.getServers(Role.STORAGE)) {
      load.cluster.getNetworkFaults().limitDownlink(target::equals, linkBytesPerSecond);
    }

    load.setTotalRate(2 * linkBytesPerSecond);
    load.runForSeconds(OVERLOAD_SECONDS);

    long committedCount =
        load.producers.stream()
            .flatMap(producer -> producer.getWrites().stream())
            .filter(Write::isCommitted)
            .count();
    assertThat(load.getOwnerEpochs()).containsExactly(1);
    assertThat(committedCount * OverloadCluster.RECORD_BYTES)
        .isGreaterThan((long) (0.8 * OVERLOAD_SECONDS * linkBytesPerSecond));
  }
}
