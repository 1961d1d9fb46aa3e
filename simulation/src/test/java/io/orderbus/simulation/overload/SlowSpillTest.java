package io.orderbus.simulation.overload;

import static io.orderbus.simulation.overload.OverloadCluster.CONFIG;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.RejectReason;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.simulation.scenario.Operator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full WAL whose spill is only slow is overload, not a lack of space. */
final class SlowSpillTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsOwnerAndReportsNoLackOfSpaceWhileSpillProgresses(int producerCount) {
    verifySlowSpill(producerCount, ofMillis(200));
  }

  @Test
  void keepsOwnerAndReportsNoLackOfSpaceWhileSpillTakesOverTwoSecondsForAFile() {
    verifySlowSpill(/* producerCount= */ 1, ofMillis(1200));
  }

  @ParameterizedTest
  @ValueSource(ints = {2500, 30_000})
  void reportsOverloadInEveryZoneWhileSpillStalls(int taskLatencyMillis) {
    verifySlowSpill(/* producerCount= */ 3, ofMillis(taskLatencyMillis));
  }

  @Test
  void movesToOtherTargetsOfTwoZonesWhoseSpillHangs() {
    var load = new OverloadCluster(CONFIG.withNodesPerZone(1, 2), 1, 3);
    load.runForSeconds(3);
    load.cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    StreamHistory stream = load.cluster.getStreams().getFirst();
    List<ServerHost> members =
        load.cluster.getMetadata(stream).chain().getLast().ensemble().stream()
            .map(member -> load.cluster.getServer(member.targetId()))
            .toList();
    members.subList(0, 2).forEach(target -> target.getDisk().setHungThreads("spill"::equals));
    // Beside a congested member, neither of them is an outlier.
    load.setDiskLatency(members.subList(2, 3), 120, 130);
    load.setTotalRate(15 << 20);

    load.runForSeconds(6);

    assertThat(stream.getWrites())
        .noneMatch(write -> write.isRejected() || write.wasReportedUnknown());
  }

  /** A copy of a WAL file of 4 MiB takes two tasks of {@code taskLatency}. */
  private static void verifySlowSpill(int producerCount, Duration taskLatency) {
    var load = new OverloadCluster(CONFIG, 1, producerCount);
    List<Integer> epochs = load.getOwnerEpochs();
    load.cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    for (ServerHost target : load.cluster.getServers(Role.STORAGE)) {
      target.getDisk().setThreadLatency("spill", taskLatency.toNanos());
    }
    load.setTotalRate(30 << 20);

    load.runForSeconds(5);
    assertThat(new Operator(load.cluster, "a").execute(Admin::getClusterStatusAsync).problems())
        .extracting(ClusterStatus.Problem::kind)
        .doesNotContain("no_space", "target_full");
    load.setTotalRate(1 << 20);
    load.cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    load.cluster.verifyHistories();

    assertThat(load.cluster.getStreams().getFirst().getWrites())
        .filteredOn(Write::isRejected)
        .extracting(Write::getRejectReason)
        .doesNotContain(RejectReason.NO_SPACE, RejectReason.UNAVAILABLE);
    assertThat(load.getOwnerEpochs()).isEqualTo(epochs);
  }
}
