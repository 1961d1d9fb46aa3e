package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.StreamChange.RecordBucket;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which nodes get a watermark, and that a delta gives them the controllers' state. */
class WatermarkPublicationTest {
  private final TestCluster cluster = new TestCluster(1);

  @BeforeEach
  void createStreamAndSpareTarget() {
    cluster.startNodes(1);
    cluster.createStream(cluster.getNode("broker-a1"), "orders");
    cluster.waitUntil(cluster::areStreamsServed);
    cluster.startNode("target-a2");
    proposeChange(new RecordBucket("bucket", /* isFirst= */ true));
    cluster.runMillis(500);
  }

  @Test
  void sendsWatermarkOnceToEachBrokerAndMember() {
    List<String> deliveries = new ArrayList<>();
    cluster.network.addObserver(
        (source, destination, message) -> {
          if (message instanceof MetadataChanged changed && !changed.watermarks().isEmpty()) {
            deliveries.add(source + ">" + destination);
          }
        });

    proposeChange(new AdvanceWatermark(5, 50));
    cluster.runMillis(500);

    assertThat(deliveries)
        .containsExactlyInAnyOrder(
            "controller-a>broker-a1",
            "controller-b>broker-b1",
            "controller-c>broker-c1",
            "controller-a>target-a",
            "controller-b>target-b",
            "controller-c>target-c");
    assertThat(getCopy("broker-b1")).isEqualTo(getStream());
    assertThat(getCopy("target-c")).isEqualTo(getStream());
    assertThat(getCopy("target-a2").offloadedIndex()).isZero();
    assertThat(cluster.getNode("target-a2").metadata.getVersion()).isEqualTo(getStream().version());
  }

  @Test
  void targetHasCurrentWatermarkWhileChainNamesIt() {
    proposeChange(new AdvanceWatermark(5, 50));
    rollTo("target-a2", 10);
    assertThat(getCopy("target-a2")).isEqualTo(getStream());

    proposeChange(new AdvanceWatermark(7, 70));
    assertThat(getCopy("target-a2")).isEqualTo(getStream());
    assertThat(getCopy("target-a")).isEqualTo(getStream());

    proposeChange(new AdvanceWatermark(12, 120));
    assertThat(getCopy("target-a").chain()).hasSize(1);
  }

  @Test
  void nodeThatMissedRollAndWatermarksCatchesUp() {
    FakeNode spare = cluster.getNode("target-a2");
    cluster.isolateNode(spare.info.nodeId());
    proposeChange(new AdvanceWatermark(5, 50));
    rollTo("target-a2", 10);
    proposeChange(new AdvanceWatermark(7, 70));
    cluster.runMillis(500);

    cluster.network.healAllRoutes();

    cluster.waitUntil(() -> getCopy("target-a2").equals(getStream()));
  }

  @Test
  void otherControllersSendWatermarkForStoppedOne() {
    String controllerId = cluster.getFollowerIds().getFirst();
    cluster.killProcess(controllerId);

    proposeChange(new AdvanceWatermark(5, 50));
    cluster.runMillis(150);

    assertThat(getCopy("target-" + TestCluster.getZone(controllerId)).offloadedIndex())
        .isEqualTo(5);
  }

  private void rollTo(String targetId, long startIndex) {
    Segment open = getStream().findOpenSegment().orElseThrow();
    NodeInfo target = cluster.getNode(targetId).info;
    List<Member> ensemble = new ArrayList<>(open.ensemble());
    ensemble.set(0, new Member(targetId, target.zone(), target.diskId(), target.bootId()));
    proposeChange(
        new OpenSegment(
            open.segmentId(), new Segment(open.segmentId() + 1, startIndex, 0, ensemble)));
  }

  private void proposeChange(StreamChange change) {
    cluster
        .getNode(getStream().ownerId())
        .client
        .broadcast(new ProposeChange(1, getStream().epoch(), change));
    cluster.runMillis(50);
  }

  private StreamMetadata getStream() {
    return cluster.getMetadata().findStream(1).orElseThrow();
  }

  private StreamMetadata getCopy(String nodeId) {
    return cluster.getNode(nodeId).metadata.findStream(1).orElseThrow();
  }
}
