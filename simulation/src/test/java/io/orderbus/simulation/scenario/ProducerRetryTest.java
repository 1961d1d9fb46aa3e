package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.simulation.scenario.LoadedCluster.RECORD_BYTES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.getWritesSince;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static io.orderbus.simulation.scenario.LoadedCluster.restartHost;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.AppendResult;
import io.orderbus.client.RejectReason;
import io.orderbus.client.WriteId;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ProducerRetryTest {
  private static final int WINDOW_BYTES = 2 << 20;

  private final LoadedCluster venue =
      new LoadedCluster(
          LoadedCluster.FULL_SIZE_WAL.withTuning(BrokerTuning.DEFAULT.withoutTrimmedReads()));
  private final SimulatedCluster cluster = venue.cluster;
  private final ClientHost client = cluster.startClient("b");
  private final RecordingProducer producer = venue.openProducer(client, "subject");

  @Test
  void ignoresAppendThatArrivesAfterItsOutcomeQuery() {
    venue.runFor(ofMillis(20));
    ByteBuf heldBatches = Unpooled.buffer();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(client.getName())
                  && message instanceof Append(ByteBuf batches)
                  && !heldBatches.isReadable()) {
                heldBatches.writeBytes(batches.duplicate());
              }
            });
    Cancellable cut = venue.network.cutOneWay(client::equals, hasRole(BROKER));
    Write heldWrite = producer.append(1, RECORD_BYTES);
    cluster.waitUntil("a timeout", ofSeconds(2), heldWrite::wasReportedUnknown);

    assertThat(queryOutcome(heldWrite)).isInstanceOf(AppendResult.Rejected.class);
    releaseAppend(heldWrite.getWriteId(), heldBatches);
    cut.cancel();
    producer.startLoad(ofMillis(100), 1, RECORD_BYTES);
    venue.verifyWritesResume(List.of(producer), venue.getTimeNanos());
    releaseAppend(heldWrite.getWriteId(), heldBatches);
    venue.getOwner().kill();
    venue.verifyWritesResume();
    releaseAppend(heldWrite.getWriteId(), heldBatches);

    assertThat(queryOutcome(heldWrite)).isInstanceOf(AppendResult.Rejected.class);
    cluster.verifyHistories();
  }

  @Test
  void reportsTrueOffsetOfWriteWhoseAckWasHeld() {
    venue.runFor(ofMillis(20));
    Cancellable cut = venue.network.cutOneWay(hasRole(BROKER), client::equals);
    Write write = producer.append(1, RECORD_BYTES);
    cluster.waitUntil("a timeout", ofSeconds(2), write::wasReportedUnknown);
    // The readers have shown the true offset.
    var expected = new AppendResult.Committed(write.getOffset());

    assertThat(queryOutcome(write)).isEqualTo(expected);
    cut.cancel();
    producer.startLoad(ofMillis(100), 1, RECORD_BYTES);
    venue.verifyWritesResume(List.of(producer), venue.getTimeNanos());
    venue.getOwner().kill();

    assertThat(queryOutcome(write)).isEqualTo(expected);
    cluster.verifyHistories();
  }

  @Test
  void acceptsNextRecordOfProducerThatIdledPastTrim() {
    Write first = producer.append(1, RECORD_BYTES);
    cluster.waitUntil("an acknowledgement", RESUME_LIMIT, first::isCommitted);
    venue.waitForOffload();
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.verifyWritesResume();
    venue.waitForOffload();
    assertThat(venue.getMetadata().chain().getFirst().startOffset())
        .isGreaterThan(first.getOffset());

    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.verifyWritesResume();
    Write second = producer.append(1, RECORD_BYTES);
    cluster.waitUntil("an acknowledgement", ofMillis(50), second::isCommitted);

    assertThat(second.getWriteId().producerEpoch()).isEqualTo(first.getWriteId().producerEpoch());
    assertThat(second.getWriteId().sequence()).isEqualTo(first.getWriteId().sequence() + 1);
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesRetryOnlyOnceTheWriteIsDurable(boolean syncFails) {
    venue.runFor(ofMillis(20));
    List<SimulatedDisk> disks =
        List.of(venue.getTarget("b").getDisk(), venue.getTarget("c").getDisk());
    long latencyNanos = ofMillis(syncFails ? 1 : 500).toNanos();
    disks.forEach(disk -> disk.setSyncFailing(syncFails));
    disks.forEach(disk -> disk.setLatency(latencyNanos, latencyNanos));
    AtomicInteger transmitCount =
        venue.messages.countMessages(client::equals, Append.class::isInstance);
    Write write = producer.append(1, RECORD_BYTES);
    venue.messages.waitForMessage(hasRole(BROKER), MessageMonitor::isDataEntry);

    for (int count = 0; count < 3; count++) {
      venue.network.resetConnections(client::equals, hasRole(BROKER));
      venue.runFor(ofMillis(150));
    }
    assertThat(write.isCommitted()).isFalse();
    disks.forEach(disk -> disk.setSyncFailing(false));
    disks.forEach(disk -> disk.setLatency(100_000, 700_000));
    venue.network.resetConnections(client::equals, hasRole(BROKER));
    venue.verifyWritesResume();

    cluster.verifyHistories();
    assertThat(write.isCommitted()).isTrue();
    assertThat(transmitCount).hasValueGreaterThan(syncFails ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsOriginalOffsetsOfFullWindowsAfterFailover(boolean restartsProducers) {
    List<RecordingProducer> producers =
        List.of(
            producer, venue.openProducer(client, "second"), venue.openProducer(client, "third"));
    venue.runFor(ofMillis(20));
    venue.network.cutOneWay(hasRole(BROKER), client::equals);
    long faultNanos = venue.getTimeNanos();
    int writeBytes = 64 << 10;
    // One window at a time: a follower throttles a larger burst, and the cut drops that notice too.
    for (RecordingProducer subject : producers) {
      for (int count = 0; count < WINDOW_BYTES / writeBytes + 4; count++) {
        subject.append(8, writeBytes / 8);
      }
      venue.runFor(ofMillis(60));
    }
    List<Write> writes = getWritesSince(producers, faultNanos);
    List<Write> windowWrites = writes.stream().filter(write -> write.getWriteId() != null).toList();
    assertThat(windowWrites).hasSizeBetween(3 * WINDOW_BYTES / writeBytes, writes.size() - 1);
    assertThat(windowWrites)
        .allMatch(write -> write.isCommitted() && write.getAckNanos() == Write.NONE);

    venue.getOwner().kill();
    venue.network.resetConnections(client::equals, hasRole(BROKER));
    if (restartsProducers) {
      restartHost(client);
    }
    venue.network.healAll();

    // The history checks each offset against the one at which the readers saw the write.
    if (restartsProducers) {
      RecordingProducer successor = venue.openProducer(client, "subject");
      assertThat(successor.getProducer().getInitialPosition().lastSequence())
          .isEqualTo(8L * windowWrites.size() / 3);
      windowWrites.forEach(
          write -> assertThat(queryOutcome(write)).isInstanceOf(AppendResult.Committed.class));
    } else {
      cluster.waitUntil(
          "all acknowledgements",
          RESUME_LIMIT,
          () -> writes.stream().allMatch(write -> write.getAckNanos() != Write.NONE));
    }
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsDuringObjectStoreOutageAlthoughLostAcksAreOffloaded(boolean killsOwner) {
    venue.runFor(ofMillis(20));
    Cancellable cut = venue.network.cutOneWay(hasRole(BROKER), client::equals);
    List<Write> committedWrites =
        List.of(producer.append(1, RECORD_BYTES), producer.append(3, RECORD_BYTES));
    venue.runFor(ofMillis(20));
    Cancellable reverseCut = venue.network.cutOneWay(client::equals, hasRole(BROKER));
    Write lostWrite = producer.append(1, RECORD_BYTES);
    // The tail cache holds 1 MiB, and the index of its broker 4,096 batches.
    venue.commitBulkData(2);
    commitSingleBatches(4096);
    venue.waitForOffload();
    venue.setObjectStoreDown(true);
    long faultNanos = venue.getTimeNanos();
    venue.network.resetConnections(client::equals, hasRole(BROKER));
    cut.cancel();
    reverseCut.cancel();
    producer.startLoad(ofMillis(100), 1, RECORD_BYTES);

    venue.verifyWritesResume(List.of(producer), faultNanos);
    assertThat(lostWrite.wasReportedUnknown()).isTrue();
    assertThat(lostWrite.getRejectReason()).isEqualTo(RejectReason.UNAVAILABLE);
    long resumeNanos = venue.getTimeNanos();
    venue.verifyLatencyIsOnTarget(ofSeconds(30));
    venue.verifyAckLatency(List.of(producer), resumeNanos, ofMillis(50));
    venue.verifyAckLatency(venue.getProducers(), faultNanos, ofMillis(50));
    if (killsOwner) {
      venue.getOwner().kill();
      venue.verifyWritesResume(List.of(producer), venue.getTimeNanos());
    }
    assertThat(committedWrites)
        .allMatch(write -> write.isCommitted() && write.wasReportedUnknown())
        .allMatch(write -> write.getAckNanos() == Write.NONE);

    // The history checks each offset against the one at which the readers saw the write.
    venue.setObjectStoreDown(false);
    cluster.waitUntil(
        "the lost acks",
        ofSeconds(20),
        () -> committedWrites.stream().allMatch(write -> write.getAckNanos() != Write.NONE));
    venue.verifyWritesResume(List.of(producer), venue.getTimeNanos());
    cluster.verifyHistories();
  }

  private void commitSingleBatches(int batchCount) {
    RecordingProducer filler = venue.openProducer(venue.getClient("a"), "filler");
    Write last = null;
    for (int count = 0; count < batchCount; count++) {
      last = filler.append(1, RECORD_BYTES);
      cluster.getSimulator().runFor(Duration.ofNanos(50_000));
    }
    cluster.waitUntil("the last batch", RESUME_LIMIT, last::isCommitted);
    filler.close();
  }

  private AppendResult.Outcome queryOutcome(Write write) {
    return cluster.waitForResult(
        "an outcome", RESUME_LIMIT, venue.getClient("c").queryOutcome(venue.stream, write));
  }

  /** Delivers the held append to every broker, on a session of its original epoch. */
  private void releaseAppend(WriteId writeId, ByteBuf batches) {
    assertThat(batches.isReadable()).isTrue();
    for (ServerHost broker : cluster.getServers(BROKER)) {
      if (broker.isRunning()) {
        var connection =
            new RawConnection(cluster, venue.getClient("c"), DefaultClient.IDENTITY, broker);
        connection.send(
            new AttachProducer(
                venue.getMetadata().streamId(),
                0,
                writeId.producerName(),
                writeId.producerEpoch(),
                writeId.sequence() - 1));
        connection.send(new Append(batches.duplicate()));
      }
    }
    venue.runFor(ofMillis(100));
  }
}
