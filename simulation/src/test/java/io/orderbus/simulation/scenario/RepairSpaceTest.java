package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy of a backlog does not take the space that new records need. */
final class RepairSpaceTest {
  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;

  @Test
  void acceptsWritesWhileThirdCopyDoesNotFit() {
    venue.setObjectStoreDown(true);
    venue.commitBulkData(12);
    long segmentId = venue.getMetadata().getOpenSegmentId();
    List<SimulatedDisk> disks =
        cluster.getServers(Role.STORAGE).stream().map(ServerHost::getDisk).toList();
    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + (6 << 20)));
    ServerHost replaced = venue.getTarget("c");
    replaced.kill();
    replaced.getDisk().erase();
    replaced.start();

    long startNanos = venue.getTimeNanos();
    venue.runFor(ofSeconds(45));

    assertThat(LoadedCluster.getWritesSince(venue.getProducers(), startNanos))
        .filteredOn(write -> write.isRejected() || write.wasReportedUnknown())
        .extracting(Write::getRejectReason)
        .isEmpty();
    new Operator(cluster, "a").waitForProblem("replica_damaged");

    disks.forEach(disk -> disk.setCapacityBytes(Long.MAX_VALUE));
    cluster.waitUntil(
        "the repair",
        ofSeconds(90),
        () ->
            venue.getMetadata().chain().stream()
                .noneMatch(segment -> segment.segmentId() == segmentId));
    cluster.verifyHistories();
  }

  @Test
  void copiesOnlyEntriesThatLackSecondCopy() {
    venue.setObjectStoreDown(true);
    venue.commitBulkData(12);
    Cancellable cut =
        venue.network.cutOneWay(venue.getOwner()::equals, venue.getTarget("c")::equals);
    venue.appendWrites();
    venue.waitForEnsembleSize(2);
    cut.cancel();
    stopTargetBWithSpaceForHalfOfBacklog();

    venue.verifyAckLatency(venue.getProducers(), runForSeconds(25), LoadedCluster.STALL_LIMIT);

    assertThat(new Operator(cluster, "a").execute(Admin::getClusterStatusAsync).problems())
        .noneMatch(problem -> problem.kind().equals("replica_damaged"));
    // Only target C is left with the records.
    venue.getTarget("a").replaceMachine();
    venue.getTarget("a").start();
    venue.verifyWritesResume();
    venue.setObjectStoreDown(false);
    cluster.getServers(Role.BROKER).forEach(LoadedCluster::restartHost);
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  @Test
  void acceptsWritesWhileSecondCopyDoesNotFit() {
    venue.setObjectStoreDown(true);
    venue.commitBulkData(8);
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.commitBulkData(12);
    venue.getTarget("c").start();
    stopTargetBWithSpaceForHalfOfBacklog();

    venue.verifyAckLatency(venue.getProducers(), runForSeconds(25), LoadedCluster.STALL_LIMIT);

    new Operator(cluster, "a").waitForProblem("replica_damaged");
  }

  @Test
  void discardsCopyThatHasFilledTargets() {
    venue.setObjectStoreDown(true);
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.commitBulkData(12);
    venue.getTarget("c").start();
    venue.waitForEnsembleSize(3);
    venue.getTarget("b").kill();
    SimulatedDisk disk = venue.getTarget("c").getDisk();
    long usedBytes = disk.getUsedBytes();
    cluster.waitUntil(
        "the copy spills", ofSeconds(20), () -> disk.getUsedBytes() > usedBytes + (2 << 20));

    // Other files take the space on which the copy had counted.
    cluster
        .getServers(Role.STORAGE)
        .forEach(target -> target.getDisk().setCapacityBytes(target.getDisk().getUsedBytes()));
    runForSeconds(5);

    venue.verifyAckLatency(venue.getProducers(), runForSeconds(25), LoadedCluster.STALL_LIMIT);
  }

  @Test
  void acceptsWritesWhileCopyWaitsForSpill() {
    venue.setObjectStoreDown(true);
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    long segmentId = venue.getMetadata().getOpenSegmentId();
    venue.commitBulkData(8);
    venue.getTarget("c").start();
    venue.waitForEnsembleSize(3);
    venue.getTarget("b").kill();
    SimulatedDisk disk = venue.getTarget("c").getDisk();
    long usedBytes = disk.getUsedBytes();
    cluster.waitUntil(
        "the copy spills", ofSeconds(20), () -> disk.getUsedBytes() > usedBytes + (1 << 20));
    long startNanos = venue.getTimeNanos();

    disk.setHungThreads("spill"::equals);
    venue.runFor(Duration.ofMillis(50));
    disk.setHungThreads(_ -> false);
    runForSeconds(3);

    assertThat(venue.getMetadata().chain()).noneMatch(segment -> segment.segmentId() == segmentId);
    venue.verifyAckLatency(venue.getProducers(), startNanos, ofSeconds(1));
  }

  private void stopTargetBWithSpaceForHalfOfBacklog() {
    venue.waitForEnsembleSize(3);
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      target.getDisk().setCapacityBytes(target.getDisk().getUsedBytes() + (6 << 20));
    }
    venue.getTarget("b").kill();
  }

  /** Returns the time at the start. */
  private long runForSeconds(int seconds) {
    long startNanos = venue.getTimeNanos();
    venue.runFor(ofSeconds(seconds));
    return startNanos;
  }
}
