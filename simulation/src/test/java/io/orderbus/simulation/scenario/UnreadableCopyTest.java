package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Only a copy that can be read counts toward the two that a closed segment needs. */
final class UnreadableCopyTest {
  enum VolumeFault {
    DEAD_FILE_SYSTEM,
    DEAD_SPILL_VOLUME,
    HUNG_DISK,
    HUNG_READS,
    /** The target's probe reads only the first block of a file. */
    ONLY_FIRST_BLOCKS_READABLE
  }

  /** Below the interval of the periodic audit. */
  private static final Duration URGENT_REPAIR_TIME = ofSeconds(2);

  private final LoadedCluster venue = new LoadedCluster();
  private final ServerHost targetA = venue.getTarget("a");
  private final ServerHost targetB = venue.getTarget("b");
  private final ServerHost targetC = venue.getTarget("c");

  @BeforeEach
  void stopOffload() {
    venue.setObjectStoreDown(true);
  }

  @ParameterizedTest
  @EnumSource
  void copiesSegmentOfRunningTargetThatCannotRead(VolumeFault fault) {
    commitWithoutTargetC(/* mebibytes= */ 4);
    SimulatedDisk disk = targetA.getDisk();
    switch (fault) {
      case DEAD_FILE_SYSTEM -> disk.setFailedPaths(_ -> true);
      case DEAD_SPILL_VOLUME ->
          disk.setFailedPaths(path -> path.startsWith(ServerHost.SPILL_DIRECTORY));
      case HUNG_DISK -> {
        // Without a queued entry, the target answers a fence.
        venue.getProducers().forEach(RecordingProducer::stopLoad);
        venue.runFor(ofSeconds(6));
        disk.setHung(true);
      }
      case HUNG_READS -> disk.setHungThreads(name -> name.startsWith("read-"));
      case ONLY_FIRST_BLOCKS_READABLE ->
          disk.setFailedReads((_, endPosition) -> endPosition > Disk.BLOCK_BYTES);
    }

    venue.runFor(ofSeconds(16));

    venue.setWriteInterval(ofMillis(100));
    disk.setFailedPaths(_ -> false);
    disk.setFailedReads((_, _) -> false);
    disk.setHung(false);
    disk.setHungThreads(_ -> false);
    verifyTargetCHasAllRecords();
  }

  @Test
  void copiesSegmentOfRolledBackDiskAtOnce() {
    SimulatedDisk.Snapshot snapshot = targetA.getDisk().takeSnapshot();
    commitWithoutTargetC(/* mebibytes= */ 1);
    targetA.kill();
    targetA.getDisk().restore(snapshot);
    targetA.start();

    venue.runFor(URGENT_REPAIR_TIME);

    verifyTargetCHasAllRecords();
  }

  @Test
  void copiesSegmentOfRolledBackDiskAtOnceWhileOtherHolderIsFull() {
    SimulatedDisk.Snapshot snapshot = targetA.getDisk().takeSnapshot();
    commitWithoutTargetC(/* mebibytes= */ 1);
    targetB.getDisk().setCapacityBytes(targetB.getDisk().getUsedBytes());
    venue.commitBulkData(4);
    new Operator(venue.cluster, "b").waitForProblem("target_full");
    targetA.kill();
    targetA.getDisk().restore(snapshot);
    targetA.start();

    venue.runFor(URGENT_REPAIR_TIME);

    verifyTargetCHasAllRecords();
  }

  @Test
  void copiesSegmentOfCorruptDiskAtOnce() {
    commitWithoutTargetC(/* mebibytes= */ 1);
    targetA.kill();
    PayloadCorruption.corruptDataFiles(targetA.getDisk(), 0.5);
    targetA.start();

    venue.runFor(URGENT_REPAIR_TIME);

    verifyTargetCHasAllRecords();
  }

  @Test
  void copiesEntriesThatThirdMemberMissedAtOnce() {
    Cancellable cut = venue.network.cutOneWay(venue.getOwner()::equals, targetC::equals);
    List<Write> writes = venue.appendWrites();
    venue.waitForEnsembleSize(2);
    assertThat(writes).allMatch(Write::isCommitted);
    venue.runFor(ofMillis(500));
    cut.cancel();
    venue.waitForEnsembleSize(3);
    targetA.replaceMachine();
    targetA.start();

    venue.runFor(URGENT_REPAIR_TIME);

    verifyTargetCHasAllRecords();
  }

  @Test
  void endsReportOfCorruptCopyWithItsOffload() {
    venue.commitBulkData(1);
    venue.getProducers().forEach(RecordingProducer::stopLoad);
    targetA.replaceMachine();
    targetA.start();
    venue.runFor(ofSeconds(15));
    // The copy has the only payloads on this disk.
    PayloadCorruption.corruptDataFiles(targetA.getDisk(), 0.5, /* minSpanBytes= */ 64 << 10);
    Operator operator = new Operator(venue.cluster, "b");
    operator.waitForProblem("replica_damaged");

    venue.setObjectStoreDown(false);
    venue.waitForOffload();

    operator.waitUntilHealthy();
  }

  @Test
  void reportsCopiesOfTargetThatIsDeclaredLost() {
    venue.commitBulkData(1);
    targetA.kill();
    Operator operator = new Operator(venue.cluster, "b");
    operator.waitForProblem("node_down");

    operator.execute(admin -> admin.declareTargetLostAsync(targetA.getName()));

    assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
        .anyMatch(problem -> problem.kind().equals("replica_damaged"));
    venue.setObjectStoreDown(false);
    operator.waitForStatus(
        "the offload",
        status ->
            status.problems().stream()
                .noneMatch(problem -> problem.kind().equals("replica_damaged")));
  }

  @Test
  void offloadsBacklogWhileReadsOfLocalTargetHang() {
    venue.commitBulkData(16);
    long endOffset = venue.stream.getKnownEndOffset();
    venue
        .getTarget(venue.getOwner().getZone())
        .getDisk()
        .setHungThreads(name -> name.startsWith("read-"));

    venue.setObjectStoreDown(false);

    // An upload that hangs times out first. The backlog needs 4 s at the minimum rate.
    venue.cluster.waitUntil(
        "offload", ofSeconds(12), () -> venue.getMetadata().offloadedOffset() >= endOffset);
    venue.cluster.verifyHistories();
  }

  @Test
  void waitsForHungTargetWithOnlyCopyOfAcknowledgedTail() {
    SimulatedDisk.Snapshot snapshot = targetB.getDisk().takeSnapshot();
    Cancellable cut = venue.network.cutOneWay(venue.getOwner()::equals, targetC::equals);
    List<Write> writes = venue.appendWrites();
    venue.runFor(ofMillis(20));
    assertThat(writes).allMatch(Write::isCommitted);
    venue.cluster.getServers(BROKER).forEach(ServerHost::kill);
    targetB.kill();
    targetB.getDisk().restore(snapshot);
    targetB.start();
    targetA.getDisk().setHungThreads(name -> name.startsWith("read-"));
    venue.runFor(ofSeconds(4));
    cut.cancel();

    venue.cluster.getServers(BROKER).forEach(ServerHost::start);

    venue.verifyWritesAreRefused(ofSeconds(5));
    targetA.getDisk().setHungThreads(_ -> false);
    venue.verifyWritesResume();
    venue.setObjectStoreDown(false);
    venue.cluster.verifyHistories();
  }

  private void commitWithoutTargetC(int mebibytes) {
    targetC.kill();
    venue.waitForEnsembleSize(2);
    venue.commitBulkData(mebibytes);
    targetC.start();
    venue.waitForEnsembleSize(3);
  }

  /** Removes every copy but that of target C, including those in the tail caches. */
  private void verifyTargetCHasAllRecords() {
    targetB.kill();
    targetA.replaceMachine();
    targetA.start();
    venue.verifyWritesResume();
    venue.cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.setObjectStoreDown(false);
    venue.verifyWritesResume();
    venue.waitForOffload();
    venue.cluster.verifyHistories();
  }
}
