package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.StreamMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a clean stop, a controller rejoins with one peer, but only on its current disk. */
class CleanStopTest {
  private final TestCluster cluster = new TestCluster(1);
  private final String leaderId = cluster.waitForLeader();
  private final String restartedId = cluster.getFollowerIds().get(0);
  private final String otherId = cluster.getFollowerIds().get(1);
  private final String witnessId = "target-" + TestCluster.getZone(restartedId);
  private final FakeNode broker = cluster.startNode("broker-" + TestCluster.getZone(leaderId));

  @BeforeEach
  void startTargets() {
    TestCluster.ZONES.forEach(zone -> cluster.startNode("target-" + zone));
    cluster.runMillis(1000);
  }

  @Test
  void rejoinsRepeatedlyWhileOnePeerIsDown() {
    cluster.powerOff(leaderId);
    for (int count = 0; count < 3; count++) {
      cluster.stopGracefully(restartedId);
      cluster.startController(restartedId);
      cluster.createStream(broker, "stream-" + count);
    }
  }

  /** The lagging peer has seen no run after the clean stop, and confirms the old disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOldDiskWithCleanStop(boolean restartsWitness) {
    cluster.stopGracefully(restartedId);
    SimulatedDisk.Snapshot oldDisk = cluster.getDisk(restartedId).takeSnapshot();
    cluster.isolateNode(otherId);
    cluster.startController(restartedId);
    cluster.createStream(broker, "committed");

    cluster.killProcess(leaderId);
    cluster.killProcess(restartedId);
    cluster.getDisk(restartedId).restore(oldDisk);
    if (restartsWitness) {
      cluster.killProcess(witnessId);
      cluster.startNode(witnessId);
    }

    verifyRestartWaitsForLeader();
  }

  @Test
  void refusesOldDiskAfterRunThatOnlyPeersCounted() {
    cluster.stopGracefully(restartedId);
    SimulatedDisk.Snapshot oldDisk = cluster.getDisk(restartedId).takeSnapshot();
    cluster.isolateNode(witnessId);
    cluster.getDisk(restartedId).erase();
    cluster.startController(restartedId);
    cluster.waitUntilConverged();
    cluster.isolateNode(otherId);
    cluster.createStream(broker, "committed");

    cluster.killProcess(leaderId);
    cluster.killProcess(restartedId);
    cluster.getDisk(restartedId).restore(oldDisk);

    verifyRestartWaitsForLeader();
  }

  private void verifyRestartWaitsForLeader() {
    // Lets the cut connections time out, so that no delayed message reveals the later run.
    cluster.runMillis(2000);
    cluster.network.healAllRoutes();
    cluster.startController(restartedId);
    assertThat(
            cluster.simulator.runUntil(
                () -> !cluster.getLeaderIds().isEmpty(), TestCluster.TIMEOUT))
        .as("an election without the only copy of a commit")
        .isFalse();

    cluster.startController(leaderId);
    cluster.waitUntilConverged();
    assertThat(cluster.getMetadata().getStreams())
        .extracting(StreamMetadata::name)
        .containsExactly("committed");
  }
}
