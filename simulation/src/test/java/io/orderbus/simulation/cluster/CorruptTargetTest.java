package io.orderbus.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.storage.StorageConfig;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CorruptTargetTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, ClusterConfig.DEFAULT.withStorage(64 << 10, StorageConfig.NO_SPILL_LIMIT));

  @Test
  void leavesOpenSegmentInWhichATargetFoundCorruption() {
    StreamHistory stream = cluster.createStream("orders");
    cluster
        .startClient("a")
        .openProducer(stream, "gateway")
        .startLoad(Duration.ofMillis(10), 1, 2000);
    cluster.runFor(Duration.ofMillis(500));
    long segmentId = cluster.getMetadata(stream).getOpenSegmentId();

    SimulatedDisk disk = cluster.getServer("target-c1").getDisk();
    disk.listFiles().stream()
        .filter(file -> file.getFileName().toString().startsWith("wal-"))
        .forEach(file -> IntStream.range(0, 10).forEach(_ -> disk.flipRandomBit(file)));
    // The target finds the corruption when it spills these files.
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getMetadata(stream).getOpenSegmentId()).isGreaterThan(segmentId);
    cluster.verifyHistories();
  }
}
