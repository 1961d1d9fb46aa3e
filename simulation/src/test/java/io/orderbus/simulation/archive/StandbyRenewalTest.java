package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby with a retention always has a snapshot and the records after it. */
final class StandbyRenewalTest {
  private static final int RETENTION_SECONDS = 12;
  private static final byte[] CONTENT = {1};

  private final ArchiveCluster east = new ArchiveCluster();
  private final Regions regions = new Regions(east.cluster);
  private final ArchiveCluster west = new ArchiveCluster(regions.standby);
  private final Producer producer = east.openProducer(MATCHER);

  @BeforeEach
  void copyRecords() {
    east.appendObjects(producer, 1);
    regions.verifyMirror(STREAM, 10);
  }

  @Test
  void oldPrimaryKeepsItsSnapshotUnderAnExpiryRule() {
    copySnapshot(5);
    east.setRetention(ofSeconds(RETENTION_SECONDS));
    regions.switchOver(west.cluster);

    applyRule(east);

    regions.switchOver(east.cluster);
    east.restartBrokers();
    assertThat(new SnapshotCluster(east).loadContent()).isEqualTo(CONTENT);
    assertThat(east.readRecords(5)).isEqualTo(listRecords("old", 5, 10));
  }

  @Test
  void standbyWithoutItsPrimaryKeepsAllThatItRetainsUnderAnExpiryRule() {
    east.setRetention(ofSeconds(RETENTION_SECONDS));
    east.appendObjects(producer, 1);
    regions.verifyMirror(STREAM, 20);
    regions.cutLink();

    applyRule(west);

    ArchiveCluster restored = west.restoreAs("new", GapPolicy.KEEP);
    assertThat(restored.readRecords(10)).isEqualTo(listRecords("old", 10, 20));
    assertThat(restored.openProducer(MATCHER).getInitialPosition().lastSequence()).isEqualTo(20);
  }

  @Test
  void restoreFindsTheNewSnapshotOnceTheRecordsOfTheOldOneHaveExpired() {
    copySnapshot(5);
    east.setRetention(ofSeconds(1));
    east.cluster.runFor(ofSeconds(1));
    east.appendObjects(producer, 1);
    regions.verifyMirror(STREAM, 20);

    new SnapshotCluster(east).storeSnapshot(producer, 20, CONTENT);
    waitUntil(() -> west.getStartOffset() > 5);

    assertThat(listSnapshotOffsets(west.restoreAs("new", GapPolicy.FAIL))).containsExactly(20L);
  }

  @Test
  void idleMirrorStopsInsteadOfGivingUpItsSnapshot() {
    copySnapshot(5);
    east.setRetention(ofSeconds(1));
    Cancellable cut = regions.cutLink();
    east.cluster.runFor(ofSeconds(20));
    east.appendRecords(producer, 10);
    // A snapshot at offset 11 lets the primary expire the entries at offset 10, and no record.
    new SnapshotCluster(east).storeSnapshot(producer, 11, CONTENT);
    waitUntil(() -> east.getMetadata().getRetainedStart().offset() == 10);
    east.cluster.runFor(ofSeconds(3));
    cut.cancel();

    var operator = new Operator(west.cluster, "a");
    assertThat(operator.waitForProblem("standby_stopped").description()).contains(MATCHER);
    assertThat(listSnapshotOffsets(west)).containsExactly(5L);
    assertThat(west.readRecords(5)).isEqualTo(listRecords("old", 5, 10));

    operator.execute(admin -> admin.skipExpiredRecordsAsync(STREAM));
    waitUntil(() -> listSnapshotOffsets(west).equals(List.of(11L)));
  }

  private void copySnapshot(long offset) {
    new SnapshotCluster(east).storeSnapshot(producer, offset, CONTENT);
    waitUntil(() -> listSnapshotOffsets(west).equals(List.of(offset)));
  }

  private void waitUntil(BooleanSupplier condition) {
    east.cluster.waitUntil("a change of the metadata", Regions.TIMEOUT, condition);
  }

  private static List<Long> listSnapshotOffsets(ArchiveCluster venue) {
    return venue.getMetadata().getSnapshots().committed().stream()
        .map(Snapshot::upload)
        .map(upload -> upload.offset())
        .toList();
  }

  private static void applyRule(ArchiveCluster venue) {
    ExpiryRuleTest.applyRule(venue, 2 * RETENTION_SECONDS, /* durationSeconds= */ 60);
  }
}
