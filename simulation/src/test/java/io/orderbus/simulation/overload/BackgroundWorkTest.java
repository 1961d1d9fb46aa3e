package io.orderbus.simulation.overload;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Backlogs end, and delay appends little, although both need the same event loops. */
final class BackgroundWorkTest {
  private static final long STREAM_BYTES_PER_SECOND = 20_000_000;

  /** The appends take a quarter of the owner's loop. */
  private static final double CPU_NANOS_PER_BYTE = 3;

  /** The pending uploads then hold little of the backlog. */
  private static final BrokerTuning SMALL_OBJECTS =
      new BrokerTuning(256 << 10, 2 << 20, ofSeconds(5), 64 << 20, 4096, 256 << 10, ofSeconds(10));

  private final OverloadCluster load =
      new OverloadCluster(OverloadCluster.CONFIG.withTuning(SMALL_OBJECTS), 1, 6);
  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.getStreams().getFirst();

  @BeforeEach
  void createBacklog() {
    cluster
        .getServers()
        .forEach(host -> host.getEventLoop().setCpuNanosPerByte(CPU_NANOS_PER_BYTE));
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    load.setTotalRate(STREAM_BYTES_PER_SECOND);
    load.runForSeconds(8);
  }

  @Test
  void drainsBacklogOfObjectStoreOutage() {
    cluster.getObjectStore().setFault(Fault.NONE, 0);

    verifyBacklogEnds(() -> cluster.getMetadata(stream).offloadedOffset());
  }

  @Test
  void replaysStreamThroughOwner() {
    RecordingReader reader =
        cluster.startClient(cluster.getOwner(stream).getZone()).openReader(stream, 0);
    reader.setPollRate(Duration.ofMillis(1), Integer.MAX_VALUE);

    verifyBacklogEnds(reader::getNextOffset);
  }

  private void verifyBacklogEnds(LongSupplier offset) {
    long startNanos = cluster.getTimeNanos();
    long recordsPerSecond = STREAM_BYTES_PER_SECOND / OverloadCluster.RECORD_BYTES;
    cluster.waitUntil(
        "the backlog ends",
        ofSeconds(15),
        () -> stream.getKnownEndOffset() - offset.getAsLong() < recordsPerSecond);
    load.producers.forEach(RecordingProducer::stopLoad);
    load.runForSeconds(1);

    assertThat(stream.getWrites()).allMatch(Write::isCommitted);
    assertThat(load.getOwnerEpochs()).containsExactly(1);
    List<Duration> latencies =
        stream.getWrites().stream()
            .filter(write -> write.getAppendNanos() >= startNanos)
            .map(write -> Duration.ofNanos(write.getAckNanos() - write.getAppendNanos()))
            .sorted()
            .toList();
    assertThat(latencies.get(latencies.size() * 99 / 100))
        .as("p99")
        .isLessThan(Duration.ofMillis(6));
  }
}
