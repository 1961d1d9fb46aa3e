package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.storage.StorageConfig;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More producer names than a table of the default size holds. */
class ProducerNameLimitTest {
  private static final int NAME_COUNT = 13_000;
  private static final int CONCURRENT_OPEN_COUNT = 500;

  private final ArchiveCluster venue =
      new ArchiveCluster(ClusterConfig.DEFAULT.withStorage(2 << 20, StorageConfig.NO_SPILL_LIMIT));

  @Test
  void opensNewNamesAndKeepsThePositionOfTheOldest() {
    Producer oldest = venue.openProducer("oldest");
    venue.appendRecords(oldest, 3);
    venue.waitForResult(oldest.closeAsync());

    for (int first = 0; first < NAME_COUNT; first += CONCURRENT_OPEN_COUNT) {
      CompletableFuture<?>[] closes =
          IntStream.range(first, first + CONCURRENT_OPEN_COUNT)
              .mapToObj(index -> venue.client.openProducerAsync(STREAM, "job-" + index))
              .map(opened -> opened.thenCompose(Producer::closeAsync))
              .toArray(CompletableFuture<?>[]::new);
      venue.waitForResult(CompletableFuture.allOf(closes));
    }

    ProducerPosition position = venue.openProducer("oldest").getInitialPosition();
    assertThat(position.lastSequence()).isEqualTo(3);
    assertThat(position.cursor()).hasValue(2);
  }
}
