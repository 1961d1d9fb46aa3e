package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Readers of an offload backlog saturate the targets' background read threads. The default sizes
 * are divided by {@link #SCALE}, so the stream corresponds to 2 MB/s.
 */
final class ManyReadersTest {
  private static final int SCALE = 16;
  private static final int READER_COUNT = 600;
  private static final int BACKGROUND_READ_THREADS = 2;
  private static final long READ_NANOS = ofMillis(20).toNanos();
  private static final BrokerTuning TUNING = BrokerTuning.DEFAULT;
  static final ClusterConfig CONFIG =
      ClusterConfig.DEFAULT
          .withCacheBytes((1 << 20) / SCALE)
          .withTuning(
              new BrokerTuning(
                  TUNING.entryBytes() / SCALE,
                  TUNING.checkpointBytes() / SCALE,
                  TUNING.checkpointInterval(),
                  TUNING.uncommittedBytes(),
                  TUNING.maxLagEntries(),
                  TUNING.fetchBytes() / SCALE,
                  TUNING.auditInterval()));

  private final SimulatedCluster cluster = new SimulatedCluster(1, CONFIG);
  private final StreamHistory stream = cluster.createStream("orders");
  private final List<ClientHost> clients =
      SimulatedCluster.ZONES.stream().map(cluster::startClient).toList();
  private final List<RecordingReader> readers = new ArrayList<>();

  @BeforeEach
  void saturateReadThreads() {
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    clients.getFirst().openProducer(stream, "gateway").startLoad(ofMillis(10), 1, 20_000 / SCALE);
    cluster.runFor(ofSeconds(10));
    cluster.getServers(Role.STORAGE).forEach(target -> setReadLatency(target, READ_NANOS));
    for (int index = 0; index < READER_COUNT; index++) {
      ClientHost client = clients.get(index % clients.size());
      readers.add(client.openReader(stream, 0).setPollRate(ofMillis(100), 1000));
    }
    cluster.runFor(ofSeconds(2));
  }

  @Test
  void offloadDrainsBacklog() {
    long endOffset = stream.getKnownEndOffset();

    cluster.getObjectStore().setFault(Fault.NONE, 0);

    cluster.waitUntil(
        "the backlog is offloaded",
        ofSeconds(10),
        () -> cluster.getMetadata(stream).offloadedOffset() >= endOffset);
  }

  @Test
  void offloadDrainsBacklogWithVerySlowReadsOnceTheReadersClose() {
    readers.forEach(RecordingReader::close);

    assertBacklogDrainsWithVerySlowReads();
  }

  @Test
  void offloadDrainsBacklogWithVerySlowReads() {
    assertBacklogDrainsWithVerySlowReads();
  }

  @Test
  void remainingReadersReachTailAfterCancellationsAndHungReadThreads() {
    List<RecordingReader> remainingReaders = readers.subList(READER_COUNT - 6, READER_COUNT);
    cluster
        .getServer("target-a1")
        .getDisk()
        .setHungThreads(threadName -> threadName.startsWith("read-background"));

    readers.subList(0, READER_COUNT - remainingReaders.size()).forEach(RecordingReader::close);
    long endOffset = stream.getKnownEndOffset();
    cluster.runFor(ofSeconds(10));

    assertThat(remainingReaders).allMatch(reader -> reader.getNextOffset() >= endOffset);
  }

  private void assertBacklogDrainsWithVerySlowReads() {
    long endOffset = stream.getKnownEndOffset();
    cluster.getServers(Role.STORAGE).forEach(target -> setReadLatency(target, 10 * READ_NANOS));

    cluster.getObjectStore().setFault(Fault.NONE, 0);

    cluster.waitUntil(
        "the backlog is offloaded",
        ofSeconds(20),
        () -> cluster.getMetadata(stream).offloadedOffset() >= endOffset);
  }

  static void setReadLatency(ServerHost target, long latencyNanos) {
    for (int number = 1; number <= BACKGROUND_READ_THREADS; number++) {
      target.getDisk().setThreadLatency("read-background-" + number, latencyNanos);
    }
  }
}
