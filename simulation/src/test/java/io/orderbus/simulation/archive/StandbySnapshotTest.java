package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static io.orderbus.simulation.archive.SnapshotCluster.PART_BYTES;
import static io.orderbus.simulation.archive.SnapshotCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots of a standby, whose primary has 20 records and a snapshot at offset 10. */
final class StandbySnapshotTest {
  private static final byte[] FIRST_CONTENT = createContent(1, 6 * PART_BYTES + 17);
  private static final byte[] SECOND_CONTENT = createContent(2, PART_BYTES + 1);

  private final ArchiveCluster primary = new ArchiveCluster();
  private final SnapshotCluster primarySnapshots = new SnapshotCluster(primary);
  private final Producer matcher = primary.openProducer(MATCHER);

  private Regions regions;
  private ArchiveCluster standby;
  private SnapshotCluster standbySnapshots;

  @BeforeEach
  void storeSnapshot() {
    primary.appendObjects(matcher, 2);
    primarySnapshots.storeSnapshot(matcher, 10, FIRST_CONTENT);
  }

  @Test
  void followsCommitReplacementAndDeletion() {
    startStandby();
    waitForSameSnapshots();
    assertThat(standbySnapshots.loadContent()).isEqualTo(FIRST_CONTENT);
    SnapshotCluster.assertFailure(
        Code.PRECONDITION_FAILED,
        "read-only standby",
        () ->
            standby.waitForResult(
                standbySnapshots.getStore().deleteSnapshotAsync(STREAM, MATCHER)));

    primarySnapshots.storeSnapshot(matcher, 20, SECOND_CONTENT);
    primarySnapshots.storeSnapshot(primary.openProducer("empty"), 20, new byte[0]);
    waitForSameSnapshots();
    assertThat(standbySnapshots.loadContent()).isEqualTo(SECOND_CONTENT);
    assertThat(new SnapshotCluster(restoreStandby()).loadContent()).isEqualTo(SECOND_CONTENT);

    primary.waitForResult(primarySnapshots.getStore().deleteSnapshotAsync(STREAM, MATCHER));
    waitForSameSnapshots();
    assertThat(standbySnapshots.listSnapshots())
        .extracting(SnapshotInfo::producerName)
        .containsExactly("empty");
  }

  @Test
  void keepsSnapshotAndItsRecordsUntilSuccessorIsCopied() {
    startStandby();
    waitForSameSnapshots();
    Cancellable cut = regions.cutLink();
    primary.appendObjects(matcher, 1);
    List<String> earlierKeys = primarySnapshots.listKeys();
    primarySnapshots.storeSnapshot(matcher, 30, SECOND_CONTENT);
    String partKey =
        primarySnapshots.listKeys().stream()
            .filter(
                key ->
                    !earlierKeys.contains(key) && primary.getObjects().get(key).length > PART_BYTES)
            .findFirst()
            .orElseThrow();
    byte[] part = primary.getObjects().remove(partKey);
    cut.cancel();
    regions.verifyMirror(STREAM, 30);

    primary.setRetention(Duration.ofSeconds(1));
    primary.appendObjects(matcher, 1);
    new Operator(regions.standby, "a")
        .waitForStatus(
            "the failing copy",
            status ->
                status.problems().stream()
                    .anyMatch(
                        problem ->
                            problem
                                .description()
                                .contains("snapshot of matcher cannot be copied")));

    assertThat(standbySnapshots.loadContent()).isEqualTo(FIRST_CONTENT);
    assertThat(standby.readRecords(10)).isEqualTo(listRecords("old", 10, 40));
    primary.getObjects().put(partKey, part);
    waitForSameSnapshots();
    assertThat(standbySnapshots.loadContent()).isEqualTo(SECOND_CONTENT);
    regions.verifyMirror(STREAM, 40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void completesCopyAfterRestartOfBrokers(boolean inPrimary) {
    startStandby();
    standbySnapshots.waitForNewKey("/snapshots/");

    (inPrimary ? primary : standby).restartBrokers();

    waitForSameSnapshots();
    assertThat(standbySnapshots.loadContent()).isEqualTo(FIRST_CONTENT);
  }

  @Test
  void copiesSnapshotOfRestoredPrimary() {
    ArchiveCluster restored = primary.restoreAs("new", GapPolicy.FAIL);
    regions = new Regions(restored.cluster);
    standby = new ArchiveCluster(regions.standby);
    regions.waitForMirror(STREAM);

    restored.cluster.waitUntil(
        "the copy", TIMEOUT, () -> !standby.getMetadata().getSnapshots().committed().isEmpty());

    assertThat(new SnapshotCluster(standby).loadContent()).isEqualTo(FIRST_CONTENT);
  }

  @Test
  void promotedClusterLoadsAndReplacesSnapshot() {
    startStandby();
    waitForSameSnapshots();
    regions.cutLink();
    primary.appendRecords(matcher, 5);
    primarySnapshots.storeSnapshot(matcher, 25, SECOND_CONTENT);

    regions.promoteStandby();

    assertThat(standbySnapshots.loadContent()).isEqualTo(FIRST_CONTENT);
    byte[] thirdContent = createContent(3, 100);
    standbySnapshots.storeSnapshot(standby.openProducer(MATCHER), 20, thirdContent);
    assertThat(standbySnapshots.loadContent()).isEqualTo(thirdContent);
  }

  private void startStandby() {
    regions = new Regions(primary.cluster);
    standby = new ArchiveCluster(regions.standby);
    standbySnapshots = new SnapshotCluster(standby);
    regions.waitForMirror(STREAM);
  }

  private ArchiveCluster restoreStandby() {
    // The owner stores the commit markers every 5 s.
    standby.cluster.runFor(Duration.ofSeconds(8));
    return standby.restoreAs("new", GapPolicy.FAIL);
  }

  private void waitForSameSnapshots() {
    primary.cluster.waitUntil(
        "the same snapshots",
        TIMEOUT,
        () -> standby.getMetadata().getSnapshots().equals(primary.getMetadata().getSnapshots()));
  }
}
