package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replays saturate the targets' read threads, with the sizes of {@link ManyReadersTest}. */
final class ReplayPriorityTest {
  private static final int RECORDS_PER_SECOND = 100;

  private final SimulatedCluster cluster = new SimulatedCluster(1, ManyReadersTest.CONFIG);
  private final StreamHistory stream = cluster.createStream("orders");

  @Test
  void readerOfRecentEntriesOvertakesReplaysWhichStillAdvance() {
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    ClientHost client = cluster.startClient("a");
    client
        .openProducer(stream, "gateway")
        .startLoad(ofSeconds(1).dividedBy(RECORDS_PER_SECOND), 1, 1250);
    cluster.runFor(ofSeconds(45));
    cluster
        .getServers(Role.STORAGE)
        .forEach(target -> ManyReadersTest.setReadLatency(target, ofMillis(20).toNanos()));
    List<RecordingReader> replays =
        IntStream.range(0, 300).mapToObj(_ -> client.openReader(stream, 0)).toList();
    cluster.waitUntil(
        "all replays start",
        ofSeconds(10),
        () -> replays.stream().allMatch(replay -> replay.getNextOffset() > 0));
    long replayedCount = countRecords(replays);

    RecordingReader matcher =
        cluster
            .startClient("a")
            .openReader(stream, stream.getKnownEndOffset() - 5 * RECORDS_PER_SECOND);

    cluster.waitUntil(
        "the matcher reaches the tail",
        ofSeconds(1),
        () -> stream.getKnownEndOffset() - matcher.getNextOffset() < 5);
    assertThat(countRecords(replays)).isGreaterThan(replayedCount);
  }

  private static long countRecords(List<RecordingReader> readers) {
    return readers.stream().mapToLong(RecordingReader::getNextOffset).sum();
  }
}
