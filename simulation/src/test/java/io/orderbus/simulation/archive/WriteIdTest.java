package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.AppendResult;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.WriteId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write id is asked of a cluster that has another write at the same index in its log. */
final class WriteIdTest {
  private final ArchiveCluster old = new ArchiveCluster();

  @Test
  void findsNoWriteOfEarlierClusterInRecreatedOne() {
    WriteId lost = appendRecord(old, STREAM);
    ArchiveCluster recreated = old.restartWithEmptyDisks();
    recreated.createStream(STREAM);

    verifyWriteIsUnknown(recreated, lost, "no such epoch");
  }

  @Test
  void findsNoWriteOfStreamThatTheBucketLacked() {
    old.appendObjects(old.openProducer("gateway"), 1);
    ArchiveCluster restored = old.restoreAs("new", GapPolicy.FAIL);
    old.createStream("trades");
    restored.createStream("trades");

    WriteId lost = appendRecord(old, "trades");

    assertThat(appendRecord(restored, "trades").streamId()).isGreaterThan(lost.streamId());
    assertThatThrownBy(() -> restored.waitForResult(restored.client.getAppendOutcomeAsync(lost)))
        .hasMessageContaining("the write has streamId=" + lost.streamId());
  }

  @Test
  void findsNoWriteOfAnotherRestoreFromTheSameSource() {
    old.appendObjects(old.openProducer("gateway"), 1);
    WriteId lost = appendRecord(old.restoreAs("drill", GapPolicy.FAIL), STREAM);

    verifyWriteIsUnknown(
        old.restoreAs("new", GapPolicy.FAIL, /* seed= */ 3), lost, "may have been committed");
  }

  @Test
  void findsNoWriteThatFollowedAnOriginWhichWasTruncated() {
    old.appendObjects(old.openProducer("gateway"), 1);
    ArchiveCluster second = old.restoreAs("second", GapPolicy.FAIL);
    WriteId lost = appendRecord(second, STREAM);
    second.cluster.runFor(Duration.ofSeconds(10));
    second.getObjects().remove(second.listKeys().getFirst().toString());

    verifyWriteIsUnknown(
        second.restoreAs("third", GapPolicy.TRUNCATE, /* seed= */ 3),
        lost,
        "may have been committed");
  }

  /** A row lists four epochs, so the search reads entries that opened epochs of both clusters. */
  @Test
  void findsWritesOfAllEpochsBeforeAndAfterRestore() {
    List<WriteId> writeIds = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      writeIds.add(appendRecord(old, STREAM));
    }
    old.cluster.runFor(Duration.ofSeconds(10));
    ArchiveCluster restored = old.restoreAs("new", GapPolicy.FAIL);
    for (int index = 0; index < 10; index++) {
      writeIds.add(appendRecord(restored, STREAM));
    }
    restored.restartBrokers();

    assertThat(writeIds).extracting(WriteId::producerEpoch).isSorted();
    for (int offset = 0; offset < writeIds.size(); offset++) {
      assertThat(
              restored.waitForResult(restored.client.getAppendOutcomeAsync(writeIds.get(offset))))
          .isEqualTo(new AppendResult.Committed(offset));
    }
  }

  private static void verifyWriteIsUnknown(
      ArchiveCluster venue, WriteId lost, String expectedMessage) {
    WriteId other = appendRecord(venue, lost.streamName());

    assertThat(other.streamId()).isEqualTo(lost.streamId());
    assertThat(other.sequence()).isEqualTo(lost.sequence());
    assertThatThrownBy(() -> venue.waitForResult(venue.client.getAppendOutcomeAsync(lost)))
        .hasMessageContaining(expectedMessage);
  }

  /** Commits one record in a new epoch. */
  private static WriteId appendRecord(ArchiveCluster venue, String streamName) {
    Producer producer = venue.waitForResult(venue.client.openProducerAsync(streamName, "gateway"));
    venue.waitForResult(producer.appendBatchAsync(new RecordBatch().addRecord(new byte[1])));
    var position = producer.getInitialPosition();
    return new WriteId(
        streamName,
        producer.getStreamId(),
        "gateway",
        position.producerEpoch(),
        position.lastSequence() + 1);
  }
}
