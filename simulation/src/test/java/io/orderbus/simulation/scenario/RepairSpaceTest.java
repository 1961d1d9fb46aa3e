package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A third copy of a backlog does not take the space that new records need. */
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
}
