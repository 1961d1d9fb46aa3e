package io.orderbus.simulation.overload;

import static io.orderbus.simulation.overload.OverloadCluster.CONFIG;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectKey;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Reads of a backlog on the targets. The stream needs 80% of a connection, so one fetch at a time,
 * with a round trip between two transfers, is slower than the stream.
 */
final class BacklogReadTest {
  private static final long CONNECTION_BYTES_PER_SECOND = 60_000_000;
  private static final long STREAM_BYTES_PER_SECOND = 48_000_000;
  private static final long CACHE_BYTES = 4 << 20;

  private OverloadCluster load;
  private SimulatedCluster cluster;
  private StreamHistory stream;

  private void createBacklog(long seed) {
    load = new OverloadCluster(seed, CONFIG.withCacheBytes(CACHE_BYTES), 1, 6);
    cluster = load.cluster;
    stream = cluster.getStreams().getFirst();
    cluster.getNetwork().setConnectionThroughput(CONNECTION_BYTES_PER_SECOND);
    cluster
        .getNetworkFaults()
        .addDelay(_ -> true, _ -> true, () -> cluster.getRandom().nextLong(1_500_000, 4_500_000));
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    load.setTotalRate(STREAM_BYTES_PER_SECOND);
    load.runForSeconds(2);
  }

  @Test
  void uploadsDrainBacklogUnderLoadAndTheWatermarkFollows() {
    createBacklog(1);
    cluster.getObjectStore().setFault(Fault.NONE, 0);

    long maxLagRecords = STREAM_BYTES_PER_SECOND / 4 / OverloadCluster.RECORD_BYTES;
    cluster.waitUntil(
        "the backlog drains",
        ofSeconds(5),
        () -> stream.getKnownEndOffset() - getUploadedOffset() < maxLagRecords);
    long uploadedOffset = getUploadedOffset();
    cluster.waitUntil(
        "the watermark",
        ofMillis(900),
        () -> cluster.getMetadata(stream).offloadedOffset() >= uploadedOffset);

    verifyAllWritesCommit();
  }

  @Test
  void watermarkLagFallsBelow900MillisUnderLoad() {
    createBacklog(1);
    cluster.getObjectStore().setFault(Fault.NONE, 0);

    long maxLagRecords = STREAM_BYTES_PER_SECOND * 9 / 10 / OverloadCluster.RECORD_BYTES;
    cluster.waitUntil(
        "the backlog drains",
        ofSeconds(5),
        () ->
            stream.getKnownEndOffset() - cluster.getMetadata(stream).offloadedOffset()
                < maxLagRecords);
  }

  @Test
  @ExpectedToFail(
      value = "A watermark follows its upload by three requests, so it lags by over 0.5 s",
      withExceptions = AssertionError.class)
  void offloadDrainsBacklogUnderLoad() {
    // The lag depends on the random request latencies, so a single seed can meet the limit.
    for (long seed = 1; seed <= 10; seed++) {
      createBacklog(seed);
      verifyWatermarkLagFallsBelow500Millis();
    }
  }

  private void verifyWatermarkLagFallsBelow500Millis() {
    cluster.getObjectStore().setFault(Fault.NONE, 0);

    // The watermark advances twice a second.
    long maxLagRecords = STREAM_BYTES_PER_SECOND / 2 / OverloadCluster.RECORD_BYTES;
    cluster.waitUntil(
        "the backlog drains",
        ofSeconds(5),
        () ->
            stream.getKnownEndOffset() - cluster.getMetadata(stream).offloadedOffset()
                < maxLagRecords);

    verifyAllWritesCommit();
  }

  @Test
  void stuckReadersReleaseTheirFetchedEntriesAndContinueLater() {
    createBacklog(1);
    load.producers.forEach(producer -> producer.stopLoad());
    ServerHost owner = cluster.getOwner(stream);
    long initialBytes = owner.getEventLoop().getAllocatedBytes();
    ClientHost client = cluster.startClient(owner.getZone());
    List<RecordingReader> readers = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      readers.add(client.openReader(stream, 0));
    }
    cluster.waitUntil(
        "each reader has read 8 MB",
        ofSeconds(5),
        () -> readers.stream().allMatch(reader -> reader.getNextOffset() > 4000));

    readers.forEach(reader -> reader.setPollRate(Duration.ofHours(1), 1));
    for (int count = 0; count < 300; count++) {
      cluster.runFor(ofMillis(10));
      // One fetch for each reader, and the readers' part of the budget.
      assertThat(owner.getEventLoop().getAllocatedBytes() - initialBytes)
          .isLessThan((readers.size() + 24L) << 20);
    }

    assertThat(owner.getEventLoop().getAllocatedBytes() - initialBytes).isLessThan(256 << 10);

    RecordingReader resumed = readers.getFirst();
    long endOffset = resumed.getNextOffset() + 4000;
    resumed.setPollRate(ofMillis(1), 100);
    cluster.waitUntil(
        "a reader continues", ofSeconds(2), () -> resumed.getNextOffset() > endOffset);
  }

  /** Returns the end of the objects that adjoin from offset 0. */
  private long getUploadedOffset() {
    long endOffset = 0;
    for (String text : cluster.getObjectStore().getObjects().keySet()) {
      var key = ObjectKey.parse(text);
      if (key.isPresent() && key.get().start().offset() <= endOffset) {
        endOffset = key.get().end().offset();
      }
    }
    return endOffset;
  }

  private void verifyAllWritesCommit() {
    load.producers.forEach(producer -> producer.stopLoad());
    cluster.verifyHistories();
    assertThat(stream.getWrites()).allMatch(Write::isCommitted);
    assertThat(load.getOwnerEpochs()).containsExactly(1);
  }
}
