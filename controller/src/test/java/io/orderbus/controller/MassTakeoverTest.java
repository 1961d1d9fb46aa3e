package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many takeovers on one broker, which take longer than the grace period of one. */
class MassTakeoverTest {
  private static final int STREAM_COUNT = 180;
  private static final List<String> BROKER_IDS = List.of("broker-a1", "broker-b1", "broker-c1");

  private final TestCluster cluster = new TestCluster(4);

  @BeforeEach
  void startCluster() {
    cluster.startNodes(1);
    for (int index = 0; index < STREAM_COUNT; index++) {
      cluster.createStream(cluster.getNode("broker-a1"), "stream-" + index);
    }
    cluster.runMillis(11_000);
    assertThat(cluster.getMetadata().getStreams()).allMatch(stream -> stream.epoch() == 1);
  }

  @Test
  void takesEachStreamOverOnceAfterStaggeredRestartOfSlowBrokers() {
    BROKER_IDS.forEach(cluster::killProcess);
    cluster.runMillis(300);
    List<Integer> expectedEpochs =
        cluster.getMetadata().getStreams().stream().map(stream -> stream.epoch() + 1).toList();
    for (String brokerId : BROKER_IDS) {
      cluster.startNode(brokerId).takeoversPerInterval = 1;
      cluster.runMillis(300);
    }

    cluster.runMillis(15_000);

    assertThat(cluster.areStreamsServed()).isTrue();
    assertThat(cluster.getMetadata().getStreams().stream().map(StreamMetadata::epoch))
        .isEqualTo(expectedEpochs);
  }

  @Test
  void spreadsStreamsOfBrokersThatStoppedOneAfterTheOther() {
    for (String brokerId : BROKER_IDS) {
      cluster.killProcess(brokerId);
      cluster.runMillis(1000);
    }
    BROKER_IDS.forEach(cluster::startNode);

    cluster.runMillis(2000);

    assertThat(cluster.getMetadata().getStreams().stream().map(StreamMetadata::ownerId).distinct())
        .containsExactlyInAnyOrderElementsOf(BROKER_IDS);
  }

  @Test
  void assignsShareOfBrokerThatDoesNotRestart() {
    BROKER_IDS.forEach(cluster::killProcess);
    cluster.runMillis(300);
    cluster.startNode("broker-a1");

    assertThat(cluster.waitUntil(cluster::areStreamsServed)).isLessThan(Duration.ofMillis(1200));
  }

  @Test
  void replacesOwnerOfStuckStreamWhileItTakesNewStreamsOver() {
    int streamId =
        cluster.getMetadata().getStreams().stream()
            .filter(stream -> stream.ownerId().equals("broker-a1"))
            .findFirst()
            .orElseThrow()
            .streamId();
    cluster.getNode("broker-b1").stuckStreamIds.add(streamId);
    cluster.getNode("broker-c1").stuckStreamIds.add(streamId);
    cluster.killProcess("broker-a1");

    for (int count = 0; count < 50; count++) {
      cluster.createStream(cluster.getNode("broker-b1"), "new-" + count);
      cluster.runMillis(50);
    }

    assertThat(cluster.getMetadata().findStream(streamId).orElseThrow().epoch()).isGreaterThan(2);
  }
}
