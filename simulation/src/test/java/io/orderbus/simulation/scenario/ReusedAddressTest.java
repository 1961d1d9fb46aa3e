package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Another target answers at the address of a member that has stopped. */
final class ReusedAddressTest {
  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;

  @Test
  void countsOneFenceOnceForDeletion() {
    Operator operator = new Operator(cluster, "c");
    cluster.expectEnd(venue.stream);
    venue.getTarget("c").kill();
    replaceAtAddress("a", "b");

    operator.verifyRefused(
        admin -> admin.deleteStreamAsync("orders"), Code.UNAVAILABLE, "being deleted");
  }

  @Test
  void repairsSegmentWithOneCopy() {
    venue.setObjectStoreDown(true);
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.runFor(ofSeconds(1));
    long segmentId = venue.getMetadata().getOpenSegmentId();
    replaceAtAddress("a", "b");
    venue.getTarget("c").start();

    cluster.waitUntil(
        "the repair",
        ofSeconds(45),
        () ->
            venue.getMetadata().chain().stream()
                .noneMatch(segment -> segment.segmentId() == segmentId));
  }

  @Test
  void sendsNoFenceToOtherTarget() {
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.getTarget("c").start();
    venue.getTarget("a").setPaused(true);
    LoadedCluster.restartHost(venue.getTarget("b"));
    venue.getOwner().kill();
    venue.messages.waitForMessage(_ -> true, MessageMonitor::isFenceRequest);
    var replyCount =
        venue.messages.countMessages(venue.getTarget("c")::equals, MessageMonitor::isFenceReply);

    replaceAtAddress("a", "c");
    venue.runFor(ofSeconds(3));

    assertThat(replyCount).hasValue(0);
  }

  private void replaceAtAddress(String stoppedZone, String answeringZone) {
    ServerHost stopped = venue.getTarget(stoppedZone);
    stopped.kill();
    cluster
        .getNetwork()
        .redirectAddress(stopped.getAddress(), venue.getTarget(answeringZone).getAddress());
  }
}
