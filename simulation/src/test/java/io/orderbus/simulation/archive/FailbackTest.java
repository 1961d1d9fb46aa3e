package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static io.orderbus.simulation.archive.SnapshotCluster.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamReader;
import io.orderbus.client.UnreplicatedRecords;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An old primary that becomes the standby. The link is cut after 25 records, 20 of them offloaded.
 */
final class FailbackTest {
  /** What happens to the 5 records that the old primary acknowledges after the cut. */
  enum Tail {
    ON_TARGETS,
    OFFLOADED,
    FOLLOWED_BY_A_LOSS
  }

  private final ArchiveCluster east = new ArchiveCluster();
  private final Regions regions = new Regions(east.cluster);
  private final ArchiveCluster west = new ArchiveCluster(regions.standby);
  private final Admin admin = east.client.getAdmin();
  private final Producer producer = east.openProducer(MATCHER);
  private Cancellable cut;

  @BeforeEach
  void copyRecords() {
    regions.waitForMirror(STREAM);
    east.appendObjects(producer, 2);
    new SnapshotCluster(east).storeSnapshot(producer, 10, new byte[] {1});
    east.cluster.waitUntil(
        "the snapshot's copy",
        Regions.TIMEOUT,
        () -> !west.getMetadata().getSnapshots().committed().isEmpty());
    east.appendRecords(producer, 5);
    east.cluster.runFor(Duration.ofMillis(100));
    cut = regions.cutLink();
  }

  @ParameterizedTest
  @EnumSource
  void discardsOnlyTheExportedRecordsAndTakesOverAgain(Tail tail) {
    appendLostRecords();
    var lostWrite =
        new WriteId(STREAM, 1, MATCHER, producer.getInitialPosition().producerEpoch(), 26);
    if (tail == Tail.ON_TARGETS) {
      east.cluster.getServers().forEach(Host::kill);
    } else {
      east.cluster.waitUntil(
          "offload", Regions.TIMEOUT, () -> east.getMetadata().offloadedOffset() == 30);
    }
    if (tail == Tail.FOLLOWED_BY_A_LOSS) {
      east.acceptLossOfAllDisks();
    }
    regions.promoteStandby();
    west.appendObjects(west.openProducer(MATCHER), 1);
    if (tail == Tail.ON_TARGETS) {
      east.cluster.getServers().forEach(Host::start);
    }
    healLink();
    StreamReader oldReader = east.openReader(30);
    ReaderPosition newPosition = west.openReader(27).getPosition();
    byte[] firstObject = east.getObjects().get(east.listKeys().getFirst().toString());

    List<UnreplicatedRecords> unreplicated =
        east.waitForResult(admin.listUnreplicatedRecordsAsync());
    assertThat(unreplicated).containsExactly(new UnreplicatedRecords(STREAM, 1, 25));
    assertThat(east.readRecords(25)).containsExactly("lost", "lost", "lost", "lost", "lost");
    assertFailure(
        Code.PRECONDITION_FAILED,
        "exported",
        () -> east.waitForResult(admin.failBackAsync(List.of())));
    east.waitForResult(admin.failBackAsync(unreplicated));

    regions.verifyMirror(STREAM, 35);
    assertThat(east.getObjects().get(east.listKeys().getFirst().toString())).isSameAs(firstObject);
    assertFailure(Code.DATA_LOST, "failback", () -> oldReader.pollRecords((_, _, _) -> {}, 1));
    assertThat(
            east.readRecords(
                east.waitForResult(
                    east.client.openReaderAsync(STREAM, ReaderOptions.fromPosition(newPosition)))))
        .isEqualTo(listRecords("old", 27, 35));
    regions.switchOver(east.cluster);
    east.appendObjects(east.openProducer(MATCHER), 1);
    assertFailure(
        Code.DATA_LOST,
        "promotion",
        () -> east.waitForResult(east.client.getAppendOutcomeAsync(lostWrite)));
    assertThat(east.readRecords(0)).isEqualTo(listRecords("old", 0, 45));
    assertThat(east.restoreAs("new", GapPolicy.FAIL).readRecords(0))
        .isEqualTo(listRecords("old", 0, 45));
    assertThat(new Operator(east.cluster, "a").waitUntilHealthy().problems()).isEmpty();
  }

  @Test
  void exportsAndDeletesAStreamThatWasNeverCopied() {
    east.createStream("quotes");
    regions.promoteStandby();
    west.createStream("quotes");
    int newStreamId = west.cluster.getMetadata().findStream("quotes").orElseThrow().streamId();
    assertThat(newStreamId).isIn(1_000_001, 2_000_001);
    healLink();

    assertThat(failBack())
        .containsExactly(
            new UnreplicatedRecords(STREAM, 1, 25), new UnreplicatedRecords("quotes", 2, 0));

    new Operator(east.cluster, "a").waitUntilHealthy();
    regions.switchOver(east.cluster);
    assertThat(east.cluster.getMetadata().getStreams())
        .extracting(StreamMetadata::streamId)
        .containsExactly(1, newStreamId);
  }

  @Test
  void neverRestoresASnapshotOfDiscardedRecords() {
    appendLostRecords();
    new SnapshotCluster(east).storeSnapshot(producer, 30, new byte[] {2});
    regions.promoteStandby();
    Producer resumed = west.openProducer(MATCHER);
    west.appendObjects(resumed, 1);
    healLink();
    Map<String, byte[]> latePuts = new TreeMap<>(east.getObjects());
    latePuts.keySet().removeIf(key -> !key.contains("/snapshots/"));

    failBack();
    regions.verifyMirror(STREAM, 35);
    east.getObjects().keySet().removeIf(key -> key.contains("/snapshots/"));
    east.getObjects().putAll(latePuts);

    assertThat(east.getMetadata().getSnapshots().committed()).isEmpty();
    assertThat(east.restoreAs("new", GapPolicy.FAIL).getMetadata().getSnapshots().committed())
        .noneMatch(snapshot -> snapshot.upload().offset() == 30);
    assertThat(new Operator(east.cluster, "a").waitForProblem("standby_lagging").toString())
        .contains("must store a new one");
    new SnapshotCluster(west).storeSnapshot(resumed, 35, new byte[] {3});
    east.cluster.runFor(Duration.ofSeconds(3));
    regions.switchOver(east.cluster);
    assertThat(new SnapshotCluster(east).loadContent()).containsExactly(3);
  }

  @Test
  void continuesAtRetainedStartIfTheCutHasExpiredInThePrimary() {
    appendLostRecords();
    regions.promoteStandby();
    west.waitForResult(new SnapshotCluster(west).getStore().deleteSnapshotAsync(STREAM, MATCHER));
    Producer resumed = west.openProducer(MATCHER);
    west.appendObjects(resumed, 1);
    west.expireAllRecords();
    west.appendObjects(resumed, 1);
    healLink();

    failBack();

    regions.verifyMirror(STREAM, 45);
  }

  /** Keys sort by offset, so all discarded objects precede the one that replaces their records. */
  @Test
  void readsAnObjectThatFollowsManyDiscardedOnes() {
    appendLostRecords();
    east.cluster.waitUntil(
        "offload", Regions.TIMEOUT, () -> east.getMetadata().offloadedOffset() == 30);
    // An idle stream gets such an object in each checkpoint interval in which a reader commits.
    LogPosition start = east.listKeys().getLast().end();
    for (int index = 0; index < 17_000; index++) {
      var end = new LogPosition(start.index() + 2, start.offset());
      east.getObjects().put(new ObjectKey("old", 1, start, end).toString(), new byte[1]);
      start = end;
    }
    regions.promoteStandby();
    west.appendObjects(west.openProducer(MATCHER), 1);
    healLink();

    failBack();
    east.cluster.waitUntil(
        "offload", Regions.TIMEOUT, () -> east.getMetadata().offloadedOffset() == 35);
    east.restartBrokers();

    assertThat(east.readRecords(0)).isEqualTo(listRecords("old", 0, 35));
    // Each scan of the history passes the cut in this time.
    for (int second = 0; second < 30; second++) {
      east.cluster.runFor(Duration.ofSeconds(1));
      assertThat(east.waitForResult(admin.getClusterStatusAsync()).problems())
          .noneMatch(problem -> problem.kind().equals("history_unreadable"));
    }
  }

  @Test
  void isRefusedIfTheOldPrimaryHasLostCopiedRecords() {
    east.acceptLossOfAllDisks();
    assertFailure(Code.PRECONDITION_FAILED, "not fenced", this::failBack);
    regions.promoteStandby();
    healLink();

    assertFailure(Code.PRECONDITION_FAILED, "replace it with an empty standby", this::failBack);
  }

  private void appendLostRecords() {
    Stream.generate(() -> producer.appendRecordAsync("lost".getBytes(StandardCharsets.US_ASCII)))
        .limit(5)
        .forEach(east::waitForResult);
  }

  private void healLink() {
    cut.cancel();
    regions.waitForRole(east.cluster, ClusterRole.FENCED);
    east.cluster.runFor(Duration.ofSeconds(1));
  }

  private List<UnreplicatedRecords> failBack() {
    List<UnreplicatedRecords> unreplicated =
        east.waitForResult(admin.listUnreplicatedRecordsAsync());
    east.waitForResult(admin.failBackAsync(unreplicated));
    return unreplicated;
  }
}
