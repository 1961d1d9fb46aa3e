package io.orderbus.simulation.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.log.BatchWriter;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.RawConnection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of the wire protocol names a position that contradicts the log. */
final class WrongPositionTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Producer producer = venue.openProducer("gateway");
  private final long producerEpoch = producer.getInitialPosition().producerEpoch();
  private final RawConnection connection =
      new RawConnection(
          cluster, venue.clientHost, DefaultClient.IDENTITY, cluster.getServer("broker-b1"));

  @ParameterizedTest
  @ValueSource(longs = {15, 20, 30, 1000})
  void rejectsAnIndexOfAnotherOffsetAndStaysHealthy(long fromOffset) {
    venue.appendObjects(producer, 3);

    subscribeAtFirstIndex(fromOffset);

    assertThat(listProblemKinds()).isEmpty();
    assertThat(connection.getDisconnectCount()).isOne();
  }

  @Test
  void endsAFindingWithAWrongIndexOnceTheObjectIsBack() {
    venue.appendObjects(producer, 3);
    String key =
        venue.listKeys().stream()
            .filter(listed -> listed.end().offset() > 15)
            .findFirst()
            .orElseThrow()
            .toString();
    byte[] content = venue.getObjects().remove(key);
    subscribeAtFirstIndex(15);
    assertThat(listProblemKinds()).containsOnly("history_unreadable");

    venue.getObjects().put(key, content);
    cluster.runFor(ofSeconds(15));

    assertThat(listProblemKinds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "100, 1"})
  void rejectsAnAppendThatTheAttachClaimedAsAcknowledged(
      long ackedSequence, int expectedDisconnectCount) {
    attachProducer(ackedSequence);
    ByteBuf batch = Unpooled.buffer();
    var writer = new BatchWriter();
    writer.begin(batch, producer.getStreamId(), producerEpoch, /* baseSequence= */ 1);
    writer.addRecord(Unpooled.copyInt(1), 0, Integer.BYTES);
    writer.finish();

    connection.send(new ClientMessage.Append(batch));
    cluster.runFor(ofMillis(100));

    assertThat(connection.getDisconnectCount()).isEqualTo(expectedDisconnectCount);
  }

  @Test
  void rejectsASessionWhoseSequenceIsInsideALaterBatch() {
    attachProducer(1);

    venue.waitForResult(
        producer.appendBatchAsync(new RecordBatch().addRecord(new byte[1]).addRecord(new byte[1])));
    cluster.runFor(ofMillis(100));

    assertThat(connection.getDisconnectCount()).isOne();
  }

  private void subscribeAtFirstIndex(long fromOffset) {
    connection.send(
        new ClientMessage.Subscribe(
            1,
            producer.getStreamId(),
            0,
            fromOffset,
            1,
            List.of(),
            /* producerEvents= */ true,
            /* fromIndex= */ 1));
    cluster.runFor(ofSeconds(5));
  }

  private void attachProducer(long ackedSequence) {
    connection.send(
        new ClientMessage.AttachProducer(
            producer.getStreamId(), 0, "gateway", producerEpoch, ackedSequence));
    cluster.runFor(ofSeconds(1));
  }

  private List<String> listProblemKinds() {
    return venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems().stream()
        .map(problem -> problem.kind())
        .toList();
  }
}
