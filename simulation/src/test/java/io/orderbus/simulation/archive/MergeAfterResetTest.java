package io.orderbus.simulation.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderSet;
import io.orderbus.protocol.metadata.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge of two streams whose timestamps were a year ahead, and are reset. */
final class MergeAfterResetTest {
  private static final List<String> STREAMS = List.of("shard-1", "shard-2");

  private final ArchiveCluster venue = ArchiveCluster.startWithoutStream();
  private final ReaderSet readers = venue.client.createReaderSet(ReaderSet.Order.TIMESTAMP);
  private final List<Producer> producers = new ArrayList<>();
  private final List<Long> timestamps = new ArrayList<>();

  MergeAfterResetTest() {
    for (String stream : STREAMS) {
      venue.createStream(stream);
      producers.add(venue.waitForResult(venue.client.openProducerAsync(stream, "gateway")));
    }
  }

  @Test
  void continuesBothStreamsInOrder() {
    addReaders();
    setControllerClocks(Duration.ofDays(365));
    resetTimestamps();

    appendRecords(3, 10);
    pollFor(ofSeconds(1));

    assertThat(timestamps).hasSize(6).isSorted();
  }

  /** With the larger count, the reset lies beyond what a reader prefetches. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void replaysTheRecordsWithFutureTimestamps(int futureRecordCount) {
    setControllerClocks(Duration.ofDays(365));
    appendRecords(futureRecordCount, 100_000);
    resetTimestamps();
    appendRecords(3, 10);

    addReaders();
    pollFor(ofSeconds(3));

    assertThat(timestamps).hasSize(2 * futureRecordCount + 6);
  }

  private void addReaders() {
    ReaderOptions options = ReaderOptions.fromOffset(0).withWatermarkInterval(ofMillis(100));
    for (String stream : STREAMS) {
      readers.addReader(
          venue.waitForResult(venue.client.openReaderAsync(stream, options)),
          (_, timestampMicros, _) -> timestamps.add(timestampMicros));
    }
  }

  private void appendRecords(int recordCount, int payloadBytes) {
    for (int index = 0; index < recordCount; index++) {
      for (Producer producer : producers) {
        venue.waitForResult(producer.appendRecordAsync(new byte[payloadBytes]));
      }
    }
  }

  private void resetTimestamps() {
    setControllerClocks(Duration.ZERO);
    for (String stream : STREAMS) {
      venue.waitForResult(venue.client.getAdmin().resetTimestampsAsync(stream));
    }
    pollFor(ofSeconds(1));
  }

  private void setControllerClocks(Duration offset) {
    venue.cluster.getServers(Role.CONTROLLER).forEach(host -> host.setClockOffset(offset));
    pollFor(ofSeconds(2));
  }

  private void pollFor(Duration duration) {
    for (int count = 0; count < duration.toMillis() / 10; count++) {
      venue.cluster.runFor(ofMillis(10));
      readers.pollRecords(1000, Duration.ZERO);
    }
  }
}
