package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two groups under load, in which one broker owns only the hottest stream. */
class SaturationReliefTest {
  private static final int HOT_STREAM_ID = 1;
  private static final long MEGABYTE = 1_000_000;
  private static final PathStatus SATURATED =
      new PathStatus(/* loopSaturated= */ true, false, false, false, false, false, 300 * MEGABYTE);

  private final TestCluster cluster = new TestCluster(5);
  private String firstOwnerId;

  @BeforeEach
  void startCluster() {
    for (String zone : TestCluster.ZONES) {
      for (int group = 1; group <= 2; group++) {
        cluster.startNode("target-" + zone + group);
        startBroker("broker-" + zone + group);
      }
    }
    for (int index = 0; index < 48; index++) {
      cluster.createStream(cluster.getNode("broker-a1"), "stream-" + index);
    }
    cluster.runMillis(20_000);
    firstOwnerId = getHotOwnerId();
    assertThat(countStreams(firstOwnerId)).isOne();
  }

  @Test
  void movesOtherStreamsOfSaturatedSuccessorToItsFollowerAtOnce() {
    String successorId = killHotOwner();
    List<Integer> otherGroupEpochs = getEpochsOfOtherGroup();
    String followerId = getThirdBrokerId(successorId);
    assertThat(sumRates(successorId)).isGreaterThan(1.8 * sumRates(followerId));

    cluster.getNode(successorId).pathStatus = SATURATED;
    cluster.runMillis(400);

    assertThat(getHotOwnerId()).isEqualTo(successorId);
    assertThat(sumRates(successorId)).isLessThan(1.25 * sumRates(followerId));
    assertThat(getEpochsOfOtherGroup()).isEqualTo(otherGroupEpochs);
  }

  @Test
  void waitsLongerForHeartbeatOfSaturatedOwner() {
    cluster.getNode(firstOwnerId).pathStatus = SATURATED;
    cluster.runMillis(100);

    cluster.isolateNode(firstOwnerId);

    cluster.runMillis(270);
    assertThat(getHotOwnerId()).isEqualTo(firstOwnerId);
    cluster.runMillis(130);
    assertThat(getHotOwnerId()).isNotEqualTo(firstOwnerId);
  }

  @Test
  void movesNothingBackWhenSaturationAlternates() {
    String successorId = killHotOwner();
    String followerId = getThirdBrokerId(successorId);
    cluster.getNode(successorId).pathStatus = SATURATED;
    cluster.runMillis(1000);

    for (int count = 0; count < 10; count++) {
      cluster.getNode(successorId).pathStatus = count % 2 == 0 ? PathStatus.IDLE : SATURATED;
      cluster.getNode(followerId).pathStatus = count % 2 == 0 ? SATURATED : PathStatus.IDLE;
      verifyNoMoveFor(1000);
    }
  }

  @Test
  void movesNothingToSaturatedFollower() {
    String successorId = killHotOwner();
    cluster.getNode(successorId).pathStatus = SATURATED;
    cluster.getNode(getThirdBrokerId(successorId)).pathStatus = SATURATED;

    verifyNoMoveFor(10_000);
  }

  @Test
  void movesNothingFromSlowBrokerWithLittleTraffic() {
    cluster.getNode(killHotOwner()).pathStatus =
        new PathStatus(/* loopSaturated= */ true, false, false, false, false, false, MEGABYTE);

    verifyNoMoveFor(10_000);
  }

  @Test
  void relievesOwnerWithReturnedBrokerLaterAfterEachFailure() {
    String successorId = killHotOwner();
    cluster.getNode(successorId).pathStatus = SATURATED;
    cluster.getNode(getThirdBrokerId(successorId)).pathStatus = SATURATED;

    for (int expectedSeconds : new int[] {2, 4}) {
      startBroker(firstOwnerId);
      assertThat(cluster.waitUntil(() -> countStreams(firstOwnerId) > 0).toSeconds())
          .isEqualTo(expectedSeconds);
      cluster.runMillis(1000);
      cluster.killProcess(firstOwnerId);
      cluster.waitUntil(cluster::areStreamsServed);
    }
  }

  @Test
  void movesNothingToReturnedBrokerThatCannotCommit() {
    String successorId = killHotOwner();
    cluster.getNode(successorId).pathStatus = SATURATED;
    cluster.getNode(getThirdBrokerId(successorId)).pathStatus = SATURATED;
    startBroker(firstOwnerId)
        .unreachableTargetIds
        .addAll(List.of("target-b1", "target-b2", "target-c1", "target-c2"));
    cluster.runMillis(500);

    verifyNoMoveFor(10_000);
  }

  @Test
  void keepsHoldDownOfBrokerThatWasCutOff() {
    cluster.isolateNode(firstOwnerId);
    cluster.waitUntil(() -> countStreams(firstOwnerId) == 0 && cluster.areStreamsServed());
    String successorId = getHotOwnerId();
    cluster.getNode(successorId).pathStatus = SATURATED;
    cluster.getNode(getThirdBrokerId(successorId)).pathStatus = SATURATED;

    cluster.network.healAllRoutes();
    cluster.runMillis(25_000);

    assertThat(countStreams(firstOwnerId)).isZero();
  }

  @Test
  void keepsHoldDownOfReturnedBrokerWithoutSaturation() {
    killHotOwner();
    startBroker(firstOwnerId);
    cluster.runMillis(500);

    verifyNoMoveFor(25_000);
  }

  @Test
  void givesLastStableBrokerOfGroupNotAllOfItsLoad() {
    String successorId = killHotOwner();
    startBroker(firstOwnerId);
    cluster.runMillis(5000);

    killHotOwner();

    assertThat(getHotOwnerId()).isEqualTo(firstOwnerId);
    assertThat(countStreams(firstOwnerId)).isLessThan(countStreams(getThirdBrokerId(successorId)));
  }

  private FakeNode startBroker(String brokerId) {
    FakeNode broker = cluster.startNode(brokerId);
    broker.bytesPerSecond = streamId -> (streamId == HOT_STREAM_ID ? 40 : 3) * MEGABYTE;
    return broker;
  }

  /** Returns the next owner. */
  private String killHotOwner() {
    cluster.killProcess(getHotOwnerId());
    cluster.waitUntil(cluster::areStreamsServed);
    return getHotOwnerId();
  }

  private String getHotOwnerId() {
    return cluster.getMetadata().findStream(HOT_STREAM_ID).orElseThrow().ownerId();
  }

  private String getThirdBrokerId(String successorId) {
    return TestCluster.ZONES.stream()
        .map(zone -> "broker-" + zone + getGroup(firstOwnerId))
        .filter(brokerId -> !brokerId.equals(firstOwnerId) && !brokerId.equals(successorId))
        .findFirst()
        .orElseThrow();
  }

  private double sumRates(String ownerId) {
    return cluster.getMetadata().getStreamsOn(ownerId).stream()
        .mapToLong(stream -> cluster.getNode(ownerId).bytesPerSecond.applyAsLong(stream.streamId()))
        .sum();
  }

  private long countStreams(String ownerId) {
    return cluster.getMetadata().getStreamsOn(ownerId).size();
  }

  private List<Integer> getEpochsOfOtherGroup() {
    return cluster.getMetadata().getStreams().stream()
        .filter(stream -> !getGroup(stream.ownerId()).equals(getGroup(firstOwnerId)))
        .map(StreamMetadata::epoch)
        .toList();
  }

  private void verifyNoMoveFor(int millis) {
    long version = cluster.getMetadata().getVersion();
    cluster.runMillis(millis);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  private static String getGroup(String brokerId) {
    return brokerId.substring("broker-a".length());
  }
}
