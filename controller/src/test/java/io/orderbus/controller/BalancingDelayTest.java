package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

class BalancingDelayTest {
  private final TestCluster cluster = new TestCluster(3);

  @Test
  void keepsPauseAfterFailoverUnderNewLeader() {
    cluster.startNodes(2);
    for (int index = 0; index < 96; index++) {
      cluster.createStream(cluster.getNode("broker-a1"), "stream-" + index);
    }
    cluster.runMillis(70_000);
    cluster.killProcess("broker-a1");
    cluster.waitUntil(cluster::areStreamsServed);
    List<Integer> epochs = getEpochs();

    cluster.stopGracefully(cluster.waitForLeader());
    cluster.runMillis(25_000);
    assertThat(getEpochs()).isEqualTo(epochs);
    cluster.runMillis(10_000);
    assertThat(getEpochs()).isNotEqualTo(epochs);
  }

  private List<Integer> getEpochs() {
    return cluster.getMetadata().getStreams().stream().map(StreamMetadata::epoch).toList();
  }
}
