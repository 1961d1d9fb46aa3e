package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static java.time.Duration.ofSeconds;

import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed segment of two members loses one disk. See journal/single-copy-repair.md. */
final class SingleCopyRepairTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void offloadsSegmentWhoseLastMemberFailsWithinAuditInterval(long seed) {
    LoadedCluster venue = new LoadedCluster(seed, ClusterConfig.DEFAULT);
    venue.setObjectStoreDown(true);
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.commitBulkData(1);
    venue.getTarget("c").start();
    venue.waitForEnsembleSize(3);

    ServerHost replacedTarget = venue.getTarget("a");
    replacedTarget.replaceMachine();
    replacedTarget.start();
    venue.runFor(ofSeconds(3));
    venue.getTarget("b").kill();
    // The restarts remove the segment's entries from the tail caches.
    venue.cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.setObjectStoreDown(false);

    venue.verifyWritesResume();
    venue.waitForOffload();
    venue.cluster.verifyHistories();
  }
}
