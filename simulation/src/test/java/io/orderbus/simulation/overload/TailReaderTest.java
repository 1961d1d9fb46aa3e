package io.orderbus.simulation.overload;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tail readers that have left the tail cache of a busy broker. */
final class TailReaderTest {
  private static final long MAX_TAIL_LAG_RECORDS = 100;

  private final PeakCluster peak = new PeakCluster(/* seed= */ 1);
  private final SimulatedCluster cluster = peak.cluster;
  private final StreamHistory hotStream = peak.streams.getFirst();
  private final List<RecordingReader> matchers = peak.readers.subList(0, 2);

  @Test
  void overtakesReplaysAndDelaysNoAppend() {
    peak.setRateFactor(1);
    long startNanos = peak.runFor(ofSeconds(12));
    for (int count = 0; count < 20; count++) {
      cluster.startClient(SimulatedCluster.ZONES.get(count % 2)).openReader(hotStream, 0);
    }
    pauseReaders(matchers, ofSeconds(3));

    waitForTail(matchers, ofSeconds(1));

    WriteStatistics writes = WriteStatistics.of(peak.producers, startNanos, Long.MAX_VALUE);
    assertThat(writes.maxLatencyMillis()).isLessThan(20);
  }

  @Test
  void catchUpOfAllReadersAtTwiceThePeakRefusesNoWrite() {
    peak.setRateFactor(2);
    peak.runFor(ofSeconds(2));
    pauseReaders(peak.readers, ofSeconds(3));

    waitForTail(peak.readers, ofSeconds(8));

    assertThat(WriteStatistics.of(peak.producers).backpressureCount()).isZero();
  }

  private void waitForTail(List<RecordingReader> readers, Duration timeout) {
    cluster.waitUntil(
        "the readers reach the tail",
        timeout,
        () -> getMaxLagRecords(readers) < MAX_TAIL_LAG_RECORDS);
  }

  private void pauseReaders(List<RecordingReader> readers, Duration duration) {
    readers.forEach(reader -> reader.setPollRate(ofHours(1), 1));
    peak.runFor(duration);
    readers.forEach(RecordingReader::pollWithoutLimit);
  }

  private static long getMaxLagRecords(List<RecordingReader> readers) {
    return readers.stream()
        .mapToLong(reader -> reader.getStream().getKnownEndOffset() - reader.getNextOffset())
        .max()
        .orElseThrow();
  }
}
