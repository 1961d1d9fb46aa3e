package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.storage.StorageConfig;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The entries that a stalled target cannot queue wait in their owner. */
final class TargetCreditTest {
  private static final int WAL_FILE_BYTES = 512 << 10;

  /** A window of 16 MiB, a write queue of 32 groups, the group that hangs, and one entry. */
  private static final long MAX_RECEIVED_BYTES = (16 << 20) + 34 * WAL_FILE_BYTES;

  @Test
  void ownerWaitsForCreditWithoutCongestionAndResumes() {
    var load =
        new OverloadCluster(
            OverloadCluster.CONFIG
                .withStorage(WAL_FILE_BYTES, StorageConfig.NO_SPILL_LIMIT)
                .withWalFileCount(256),
            /* streamCount= */ 1,
            /* producersPerStream= */ 30);
    SimulatedCluster cluster = load.cluster;
    Set<String> congestedHosts = new HashSet<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (message instanceof Heartbeat heartbeat && heartbeat.pathStatus().congested()) {
                congestedHosts.add(source);
              }
            });
    load.setTotalRate(60_000_000);
    load.runForSeconds(1);
    List<ServerHost> targets = cluster.getServers(Role.STORAGE);
    var traffic = new TrafficCounter(cluster);

    targets.forEach(target -> target.getDisk().setHung(true));
    cluster.runFor(ofMillis(700));
    for (ServerHost target : targets) {
      assertThat(
              traffic
                  .getTraffic(
                      flow ->
                          flow.source().getRole() == Role.BROKER
                              && flow.destination() == target
                              && flow.messageType() == StoreEntry.class)
                  .byteCount())
          .isLessThan(MAX_RECEIVED_BYTES);
    }
    targets.forEach(target -> target.getDisk().setHung(false));
    load.runForSeconds(1);
    cluster.verifyHistories();

    WriteStatistics writes = WriteStatistics.of(load.producers);
    assertThat(writes.rejectedCount() + writes.unknownCount()).as("%s", writes).isZero();
    assertThat(congestedHosts).isEmpty();
    assertThat(load.getOwnerEpochs()).containsExactly(1);
  }
}
