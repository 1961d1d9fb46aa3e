package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GracefulStopTest {
  /** A broker applies an update to fewer streams in one iteration. */
  private static final int STREAM_COUNT = 48;

  /** Its clients then move during the takeovers, instead of stalling a second time after them. */
  @Test
  void brokerStopsBeforeAnyTakeoverEnds() {
    var cluster = new SimulatedCluster(/* seed= */ 1, ClusterConfig.DEFAULT);
    StreamHistory stream =
        IntStream.range(0, STREAM_COUNT)
            .mapToObj(index -> cluster.createStream("orders-" + index))
            .toList()
            .getFirst();
    cluster.runFor(ofSeconds(1));
    ServerHost owner = cluster.getOwner(stream);
    int epoch = cluster.getMetadata(stream).epoch();

    owner.drain();
    cluster.waitUntil("the stop", ofSeconds(1), () -> !owner.isRunning());

    assertThat(cluster.getMetadata(stream).epoch()).isGreaterThan(epoch);
    assertThat(cluster.getStreams())
        .filteredOn(each -> cluster.getMetadata(each).epoch() > epoch)
        .noneMatch(each -> cluster.getMetadata(each).isTakeoverComplete());
  }
}
