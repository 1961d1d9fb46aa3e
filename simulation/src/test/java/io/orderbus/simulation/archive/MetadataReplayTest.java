package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.orderbus.archive.ObjectKey;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reader with record metadata replays records of many producer epochs. */
final class MetadataReplayTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final ArchiveCluster venue = new ArchiveCluster();

  @Test
  void deliversAllRecordsBeforeAnUnreadableRange() {
    for (int index = 0; index < 300; index++) {
      venue.appendRecords(venue.openProducer("gateway"), 1);
    }
    Producer last = venue.openProducer("gateway");
    venue.appendObjects(last, 3);
    ObjectKey missing =
        venue.listKeys().stream()
            .filter(key -> key.start().offset() == 310 && key.end().offset() > 310)
            .findFirst()
            .orElseThrow();
    venue.getObjects().remove(missing.toString());
    venue.restartBrokers();
    // The names need many round trips, and the failure only one.
    String host = venue.clientHost.getName();
    venue
        .cluster
        .getNetwork()
        .setDelayFunction((source, _) -> source.equals(host) ? 200_000_000 : 100_000);
    StreamReader reader = openReader();

    assertThatThrownBy(() -> venue.readRecords(reader)).hasMessageContaining("offsets 310 to 319");

    assertThat(reader.getNextOffset()).isEqualTo(310);
  }

  /** The simulation runs on this thread, so its allocation counts the owner's work. */
  @Test
  void decodesACheckpointOnceForAllItsEpochs() {
    int producerCount = 500;
    List<Producer> producers = openProducers(producerCount);
    producers.forEach(producer -> venue.appendRecords(producer, 1));
    venue.appendObjects(producers.getFirst(), 1);
    for (int round = 0; round < 4; round++) {
      openProducers(producerCount);
    }
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();

    assertThat(venue.readRecords(openReader())).hasSize(producerCount + 10);

    long bytesPerEpoch = (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / producerCount;
    assertThat(bytesPerEpoch).isLessThan(100_000);
  }

  private List<Producer> openProducers(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> venue.client.openProducerAsync(STREAM, "session-" + index))
        .toList()
        .stream()
        .map(venue::waitForResult)
        .toList();
  }

  private StreamReader openReader() {
    return venue.waitForResult(
        venue.client.openReaderAsync(STREAM, ReaderOptions.fromOffset(0).withRecordMetadata()));
  }
}
