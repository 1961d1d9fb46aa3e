package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Takeovers during an outage of the object store. See journal/bugs/chains-outgrow-frame.md. */
final class ChainCompactionTest {
  private final LoadedCluster venue = new LoadedCluster();

  @Test
  void keepsTheChainShortAndEveryRecordOnThreeTargets() {
    venue.setObjectStoreDown(true);
    for (int count = 0; count < 80; count++) {
      LoadedCluster.restartHost(venue.getOwner());
      venue.verifyWritesResume();
    }
    venue.runFor(ofSeconds(3));

    assertThat(venue.getMetadata().epoch()).isGreaterThan(80);
    assertThat(venue.getMetadata().chain().size()).isLessThanOrEqualTo(32);
    assertThat(venue.getMetadata().chain()).allMatch(segment -> segment.ensemble().size() == 3);
    venue.getTarget("a").kill();
    // The restarts remove the entries from the tail caches.
    venue.cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.setObjectStoreDown(false);
    venue.verifyWritesResume();
    venue.waitForOffload();
    venue.cluster.verifyHistories();
  }

  /** See journal/bugs/merge-onto-wrong-directories.md. */
  @Test
  void keepsRecordsWhenTwoWrongDirectoriesAreReverted() {
    // No periodic audit repairs the first segment, which would end the limit on replaced disks.
    BrokerTuning defaults = BrokerTuning.DEFAULT;
    var tuning =
        new BrokerTuning(
            defaults.entryBytes(),
            defaults.checkpointBytes(),
            defaults.checkpointInterval(),
            defaults.uncommittedBytes(),
            defaults.maxLagEntries(),
            defaults.fetchBytes(),
            Duration.ofHours(1));
    var load = new LoadedCluster(ClusterConfig.DEFAULT.withTuning(tuning));
    load.setObjectStoreDown(true);
    while (load.getMetadata().chain().size() < 12) {
      restartOwner(load);
    }
    Map<ServerHost, SimulatedDisk.Snapshot> originalDisks = new LinkedHashMap<>();
    for (ServerHost target : List.of(load.getTarget("a"), load.getTarget("b"))) {
      target.kill();
      originalDisks.put(target, target.getDisk().takeSnapshot());
      target.getDisk().erase();
      target.start();
      load.runFor(ofSeconds(1));
    }
    while (load.getMetadata().chain().size() < 32) {
      restartOwner(load);
    }

    // The only target on its own disk fails as the chain becomes long enough for a merge.
    Cancellable delay =
        load.network.addDelay(
            LoadedCluster.hasRole(CONTROLLER),
            LoadedCluster.hasRole(BROKER),
            ofMillis(50)::toNanos);
    LoadedCluster.restartHost(load.getOwner());
    load.cluster.waitUntil(
        "a long chain", ofSeconds(5), () -> load.getMetadata().chain().size() > 32);
    load.getTarget("c").kill();
    load.runFor(ofSeconds(10));
    delay.cancel();
    load.getTarget("c").start();
    load.runFor(ofMillis(100));
    originalDisks.forEach(
        (target, snapshot) -> {
          target.kill();
          target.getDisk().restore(snapshot);
          target.start();
        });
    load.cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    load.setObjectStoreDown(false);

    load.verifyWritesResume();
    assertThat(load.cluster.getMetadata().hasLostSegment(load.getMetadata())).isFalse();
    load.waitForOffload();
    load.cluster.verifyHistories();
  }

  private static void restartOwner(LoadedCluster load) {
    LoadedCluster.restartHost(load.getOwner());
    load.verifyWritesResume();
  }
}
