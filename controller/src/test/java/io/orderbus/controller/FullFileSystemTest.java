package io.orderbus.controller;

import static io.orderbus.controller.consensus.MicroRaftConsensus.SNAPSHOT_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FullFileSystemTest {
  private final TestCluster cluster = new TestCluster(1);

  @Test
  void commitsSnapshotsAndRestartsWithoutFreeSpace() {
    FakeNode broker = cluster.startNode("broker-a1");
    cluster.createStream(broker, "first");

    for (int index = 0; index < 2 * SNAPSHOT_INTERVAL; index++) {
      fillFileSystems();
      cluster.createStream(broker, "stream-" + index);
    }
    TestCluster.CONTROLLER_IDS.forEach(cluster::powerOff);
    fillFileSystems();
    TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
    cluster.waitForLeader();
    cluster.createStream(broker, "last");

    assertThat(cluster.getMetadata().getStreams()).hasSize(2 * SNAPSHOT_INTERVAL + 2);
  }

  /** Takes all free space, including any that a controller has released since the last call. */
  private void fillFileSystems() {
    TestCluster.CONTROLLER_IDS.stream()
        .map(cluster::getDisk)
        .forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));
  }
}
