package io.orderbus.simulation.overload;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.ReadLimits;
import io.orderbus.transport.simulated.CpuCost;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The sizes and rates are real, because the rate of background work is not scaled. */
final class TailCreditTest {
  private static final long STREAM_BYTES_PER_SECOND = 20_000_000;
  private static final long DISK_LATENCY_NANOS = 30_000_000;
  private static final long RECORDS_PER_SECOND =
      STREAM_BYTES_PER_SECOND / OverloadCluster.RECORD_BYTES;

  private final OverloadCluster load =
      new OverloadCluster(OverloadCluster.CONFIG.withCacheBytes(8 << 20), 1, 3);
  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.getStreams().getFirst();

  /** The delay takes the surplus from background work, and a follower has almost no minimum. */
  @Test
  void catchesUpThroughEveryBrokerWhileAppendsAreDelayed() {
    verifyCatchUp(disk -> disk.setThreadLatency("wal-writer", DISK_LATENCY_NANOS));
  }

  @Test
  @ExpectedToFail(
      value = "With reads of 30 ms, the readers are still over 0.4 s behind after 2 s",
      withExceptions = AssertionError.class)
  void catchesUpWhileReadsAreSlowToo() {
    verifyCatchUp(disk -> disk.setLatency(DISK_LATENCY_NANOS, DISK_LATENCY_NANOS));
  }

  /** Like a matcher with a backlog of outputs, the producer is always at the read limit. */
  @Test
  void catchesUpWhileAProducerFillsTheOwnersLoop() {
    ServerHost owner = cluster.getOwner(stream);
    RecordingReader reader = cluster.startClient(owner.getZone()).openReader(stream, 0);
    owner.setCpuCost(new CpuCost(10, 2_000, 10_000, ReadLimits.DEFAULT_BYTES));
    OverloadCluster.setRate(
        load.producers.get(SimulatedCluster.ZONES.indexOf(owner.getZone())),
        2 * STREAM_BYTES_PER_SECOND);
    load.runForSeconds(1);
    reader.setPollRate(ofHours(1), 1);
    load.runForSeconds(2);

    reader.pollWithoutLimit();

    cluster.waitUntil(
        "the reader reaches the tail",
        ofSeconds(5),
        () -> stream.getKnownEndOffset() - reader.getNextOffset() < RECORDS_PER_SECOND / 10);
    WriteStatistics writes = WriteStatistics.of(load.producers);
    assertThat(writes.rejectedCount() + writes.unknownCount()).as("%s", writes).isZero();
  }

  private void verifyCatchUp(Consumer<SimulatedDisk> slowdown) {
    List<RecordingReader> readers =
        SimulatedCluster.ZONES.stream()
            .map(zone -> cluster.startClient(zone).openReader(stream, 0))
            .toList();
    load.setTotalRate(STREAM_BYTES_PER_SECOND);
    load.runForSeconds(2);
    cluster.getServers(Role.STORAGE).forEach(target -> slowdown.accept(target.getDisk()));
    readers.forEach(reader -> reader.setPollRate(ofHours(1), 1));
    load.runForSeconds(2);

    readers.forEach(RecordingReader::pollWithoutLimit);
    cluster.runFor(ofSeconds(2));

    assertThat(readers)
        .extracting(reader -> stream.getKnownEndOffset() - reader.getNextOffset())
        .allSatisfy(lagRecords -> assertThat(lagRecords).isLessThan(RECORDS_PER_SECOND / 10));
    assertThat(WriteStatistics.of(load.producers).backpressureCount()).isZero();
  }
}
