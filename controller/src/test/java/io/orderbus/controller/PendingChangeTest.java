package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A controller must not commit a pending change that was applied, or whose request has ended. */
final class PendingChangeTest {
  private static final Gap GAP = new Gap(new LogPosition(5, 5), new LogPosition(9, 9));

  private final TestCluster cluster = new TestCluster(1);

  @BeforeEach
  void createServedStream() {
    cluster.startNodes(1);
    cluster.createStream(cluster.getNode("broker-a1"), "orders");
    cluster.waitUntil(cluster::areStreamsServed);
    cluster.waitUntilConverged();
  }

  @Test
  void commitsUnconditionalProposalOnlyForItsCopies() {
    proposeChange(new StreamChange.RecordGap(GAP));
    long version = cluster.getMetadata().getVersion();
    cluster.runMillis(100);

    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void ignoresDelayedCopiesOfGapProposals() {
    StreamChange recordGap = new StreamChange.RecordGapIfUnchanged(getStream().version(), GAP);
    proposeChange(recordGap);
    StreamChange clearGap = new StreamChange.ClearGapIfUnchanged(getStream().version());
    proposeChange(clearGap);
    proposeChange(recordGap);
    assertThat(getStream().findAttribute(Gap.class)).isEmpty();

    proposeChange(new StreamChange.RecordGapIfUnchanged(getStream().version(), GAP));
    proposeChange(clearGap);
    assertThat(getStream().findAttribute(Gap.class)).contains(GAP);
  }

  @Test
  void dropsCreationThatTimedOutInIsolatedZone() {
    String isolatedId = cluster.getFollowerIds().getFirst();
    FakeNode majorityBroker = getBroker(cluster.waitForLeader());
    cluster.isolateZone(TestCluster.getZone(isolatedId));
    cluster.runMillis(1000);
    var creation =
        new Command.CreateStreamInOrder(
            getBroker(isolatedId).metadata.getVersion(), new Command.CreateStream("trades", 1));
    assertThat(cluster.executeCommand(getBroker(isolatedId), creation))
        .isInstanceOf(Result.Failure.class);
    cluster.runMillis(2000);
    var created =
        (Result.StreamCreated)
            cluster.executeCommand(majorityBroker, new Command.CreateStream("trades", 2));
    cluster.executeCommand(
        majorityBroker,
        new Command.CompleteDeletion(
            cluster.getMetadata().getVersion(), created.streamId(), false));
    cluster.network.healAllRoutes();
    cluster.runMillis(2000);

    for (int count = 0; count < 20 && !cluster.waitForLeader().equals(isolatedId); count++) {
      String leaderId = cluster.waitForLeader();
      cluster.killProcess(leaderId);
      cluster.waitForLeader();
      cluster.startController(leaderId);
      cluster.runMillis(1000);
    }

    assertThat(cluster.waitForLeader()).isEqualTo(isolatedId);
    assertThat(cluster.getMetadata().findStream("trades")).isEmpty();
  }

  private void proposeChange(StreamChange change) {
    StreamMetadata stream = getStream();
    cluster
        .getNode(stream.ownerId())
        .client
        .broadcast(new ProposeChange(stream.streamId(), stream.epoch(), change));
    cluster.runMillis(100);
  }

  private FakeNode getBroker(String controllerId) {
    return cluster.getNode("broker-" + TestCluster.getZone(controllerId) + "1");
  }

  private StreamMetadata getStream() {
    return cluster.getMetadata().findStream("orders").orElseThrow();
  }
}
