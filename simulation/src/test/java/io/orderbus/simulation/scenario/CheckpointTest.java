package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** A takeover reads from the last checkpoint, and an object ends at one. */
final class CheckpointTest {
  @Test
  void boundsTheTailOfASlowStreamWithoutMakingItsObjectsSmall() {
    SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
    StreamHistory stream = cluster.createStream("orders");
    LongSummaryStatistics entriesAfterCheckpoint = new LongSummaryStatistics();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof StoreEntry store
                  && store.entry().getType() == EntryType.DATA) {
                entriesAfterCheckpoint.accept(store.entry().getIndex() - store.checkpointIndex());
              }
            });

    cluster.startClient("a").openProducer(stream, "gateway").startLoad(ofMillis(2), 1, 200);
    cluster.runFor(ofSeconds(12));

    assertThat(cluster.getMetadata(stream).offloadedIndex()).isGreaterThan(4000);
    assertThat(entriesAfterCheckpoint.getMax()).isLessThan(300);
    assertThat(cluster.getObjectStore().getObjects().tailMap(cluster.getClusterId()).keySet())
        .filteredOn(key -> !key.endsWith("claim") && !key.contains("/-generations/"))
        .hasSizeBetween(2, 4);
    assertThat(cluster.getObjectStore().getObjects().keySet())
        .as("generation markers and their temporary copies")
        .filteredOn(key -> key.endsWith(".claim") || key.contains("/-generations/"))
        .hasSizeLessThanOrEqualTo(3);
    cluster.verifyHistories();
  }
}
