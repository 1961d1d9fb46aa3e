package io.orderbus.simulation.overload;

import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.simulated.CpuCost;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The readers of {@code workloads/many-readers.yaml}, each on a machine of its own. In the rig they
 * share a few cores, which hides the brokers' part of their latency.
 */
final class ThousandReadersTest {
  private static final int READER_COUNT = 1002;
  private static final long WRITE_INTERVAL_MILLIS = 2;

  /** With this cost, the brokers are as busy as in the rig: 0.9 cores for 334 readers. */
  private static final long SOCKET_CALL_NANOS = 18_000;

  @Test
  void deliversToEveryReaderWithin100Milliseconds() {
    var cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(2, 2));
    StreamHistory stream = cluster.createStream("orders");
    RecordingProducer producer = cluster.startClient("b").openProducer(stream, "gateway");
    List<RecordingReader> readers =
        IntStream.range(0, READER_COUNT)
            .mapToObj(index -> cluster.startClient(ZONES.get(index % 3)).openReader(stream, 0))
            .toList();
    cluster.runFor(ofSeconds(3)); // The unused connections enter standby.
    CpuCost measured = CpuCost.MEASURED;
    var cost =
        new CpuCost(
            measured.nanosPerByte(),
            measured.nanosPerMessage(),
            SOCKET_CALL_NANOS,
            measured.maxReadBytes());
    cluster.getServers(Role.BROKER).forEach(broker -> broker.setCpuCost(cost));
    producer.startLoad(ofMillis(WRITE_INTERVAL_MILLIS), 1, 200);

    long maxLagMillis = 0;
    for (int sample = 0; sample < 100; sample++) {
      cluster.runFor(ofMillis(7));
      long minOffset =
          readers.stream().mapToLong(RecordingReader::getNextOffset).min().orElseThrow();
      long lagMillis = (producer.getWrites().size() - minOffset) * WRITE_INTERVAL_MILLIS;
      maxLagMillis = Math.max(maxLagMillis, lagMillis);
    }
    assertThat(maxLagMillis).isLessThan(100);
    assertThat(WriteStatistics.of(List.of(producer)).maxLatencyMillis()).isLessThan(10);
  }
}
