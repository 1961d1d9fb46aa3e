package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a zone's return, streams must roll back to three zones within 16 s. */
final class PacedRollTest {
  private static final int STREAM_COUNT = 600;
  private static final int LATENCY_CYCLE_COUNT = 32;

  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);

  @BeforeEach
  void restartZone() {
    for (int index = 0; index < STREAM_COUNT; index++) {
      cluster.createStream("stream-" + index);
    }
    List<ServerHost> zoneServers =
        cluster.getServers().stream().filter(server -> server.getZone().equals("a")).toList();
    zoneServers.forEach(ServerHost::kill);
    cluster.runFor(ofSeconds(5));
    if (countThreeZoneStreams() > 0) {
      throw new IllegalStateException("a stream has not rolled to two zones");
    }
    zoneServers.forEach(ServerHost::start);
  }

  @Test
  void rollsAllStreamsWithStableSyncLatency() {
    cluster.waitUntil("all rolls", ofSeconds(16), () -> countThreeZoneStreams() == STREAM_COUNT);
  }

  @Test
  void rollsAllStreamsDespiteSyncLatencySpikes() {
    for (int cycle = 0; cycle < LATENCY_CYCLE_COUNT; cycle++) {
      runWithDiskLatency(ofMillis(10), ofMillis(200));
      runWithDiskLatency(Duration.ofNanos(400_000), ofMillis(300));
    }

    assertThat(countThreeZoneStreams()).isEqualTo(STREAM_COUNT);
  }

  private void runWithDiskLatency(Duration latency, Duration duration) {
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      target.getDisk().setLatency(latency.toNanos(), latency.toNanos());
    }
    cluster.runFor(duration);
  }

  private long countThreeZoneStreams() {
    return cluster.getMetadata().getStreams().stream()
        .filter(stream -> stream.chain().getLast().ensemble().size() == 3)
        .count();
  }
}
