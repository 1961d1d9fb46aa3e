package io.orderbus.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links between brokers are full, so any padding on them would compete with the load. */
final class BrokerLinkOverloadTest {
  private static final long ZONE_BYTES_PER_SECOND = 800_000;
  private static final int OVERLOAD_SECONDS = 6;

  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 1, 6);
  private ServerHost owner;

  @BeforeEach
  void waitForStartupTests() {
    load.runForSeconds(12);
    owner = load.cluster.getOwner(load.cluster.getStreams().getFirst());
  }

  @ParameterizedTest
  @ValueSource(longs = {700_000, 600_000})
  void commitsAcceptedWritesWhenLinkOfOneFollowerIsFull(long linkBytesPerSecond) {
    verifyAcceptedWritesCommit(linkBytesPerSecond);
  }

  @Test
  void commitsAcceptedWritesWhoseBacklogNearlyReachesTheWriteTimeout() {
    verifyAcceptedWritesCommit(/* linkBytesPerSecond= */ 500_000);
  }

  @Test
  void keepsOwnerAndThroughputWhenLinksIntoAllBrokersAreFull() {
    long linkBytesPerSecond = 3_000_000;
    for (RecordingProducer producer : load.producers) {
      boolean isLocal = producer.getHost().getZone().equals(owner.getZone());
      OverloadCluster.setRate(producer, isLocal ? 1_600_000 : 100_000);
    }
    long startNanos = load.runForSeconds(2);
    for (ServerHost broker : load.cluster.getServers(Role.BROKER)) {
      load.cluster.getNetworkFaults().limitDownlink(broker::equals, linkBytesPerSecond);
    }

    long endNanos = load.runForSeconds(OVERLOAD_SECONDS);
    load.runForSeconds(2);

    var statistics = WriteStatistics.of(load.producers, startNanos, endNanos);
    assertThat(load.getOwnerEpochs()).containsExactly(1);
    assertThat(statistics.committedCount() * OverloadCluster.RECORD_BYTES)
        .isGreaterThan((long) (0.7 * OVERLOAD_SECONDS * linkBytesPerSecond));
  }

  private void verifyAcceptedWritesCommit(long linkBytesPerSecond) {
    ServerHost follower =
        load.cluster.getServers(Role.BROKER).stream()
            .filter(broker -> !broker.equals(owner))
            .findFirst()
            .orElseThrow();
    load.setTotalRate(3 * ZONE_BYTES_PER_SECOND);
    load.runForSeconds(2);

    load.cluster
        .getNetwork()
        .limitBandwidth(
            (source, destination) ->
                source.equals(follower.getName()) && destination.equals(owner.getName()),
            linkBytesPerSecond);
    load.runForSeconds(OVERLOAD_SECONDS);

    var statistics = WriteStatistics.of(load.producers);
    assertThat(load.getOwnerEpochs()).containsExactly(1);
    assertThat(statistics.backpressureCount()).isPositive();
    assertThat(statistics.unknownCount() + statistics.rejectedCount()).isZero();
  }
}
