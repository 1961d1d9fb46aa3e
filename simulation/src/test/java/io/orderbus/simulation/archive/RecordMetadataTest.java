package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.StreamReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each record is described as its producer and sequence, with a period at the end of a batch. */
final class RecordMetadataTest {
  private final ArchiveCluster venue = new ArchiveCluster();

  @Test
  void describesTheBatchesThatShareAnEntry() {
    Producer first = venue.openProducer("first");
    Producer second = venue.openProducer("second");
    venue.waitForResult(appendBatch(first, 1));
    venue.waitForResult(
        CompletableFuture.allOf(appendBatch(first, 1, 1), appendBatch(second, 1, 1)));

    assertThat(describeRecords(ReaderOptions.fromOffset(0)))
        .containsExactly("first 1.", "first 2", "first 3.", "second 1", "second 2.");
    assertThat(describeRecords(ReaderOptions.fromOffset(4))).containsExactly("second 2.");
  }

  @Test
  void endsABatchAtItsLastSelectedRecord() {
    Producer first = venue.openProducer("first");
    Producer second = venue.openProducer("second");
    venue.waitForResult(
        CompletableFuture.allOf(appendBatch(first, 2, 1, 2, 1, 2), appendBatch(second, 1, 2)));
    venue.waitForResult(appendBatch(second, 1, 1));

    assertThat(describeRecords(ReaderOptions.fromOffset(0).withTags(1)))
        .containsExactly("first 2", "first 4.", "second 1.", "second 3", "second 4.");
  }

  @Test
  void namesEpochsThatNoRowListsAndWhoseOpenHasExpired() {
    Producer first = venue.openProducer("first");
    Producer second = venue.openProducer("second");
    venue.appendRecords(first, 1);
    venue.expireAllRecords();
    venue.appendRecords(first, 1);
    venue.appendObjects(second, 1);
    venue.appendRecords(second, 1);
    for (int index = 0; index < 20; index++) {
      venue.openProducer("first");
      second = venue.openProducer("second");
    }
    venue.appendObjects(second, 1);
    venue.restartBrokers();

    assertThat(describeRecords(ReaderOptions.fromStart()))
        .hasSize(22)
        .startsWith("first 2.", "second 1.")
        .endsWith("second 21.");
  }

  private static CompletableFuture<?> appendBatch(Producer producer, long... tags) {
    var batch = new RecordBatch();
    for (long tag : tags) {
      batch.addRecord(tag, ByteBuffer.allocate(1));
    }
    return producer.appendBatchAsync(batch);
  }

  private List<String> describeRecords(ReaderOptions options) {
    long endOffset = venue.waitForResult(venue.client.getEndOffsetAsync(STREAM));
    StreamReader reader =
        venue.waitForResult(venue.client.openReaderAsync(STREAM, options.withRecordMetadata()));
    List<String> records = new ArrayList<>();
    venue.cluster.waitUntil(
        "a read to the end",
        TIMEOUT,
        () -> {
          reader.pollRecords(
              (_, _, _) ->
                  records.add(
                      reader.getCurrentProducerName()
                          + " "
                          + reader.getCurrentSequence()
                          + (reader.isCurrentBatchEnd() ? "." : "")),
              Integer.MAX_VALUE);
          return reader.getNextOffset() >= endOffset;
        });
    return records;
  }
}
