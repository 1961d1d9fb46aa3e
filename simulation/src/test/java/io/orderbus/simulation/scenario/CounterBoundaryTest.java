package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.simulation.scenario.LoadedCluster.RECORD_BYTES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.client.AppendResult;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CounterBoundaryTest {
  /** How far below the boundary the entry index, the offset and the sequence start. */
  private static final long MARGIN = 40;

  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");

  @ParameterizedTest
  @ValueSource(longs = {1L << 31, 1L << 32})
  void crossesBoundaryWithRetriesAndFailover(long boundary) {
    long start = boundary - MARGIN;
    skipLogTo(start);
    ClientHost client = cluster.startClient("b");
    RecordingProducer producer = client.openProducer(stream, "gateway");
    RecordingReader tailReader = cluster.startClient("c").openReader(stream, start);
    cluster.waitUntil("the producer opens", RESUME_LIMIT, producer::isOpen);
    cluster.runFor(ofMillis(20));

    // These writes cross the boundary, and their acknowledgements are lost with the owner.
    cluster.getNetworkFaults().cutOneWay(hasRole(BROKER), client::equals);
    producer.startLoad(ofMillis(3), 3, RECORD_BYTES);
    cluster.runFor(ofMillis(200));
    assertThat(tailReader.getNextOffset()).isGreaterThan(boundary);
    assertThat(producer.hasAckSince(0)).isFalse();
    cluster.getOwner(stream).kill();
    cluster.getNetworkFaults().resetConnections(client::equals, hasRole(BROKER));
    cluster.getNetworkFaults().healAll();
    cluster.runFor(ofSeconds(1));
    producer.stopLoad();
    cluster.runFor(ofMillis(100));

    List<Write> writes = producer.getWrites();
    long endOffset = start + 3L * writes.size();
    assertThat(writes).allMatch(write -> write.getAckNanos() != Write.NONE);
    assertThat(writes.getFirst().getWriteId().sequence()).isEqualTo(start + 1);
    assertThat(writes.getLast().getWriteId().sequence()).isEqualTo(endOffset - 2);
    assertThat(tailReader.getNextOffset()).isEqualTo(endOffset);
    assertThat(cluster.getMetadata(stream).chain().getLast().startIndex()).isGreaterThan(boundary);

    // Restarted brokers have no cache: they read from the targets, and then from the object store.
    assertThat(cluster.getMetadata(stream).offloadedOffset()).isLessThan(endOffset);
    verifyColdRead(client, writes, endOffset);
    cluster.waitUntil(
        "offload", ofSeconds(15), () -> cluster.getMetadata(stream).offloadedOffset() == endOffset);
    int getCount = cluster.getObjectStore().getGetCount();
    verifyColdRead(client, writes, endOffset);
    assertThat(cluster.getObjectStore().getGetCount()).isGreaterThan(getCount);
  }

  private void verifyColdRead(ClientHost client, List<Write> writes, long endOffset) {
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    RecordingReader reader = client.openReader(stream, writes.getFirst().getOffset());
    cluster.waitUntil("a cold read", RESUME_LIMIT, () -> reader.getNextOffset() == endOffset);
    Write write = writes.get((int) MARGIN);
    assertThat(
            cluster.waitForResult("an outcome", RESUME_LIMIT, client.queryOutcome(stream, write)))
        .isEqualTo(new AppendResult.Committed(write.getOffset()));
  }

  /** Makes the log have {@code count} entries and records, all from the producer "gateway". */
  private void skipLogTo(long count) {
    var row =
        new ProducerState(
            "gateway",
            0,
            false,
            false,
            0,
            List.of(new EpochSummary(1, 0, 1, count, count)),
            0,
            CloseReason.CLOSED);
    // Brokers accept only a bucket that lists an object at the watermark. Nothing reads this one.
    var key =
        new ObjectKey(
            cluster.getClusterId(),
            cluster.getMetadata(stream).streamId(),
            new LogPosition(count, count),
            new LogPosition(count + 1, count));
    cluster.getObjectStore().getObjects().put(key.toString(), new byte[0]);
    LogSkip.skipLogTo(
        cluster, stream, new LogPosition(count + 1, count), 0, new Checkpoint(List.of(row)));
  }
}
