package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Once a roll's segment is proposed, the old one alone commits nothing. Detects the planted bugs
 * {@code no-joint-commit} (in the owner) and {@code sole-segment-during-roll} (in a follower).
 */
final class JointCommitTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void acknowledgesNothingThatOnlyTheOldSegmentHasInTwoZones(long seed) {
    LoadedCluster venue = new LoadedCluster(seed, ClusterConfig.DEFAULT.withNodesPerZone(1, 2));
    SimulatedCluster cluster = venue.cluster;
    ServerHost owner = venue.getOwner();
    long oldSegmentId = venue.getMetadata().getOpenSegmentId();
    ServerHost localTarget = getMember(venue, owner.getZone());
    ServerHost drainedTarget = getMember(venue, venue.getFollowerZones().getFirst());

    var _ = venue.getClient("a").getClient().getAdmin().drainNodeAsync(drainedTarget.getName());
    venue.messages.waitForMessage(owner::equals, MessageMonitor::isSegmentProposal);
    venue.network.cutOneWay(hasRole(CONTROLLER), owner::equals);
    List<ServerHost> oldQuorum = List.of(localTarget, drainedTarget);
    venue.network.cutOneWay(owner::equals, hasRole(STORAGE).and(host -> !oldQuorum.contains(host)));
    List<Write> writes = venue.appendWrites();
    venue.runFor(ofMillis(50));

    assertThat(venue.getMetadata().getOpenSegmentId()).isNotEqualTo(oldSegmentId);
    assertThat(writes).isNotEmpty().noneMatch(Write::isCommitted);
    owner.kill();
    localTarget.kill();
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  private static ServerHost getMember(LoadedCluster venue, String zone) {
    return venue.getEnsembleIds().stream()
        .map(venue.cluster::getServer)
        .filter(target -> target.getZone().equals(zone))
        .findAny()
        .orElseThrow();
  }
}
