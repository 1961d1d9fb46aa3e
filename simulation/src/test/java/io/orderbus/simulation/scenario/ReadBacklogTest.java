package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Takeovers queue more reads than the targets can serve within the timeout of a read. */
final class ReadBacklogTest {
  private static final int STREAM_COUNT = 120;
  private static final int URGENT_READ_THREADS = 4;
  private static final long READ_NANOS = Duration.ofMillis(600).toNanos();

  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);

  @Test
  void recoversAllStreamsAfterARestartOfAllBrokers() {
    ClientHost client = cluster.startClient("b");
    List<RecordingProducer> producers = new ArrayList<>();
    for (int index = 0; index < STREAM_COUNT; index++) {
      producers.add(client.openProducer(cluster.createStream("stream-" + index), "gateway"));
    }
    producers.forEach(producer -> producer.startLoad(ofSeconds(1), 1, 100));
    cluster.runFor(ofSeconds(2));
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      for (int number = 1; number <= URGENT_READ_THREADS; number++) {
        target.getDisk().setThreadLatency("read-urgent-" + number, READ_NANOS);
      }
    }

    cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    cluster.getServers(Role.BROKER).forEach(ServerHost::start);
    // All targets together serve one read for each stream in 6 s. Hedges and new owners repeat it.
    cluster.runFor(ofSeconds(60));
    long endNanos = cluster.getTimeNanos();
    cluster.runFor(ofSeconds(2));

    assertThat(producers.stream().filter(producer -> producer.hasAckSince(endNanos)).count())
        .isEqualTo(STREAM_COUNT);
    cluster.verifyHistories();
  }
}
