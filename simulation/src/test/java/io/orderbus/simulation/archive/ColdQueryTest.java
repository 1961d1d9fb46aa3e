package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.client.AppendResult;
import io.orderbus.client.Producer;
import io.orderbus.client.WriteId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ColdQueryTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final Producer producer = venue.openProducer("gateway");

  @Test
  void answersAHotQueryAfterColdOnesWereAbandoned() {
    venue.appendObjects(producer, 8);
    venue.cluster.getObjectStore().setFault(Fault.HANG, 1);
    venue.appendRecords(producer, 1);
    List<CompletableFuture<AppendResult.Outcome>> coldQueries =
        LongStream.rangeClosed(1, 70).mapToObj(this::queryOutcome).toList();
    venue.cluster.runFor(Duration.ofSeconds(30));
    assertThat(coldQueries).allMatch(CompletableFuture::isCompletedExceptionally);

    assertThat(venue.waitForResult(queryOutcome(81))).isEqualTo(new AppendResult.Committed(80));
  }

  private CompletableFuture<AppendResult.Outcome> queryOutcome(long sequence) {
    long producerEpoch = producer.getInitialPosition().producerEpoch();
    return venue.client.getAppendOutcomeAsync(
        new WriteId(STREAM, producer.getStreamId(), "gateway", producerEpoch, sequence));
  }
}
