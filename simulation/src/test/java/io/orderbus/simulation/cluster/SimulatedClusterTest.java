package io.orderbus.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SimulatedClusterTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);

  @Test
  void resumesWritesAfterOwnerIsKilled() {
    StreamHistory stream = cluster.createStream("orders");
    ClientHost client = cluster.startClient("b");
    RecordingProducer producer =
        client.openProducer(stream, "gateway").startLoad(Duration.ofMillis(5), 1, 200);
    RecordingReader reader = client.openReader(stream, 0);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.getOwner(stream).kill();
    long faultNanos = cluster.getTimeNanos();
    cluster.waitUntil(
        "an acknowledgement", Duration.ofSeconds(5), () -> producer.hasAckSince(faultNanos));
    cluster.verifyHistories();

    assertThat(producer.getWrites()).isNotEmpty().allMatch(Write::isCommitted);
    assertThat(reader.getNextOffset()).isEqualTo(producer.getWrites().size());
  }
}
