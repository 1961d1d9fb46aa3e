package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Placement by load, with three groups: the n-th broker and target of each zone. */
class LoadBalanceTest {
  private static final int STREAM_COUNT = 36;
  private static final int GROUP_COUNT = 3;
  private static final long MEGABYTE = 1_000_000;

  private final TestCluster cluster = new TestCluster(3);
  private final List<FakeNode> brokers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(3);

  @BeforeEach
  void startCluster() {
    for (String zone : TestCluster.ZONES) {
      for (int group = 1; group <= GROUP_COUNT; group++) {
        cluster.startNode("target-" + zone + group);
        brokers.add(cluster.startNode("broker-" + zone + group));
      }
    }
    for (int index = 0; index < STREAM_COUNT; index++) {
      cluster.createStream(brokers.getFirst(), "stream-" + index);
    }
    cluster.waitUntil(cluster::areStreamsServed);
  }

  @Test
  void placesConsecutiveStreamsInDifferentGroupsAndZones() {
    List<StreamMetadata> first = List.copyOf(cluster.getMetadata().getStreams()).subList(0, 3);
    assertThat(first.stream().map(LoadBalanceTest::getGroup)).doesNotHaveDuplicates();
    assertThat(first.stream().map(stream -> TestCluster.getZone(stream.ownerId())))
        .doesNotHaveDuplicates();
  }

  @Test
  void evensOutGroupsAndThenKeepsOwnersUnderNoisyRates() {
    IntToLongFunction rates = createSkewedRates();
    assertThat(getSpread(sumRates(rates, LoadBalanceTest::getGroup))).isGreaterThan(3);
    setRates(streamId -> (long) (rates.applyAsLong(streamId) * random.nextDouble(0.8, 1.2)));
    cluster.runMillis(15_000);
    assertThat(getSpread(sumRates(rates, LoadBalanceTest::getGroup))).isLessThan(1.25);
    assertThat(getSpread(sumRates(rates, StreamMetadata::ownerId))).isLessThan(2);
    long version = cluster.getMetadata().getVersion();
    cluster.runMillis(60_000);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void givesDominantStreamGroupOfItsOwn() {
    setRates(streamId -> streamId == 1 ? 80 * MEGABYTE : MEGABYTE);
    cluster.runMillis(12_000);
    StreamMetadata dominant = cluster.getMetadata().findStream(1).orElseThrow();
    assertThat(dominant.epoch()).isEqualTo(1);
    assertThat(cluster.getMetadata().getStreams())
        .filteredOn(stream -> getGroup(stream).equals(getGroup(dominant)))
        .containsExactly(dominant);
  }

  @Test
  void ignoresBurstOfOneSecond() {
    setRates(_ -> MEGABYTE);
    cluster.runMillis(4000);
    long version = cluster.getMetadata().getVersion();
    setRates(createSkewedRates());
    cluster.runMillis(1000);
    setRates(_ -> MEGABYTE);
    cluster.runMillis(8000);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void keepsNodesOfStalledStreamFree() {
    setRates(streamId -> streamId == 1 ? 20 * MEGABYTE : MEGABYTE);
    cluster.runMillis(30_000);
    long version = cluster.getMetadata().getVersion();
    setRates(streamId -> streamId == 1 ? 0 : MEGABYTE);
    cluster.runMillis(40_000);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void keepsDominantStreamInItsGroupThroughRepeatedFailovers() {
    setRates(streamId -> streamId == 1 ? 20 * MEGABYTE : MEGABYTE);
    cluster.runMillis(12_000);
    String group = getGroup(cluster.getMetadata().findStream(1).orElseThrow());
    for (int count = 0; count < 4; count++) {
      String ownerId = cluster.getMetadata().findStream(1).orElseThrow().ownerId();
      cluster.killProcess(ownerId);
      cluster.runMillis(300);
      cluster.startNode(ownerId).bytesPerSecond = brokers.getFirst().bytesPerSecond;
      cluster.runMillis(700);
      StreamMetadata dominant = cluster.getMetadata().findStream(1).orElseThrow();
      assertThat(dominant.ownerId()).isNotEqualTo(ownerId);
      assertThat(getGroup(dominant)).isEqualTo(group);
    }
  }

  @Test
  void keepsLoadOfEachGroupWhenZoneIsLost() {
    IntToLongFunction rates = createSkewedRates();
    setRates(rates);
    cluster.runMillis(15_000);
    Map<String, Long> ratesByGroup = sumRates(rates, LoadBalanceTest::getGroup);
    for (int group = 1; group <= GROUP_COUNT; group++) {
      cluster.killProcess("broker-a" + group);
      cluster.killProcess("target-a" + group);
    }
    cluster.waitUntil(cluster::areStreamsServed);
    assertThat(sumRates(rates, LoadBalanceTest::getGroup)).isEqualTo(ratesByGroup);
  }

  @Test
  void evensOutModerateImbalanceOfGroupsWithoutLoadingSaturatedBroker() {
    IntToLongFunction rates = createRates(stream -> getGroup(stream).equals("1") ? 8 : 5);
    saturateBroker("broker-b3");
    setRates(rates);
    cluster.runMillis(15_000);

    Map<String, Long> ratesByGroup = sumRates(rates, LoadBalanceTest::getGroup);
    assertThat((double) ratesByGroup.get("1")).isLessThan(1.15 * ratesByGroup.get("2"));
    assertThat(ratesByGroup.get("3"))
        .isLessThanOrEqualTo(5 * MEGABYTE * STREAM_COUNT / GROUP_COUNT);
    verifyNoMoveFor(40_000);
  }

  @Test
  void evensOutOwnersSoonAfterLoadStarts() {
    IntToLongFunction rates = createRates(stream -> stream.ownerId().equals("broker-a1") ? 15 : 5);
    setRates(rates);
    verifyNoMoveFor(1_500);

    cluster.runMillis(15_000);

    assertThat(sumRates(rates, StreamMetadata::ownerId))
        .containsEntry("broker-a1", 2 * 15 * MEGABYTE);
    assertThat(getSpread(sumRates(rates, LoadBalanceTest::getGroup))).isLessThan(1.15);
  }

  @Test
  void movesNoLoadedStreamWhileBrokerIsDown() {
    cluster.killProcess("broker-a1");
    cluster.runMillis(2000);

    setRates(createSkewedRates());

    verifyNoMoveFor(70_000);
  }

  /** The brokers of a healed zone return one after the other. */
  @Test
  void movesNoStreamWhileOnlySomeBrokersOfZoneHaveReturned() {
    IntStream.rangeClosed(1, GROUP_COUNT).forEach(group -> cluster.killProcess("broker-a" + group));
    for (int index = 0; index < 300; index++) {
      cluster.createStream(cluster.getNode("broker-b1"), "more-" + index);
    }
    cluster.runMillis(40_000);

    cluster.startNode("broker-a1");
    cluster.runMillis(100);

    verifyNoMoveFor(10_000);
  }

  /** Behind a throttled uplink, a heartbeat from before the congestion can arrive seconds late. */
  @Test
  void replacesCongestedBrokerInTimeDespiteOutdatedHeartbeats() {
    FakeNode congested = brokers.getFirst();
    var status = new PathStatus(false, false, /* congested= */ true, false, false, false, 0);
    cluster.runMillis(2000);
    congested.pathStatus = status;
    cluster.runMillis(1500);

    congested.pathStatus = PathStatus.IDLE;
    cluster.runMillis(100);
    congested.pathStatus = status;
    cluster.runMillis(900);

    assertThat(cluster.getMetadata().getStreams())
        .noneMatch(stream -> stream.isOwnedBy(congested.info));
  }

  @Test
  void keepsBrokerWhoseCongestionEndsWithinGracePeriod() {
    FakeNode broker = brokers.getFirst();
    cluster.runMillis(2000);

    for (int count = 0; count < 3; count++) {
      broker.pathStatus =
          new PathStatus(false, false, /* congested= */ true, false, false, false, 0);
      verifyNoMoveFor(1800);
      broker.pathStatus = PathStatus.IDLE;
      verifyNoMoveFor(600);
    }
  }

  @Test
  void replacesCongestedBrokerOnlyIfAnotherSendsTwiceAsMuch() {
    FakeNode congested = brokers.getFirst();
    cluster.runMillis(2000);
    congested.pathStatus = new PathStatus(true, false, true, false, false, false, 100 * MEGABYTE);
    brokers.getLast().pathStatus =
        new PathStatus(false, false, false, false, false, false, 190 * MEGABYTE);
    verifyNoMoveFor(10_000);

    congested.pathStatus = new PathStatus(true, false, true, false, false, false, 90 * MEGABYTE);
    cluster.runMillis(2500);

    assertThat(cluster.getMetadata().getStreams())
        .noneMatch(stream -> stream.isOwnedBy(congested.info));
  }

  private void verifyNoMoveFor(int millis) {
    long version = cluster.getMetadata().getVersion();
    cluster.runMillis(millis);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  private void saturateBroker(String brokerId) {
    brokers.stream()
        .filter(broker -> broker.info.nodeId().equals(brokerId))
        .forEach(
            broker ->
                broker.pathStatus =
                    new PathStatus(
                        /* loopSaturated= */ true, false, false, false, false, false, 0));
  }

  /** Fixes each stream's rate, in MB/s, from its current metadata. */
  private IntToLongFunction createRates(Function<StreamMetadata, Integer> megabytesPerSecond) {
    return cluster.getMetadata().getStreams().stream()
            .collect(
                Collectors.toMap(
                    StreamMetadata::streamId,
                    stream -> megabytesPerSecond.apply(stream) * MEGABYTE))
        ::get;
  }

  /** Returns rates of about 5 MB/s for the streams that are in group 1 now, and 1 for the rest. */
  private IntToLongFunction createSkewedRates() {
    Map<Integer, Long> ratesById = new TreeMap<>();
    for (StreamMetadata stream : cluster.getMetadata().getStreams()) {
      long rate = random.nextLong(MEGABYTE / 2, 3 * MEGABYTE / 2);
      ratesById.put(stream.streamId(), getGroup(stream).equals("1") ? 5 * rate : rate);
    }
    return ratesById::get;
  }

  private void setRates(IntToLongFunction rates) {
    brokers.forEach(broker -> broker.bytesPerSecond = rates);
  }

  private Map<String, Long> sumRates(
      IntToLongFunction rates, Function<StreamMetadata, String> classifier) {
    return cluster.getMetadata().getStreams().stream()
        .collect(
            Collectors.groupingBy(
                classifier,
                Collectors.summingLong(stream -> rates.applyAsLong(stream.streamId()))));
  }

  /** Returns the ratio of the highest rate to the lowest. */
  private static double getSpread(Map<String, Long> rates) {
    return (double) Collections.max(rates.values()) / Collections.min(rates.values());
  }

  private static String getGroup(StreamMetadata stream) {
    return stream.ownerId().substring("broker-a".length());
  }
}
