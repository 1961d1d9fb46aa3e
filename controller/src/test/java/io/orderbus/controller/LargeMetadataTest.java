package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.consensus.MicroRaftConsensus;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.health.Diagnosis;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Chains that grow without offload. Very long names stand for many segments. */
class LargeMetadataTest {
  private static final int STREAM_COUNT = 12;
  private static final int MAX_ROLL_COUNT = 8;
  private static final List<Member> ENSEMBLE =
      TestCluster.ZONES.stream()
          .map(zone -> new Member("target-" + zone, zone.repeat(300_000), 1, 1))
          .toList();

  private final TestCluster cluster = new TestCluster(1);

  @Test
  void publishesDescribesAndSnapshotsTheLargestChains() {
    cluster.startNodes(1);
    for (int streamId = 1; streamId <= STREAM_COUNT + 1; streamId++) {
      cluster.createStream(cluster.getNode("broker-a1"), "stream-" + streamId);
    }
    cluster.waitUntil(cluster::areStreamsServed);
    for (int count = 0; count < MAX_ROLL_COUNT * STREAM_COUNT; count++) {
      rollStream(1 + count % STREAM_COUNT);
    }

    assertThat(
            MetadataChanged.of(cluster.getMetadata().createUpdate(0), SchemaVersions.CURRENT)
                .encodedUpdate()
                .readableBytes())
        .isBetween(2 * Limits.MAX_FRAME_BYTES, 3 * Limits.MAX_FRAME_BYTES);
    assertThat(
            Diagnosis.of(cluster.getController(cluster.waitForLeader()).createReport()).problems())
        .anyMatch(problem -> problem.description().contains("rolls and takeovers wait"));
    FakeNode newNode = cluster.startNode("target-a2");
    cluster.waitUntil(() -> newNode.metadata.findNode("target-a2").isPresent());
    assertThat(
            cluster.executeCommand(cluster.getNode("broker-a1"), new DescribeCluster(0)).getClass())
        .isEqualTo(ClusterDescribed.class);
    replaceControllerAfterSnapshot();

    proposeChange(1, new AdvanceWatermark(MAX_ROLL_COUNT, 0));
    long openSegmentId = getStream(2).getOpenSegmentId();
    rollStream(2);
    assertThat(getStream(2).getOpenSegmentId()).isGreaterThan(openSegmentId);
  }

  private void replaceControllerAfterSnapshot() {
    for (int index = 1; index <= MicroRaftConsensus.SNAPSHOT_INTERVAL; index++) {
      proposeChange(STREAM_COUNT + 1, new AdvanceWatermark(index, 0));
    }
    String controllerId = cluster.getFollowerIds().getFirst();
    cluster.killProcess(controllerId);
    cluster.getDisk(controllerId).erase();
    cluster.startController(controllerId);
    cluster.waitUntilConverged();
  }

  private void rollStream(int streamId) {
    Segment open = getStream(streamId).findOpenSegment().orElseThrow();
    proposeChange(
        streamId,
        new OpenSegment(
            open.segmentId(),
            new Segment(open.segmentId() + 1, open.startIndex() + 1, 0, ENSEMBLE)));
  }

  private void proposeChange(int streamId, StreamChange change) {
    StreamMetadata stream = getStream(streamId);
    cluster
        .getNode(stream.ownerId())
        .client
        .broadcast(new ProposeChange(streamId, stream.epoch(), change));
    cluster.runMillis(50);
  }

  private StreamMetadata getStream(int streamId) {
    return cluster.getMetadata().findStream(streamId).orElseThrow();
  }
}
