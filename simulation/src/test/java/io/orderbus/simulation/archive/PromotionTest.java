package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby that becomes a primary, after it has copied 10 records of its primary. */
final class PromotionTest {
  private final ArchiveCluster primary = new ArchiveCluster();
  private final Regions regions = new Regions(primary.cluster);
  private final ArchiveCluster standby = new ArchiveCluster(regions.standby);
  private final Producer producer = primary.openProducer("gateway");

  @BeforeEach
  void copyRecords() {
    regions.waitForMirror(STREAM);
    primary.appendRecords(producer, 10);
    primary.cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void continuesAtCutWithProducerStateAndSettings() {
    primary.setRetention(Duration.ofDays(3));
    primary.cluster.runFor(Duration.ofSeconds(1));
    regions.cutLink();
    primary.appendRecords(producer, 5);

    regions.promoteStandby();

    StreamDescription stream =
        standby.waitForResult(standby.client.getAdmin().describeStreamAsync(STREAM));
    assertThat(stream.resumedOffsets()).containsExactly(10L);
    assertThat(stream.mirror()).isFalse();
    assertThat(stream.retention()).hasValue(Duration.ofDays(3));
    Producer resumed = standby.openProducer("gateway");
    assertThat(resumed.getInitialPosition().cursor()).hasValue(9);
    standby.appendObjects(resumed, 1);
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 20));
    standby.createStream("quotes");
    assertThat(new Operator(regions.standby, "a").waitUntilHealthy().problems()).isEmpty();
    assertThat(standby.verifyBucket())
        .allSatisfy(report -> assertThat(report.problems()).isEmpty());
    standby.expireAllRecords();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void keepsEveryCopiedRecordWhileAZoneOfTheStandbyIsDown(String zone) {
    regions.cutLink();
    regions.standby.getServers().stream()
        .filter(server -> server.getZone().equals(zone))
        .forEach(Host::powerOff);

    regions.promoteStandby();

    assertThat(standby.getMetadata().getResumedOffsets()).containsExactly(10L);
    standby.appendRecords(standby.openProducer("gateway"), 5);
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 15));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsEveryCopiedRecordIfATargetFailsDuringThePromotion(int targetIndex) {
    regions.cutLink();
    primary.cluster.runFor(Duration.ofSeconds(3));
    standby.waitForResult(standby.client.getAdmin().promoteStandbyAsync());
    primary.cluster.waitUntil(
        "the end of the generation", Regions.TIMEOUT, () -> !standby.getMetadata().isMirror());

    regions.standby.getServers(Role.STORAGE).get(targetIndex).powerOff();

    regions.waitForPromotedStreams();
    assertThat(standby.getMetadata().getResumedOffsets()).containsExactly(10L);
    standby.appendRecords(standby.openProducer("gateway"), 5);
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 15));
  }

  @Test
  void namedReaderFailsUntilItsPositionIsSet() {
    primary.waitForResult(primary.client.getNamedReaders().setPositionAsync(STREAM, "audit", 5));
    primary.cluster.runFor(Duration.ofSeconds(1));
    regions.cutLink();
    ReaderOptions options = ReaderOptions.fromOffset(0).withName("audit");

    regions.promoteStandby();

    verifyFailure(
        standby.client.openReaderAsync(STREAM, options), Code.DATA_LOST, "resumed_offsets=[10]");
    standby.waitForResult(standby.client.getNamedReaders().setPositionAsync(STREAM, "audit", 5));
    assertThat(
            standby.readRecords(
                standby.waitForResult(standby.client.openReaderAsync(STREAM, options))))
        .isEqualTo(listRecords("old", 5, 10));
  }

  @Test
  void writeBeyondCutIsLostAndNeverRejected() {
    WriteId copied = createWriteId(producer, 10);
    regions.cutLink();
    primary.appendRecords(producer, 1);
    WriteId lost = createWriteId(producer, 11);
    Producer successor = primary.openProducer("gateway");
    primary.appendRecords(successor, 1);
    WriteId lostWithEpoch = createWriteId(successor, 12);
    assertThat(primary.waitForResult(primary.client.getAppendOutcomeAsync(lostWithEpoch)))
        .isEqualTo(new AppendResult.Committed(11));

    regions.promoteStandby();
    Producer resumed = standby.openProducer("gateway");
    standby.appendRecords(resumed, 5);

    assertThat(standby.waitForResult(standby.client.getAppendOutcomeAsync(copied)))
        .isEqualTo(new AppendResult.Committed(9));
    verifyFailure(
        standby.client.getAppendOutcomeAsync(lost), Code.DATA_LOST, "before the promotion");
    verifyFailure(
        standby.client.getAppendOutcomeAsync(lostWithEpoch),
        Code.DATA_LOST,
        "before the promotion");
    assertThat(
            standby.waitForResult(standby.client.getAppendOutcomeAsync(createWriteId(resumed, 16))))
        .isInstanceOf(AppendResult.Rejected.class);
  }

  @Test
  void positionOfOldPrimaryNeverSkipsNewRecords() {
    regions.cutLink();
    primary.appendRecords(producer, 5);
    ReaderPosition position = primary.openReader(15).getPosition();

    regions.promoteStandby();
    standby.appendRecords(standby.openProducer("gateway"), 8);

    verifyFailure(
        standby.client.openReaderAsync(STREAM, ReaderOptions.fromPosition(position)),
        Code.DATA_LOST,
        "resumed_offsets=[10]");
  }

  @Test
  void isRefusedWhilePrimaryAnswersAndOnPrimary() {
    verifyFailure(
        standby.client.getAdmin().promoteStandbyAsync(),
        Code.PRECONDITION_FAILED,
        "the primary still answers");
    verifyFailure(
        primary.client.getAdmin().promoteStandbyAsync(), Code.PRECONDITION_FAILED, "not a standby");

    primary.appendObjects(producer, 1);
    regions.verifyMirror(STREAM, 20);
  }

  @Test
  void ignoresOldPrimaryThatReturns() {
    Cancellable cut = regions.cutLink();
    regions.promoteStandby();
    primary.appendRecords(producer, 5);
    primary.createStream("quotes");
    primary.waitForResult(primary.client.getAdmin().deleteStreamAsync(STREAM));
    cut.cancel();
    standby.restartBrokers();
    regions.waitForRole(primary.cluster, ClusterRole.FENCED);
    primary.cluster.runFor(Duration.ofSeconds(3));

    standby.waitForResult(standby.client.getAdmin().promoteStandbyAsync());

    assertThat(regions.standby.getMetadata().getStreams())
        .extracting(StreamMetadata::name)
        .containsExactly(STREAM);
    assertThat(standby.getMetadata().getResumedOffsets()).containsExactly(10L);
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  @Test
  void keepsRecordsThatPrimaryHasLost() {
    primary.acceptLossOfAllDisks();
    long survivingCount = primary.getMetadata().getResumedOffsets().getLast();
    new Operator(regions.standby, "a").waitForProblem("standby_stopped");
    primary.cluster.getServers().forEach(Host::kill);

    regions.promoteStandby();

    assertThat(survivingCount).isLessThan(10);
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  @Test
  void promotes48StreamsWithin30Seconds() {
    IntStream.range(1, 48).forEach(index -> primary.createStream("shard-" + index));
    regions.waitForMirror("shard-47");
    primary.cluster.getServers().forEach(Host::powerOff);
    long startNanos = primary.cluster.getTimeNanos();

    regions.promoteStandby();

    assertThat(regions.standby.getMetadata().getStreams()).hasSize(48);
    assertThat(Duration.ofNanos(primary.cluster.getTimeNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(30));
  }

  @Test
  void promotedClusterGetsStandbyOfItsOwn() {
    primary.cluster.getServers().forEach(Host::kill);
    regions.promoteStandby();
    standby.appendRecords(standby.openProducer("gateway"), 5);

    Regions reversed = new Regions(regions.standby, "rebuilt-");
    reversed.verifyMirror(STREAM, 15);
    reversed.cutLink();
    reversed.promoteStandby();

    ArchiveCluster rebuilt = new ArchiveCluster(reversed.standby);
    assertThat(rebuilt.getMetadata().getResumedOffsets()).containsExactly(10L, 15L);
    assertThat(rebuilt.readRecords(0)).isEqualTo(listRecords("old", 0, 15));
  }

  private static WriteId createWriteId(Producer writer, long sequence) {
    return new WriteId(
        STREAM,
        writer.getStreamId(),
        "gateway",
        writer.getInitialPosition().producerEpoch(),
        sequence);
  }

  private void verifyFailure(
      CompletableFuture<?> request, Code expectedCode, String expectedMessage) {
    assertThatThrownBy(() -> standby.waitForResult(request))
        .hasMessageContaining(expectedMessage)
        .isInstanceOfSatisfying(
            OrderbusException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
