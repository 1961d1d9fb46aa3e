package io.orderbus.simulation.overload;

import static io.orderbus.simulation.overload.OverloadCluster.CONFIG;
import static io.orderbus.simulation.overload.OverloadCluster.RECORD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rates are in bytes per second of simulated time, and the disks' throughput is the capacity. */
final class OverloadTest {
  private static final long CAPACITY = 4_000_000;

  @ParameterizedTest
  @CsvSource({"2, 1", "2, 12", "10, 1", "10, 12"})
  void answersOverloadWithBackpressureOnly(int loadFactor, int producerCount) {
    var load = new OverloadCluster(CONFIG, 1, producerCount);
    List<Integer> epochs = load.getOwnerEpochs();
    load.setDiskThroughput(CAPACITY);
    load.setTotalRate(CAPACITY / 4);
    load.runForSeconds(1);

    load.setTotalRate(loadFactor * CAPACITY);
    long steadyNanos = load.runForSeconds(3);
    long endNanos = load.runForSeconds(4);
    load.setTotalRate(CAPACITY / 4);
    long recoveredNanos = load.runForSeconds(1);
    load.runForSeconds(1);
    load.cluster.verifyHistories();

    var steady = WriteStatistics.of(load.producers, steadyNanos, endNanos);
    var recovered = WriteStatistics.of(load.producers, recoveredNanos, Long.MAX_VALUE);
    assertNoAcceptedWriteFailed(load);
    assertThat(steady.backpressureCount()).isPositive();
    assertThat(steady.committedCount() * RECORD_BYTES / 4).isGreaterThan(CAPACITY * 8 / 10);
    assertThat(recovered.backpressureCount()).isZero();
    assertThat(load.getOwnerEpochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void returnsToBackpressureAfterSuddenLossOfCapacity(int loadFactor) {
    var load = new OverloadCluster(CONFIG, 1, 3);
    List<Integer> epochs = load.getOwnerEpochs();
    load.setTotalRate(loadFactor * CAPACITY / 2);
    load.runForSeconds(1);

    load.setDiskThroughput(CAPACITY / 2);
    long steadyNanos = load.runForSeconds(7);
    long endNanos = load.runForSeconds(3);
    load.cluster.verifyHistories();

    var steady = WriteStatistics.of(load.producers, steadyNanos, endNanos);
    assertThat(steady.unknownCount() + steady.rejectedCount()).isZero();
    assertThat(steady.committedCount() * RECORD_BYTES / 3).isGreaterThan(CAPACITY / 2 * 7 / 10);
    assertThat(load.getOwnerEpochs()).isEqualTo(epochs);
  }

  /** The first three of the twelve producers need less than their share. */
  private static OverloadCluster startUnequalOverload() {
    var load = new OverloadCluster(CONFIG, 1, 12);
    load.setDiskThroughput(CAPACITY);
    for (int index = 0; index < load.producers.size(); index++) {
      long rate = index < 3 ? CAPACITY / 100 : index == 3 ? 2 * CAPACITY : CAPACITY / 5;
      OverloadCluster.setRate(load.producers.get(index), rate);
    }
    return load;
  }

  @Test
  void refusesNoSlowProducerAtTheStartOfAnOverload() {
    OverloadCluster load = startUnequalOverload();
    load.runForSeconds(10);

    assertThat(WriteStatistics.of(load.producers.subList(0, 3)).backpressureCount()).isZero();
  }

  /** Zone a has only slow producers, each at three quarters of an equal share. */
  @Test
  void refusesNoSlowProducerWhileOtherZonesCauseAnOverload() {
    var load = new OverloadCluster(CONFIG, 1, 12);
    load.setDiskThroughput(CAPACITY);
    List<RecordingProducer> slowProducers =
        load.producers.stream().filter(each -> each.getHost().getZone().equals("a")).toList();
    for (RecordingProducer producer : load.producers) {
      OverloadCluster.setRate(producer, CAPACITY / (slowProducers.contains(producer) ? 16 : 6));
    }
    load.runForSeconds(4);

    assertNoAcceptedWriteFailed(load);
    assertThat(WriteStatistics.of(slowProducers).backpressureCount()).isZero();
  }

  /** Zone a has only slow producers, each at 87% or 95% of an equal share. */
  @Test
  @ExpectedToFail(
      value = "The share is an estimate, and a limit that has started does not depend on it",
      withExceptions = AssertionError.class)
  void refusesNoProducerSlightlyBelowItsShare() {
    // Whether the limit starts depends on the trace, and each pair of rates has its own.
    for (int sharePercent : List.of(95, 87)) {
      for (long fastRate : List.of(CAPACITY / 3, CAPACITY / 2, CAPACITY / 4, CAPACITY / 5)) {
        var load = new OverloadCluster(CONFIG, 1, 12);
        load.setDiskThroughput(CAPACITY);
        List<RecordingProducer> slowProducers =
            load.producers.stream().filter(each -> each.getHost().getZone().equals("a")).toList();
        long slowRate = CAPACITY / 12 * sharePercent / 100;
        for (RecordingProducer producer : load.producers) {
          OverloadCluster.setRate(producer, slowProducers.contains(producer) ? slowRate : fastRate);
        }
        load.runForSeconds(4);

        assertThat(WriteStatistics.of(slowProducers).backpressureCount()).isZero();
      }
    }
  }

  /** Each write waits for up to two syncs, but in no queue. */
  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void refusesNoSmallProducerWhileAllSyncsAreSlow(int producerCount) {
    var load = new OverloadCluster(CONFIG, 1, producerCount);
    load.setTotalRate(producerCount * 50_000L);
    for (int round = 0; round < 8; round++) {
      load.setDiskLatency(load.cluster.getServers(Role.STORAGE), 1, 1);
      load.runForSeconds(1);
      load.setDiskLatency(load.cluster.getServers(Role.STORAGE), 300, 700);
      load.runForSeconds(2);
    }

    assertNoAcceptedWriteFailed(load);
    assertThat(WriteStatistics.of(load.producers).backpressureCount()).isZero();
  }

  @Test
  void refusesNoLargeProducerWhileAllSyncsAreSlow() {
    // Whether the limit starts depends on the trace, and each number of producers has its own.
    for (int producerCount : List.of(3, 1, 2, 4, 5)) {
      var load = new OverloadCluster(CONFIG, 1, producerCount);
      load.setTotalRate(CAPACITY / 4);
      load.runForSeconds(1);
      load.setDiskLatency(load.cluster.getServers(Role.STORAGE), 300, 500);
      load.runForSeconds(20);

      assertThat(WriteStatistics.of(load.producers).backpressureCount()).isZero();
    }
  }

  @Test
  void failsNoAcceptedWriteWhenHalfOfTheCapacityIsLost() {
    var load = new OverloadCluster(CONFIG, 1, 3);
    load.setTotalRate(CAPACITY);
    load.runForSeconds(1);
    load.setDiskThroughput(CAPACITY / 2);
    load.runForSeconds(4);
    load.cluster.verifyHistories();

    assertNoAcceptedWriteFailed(load);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15})
  void failsNoAcceptedWriteAtSurgeOfSmallProducers(int producersPerStream) {
    var load = new OverloadCluster(CONFIG, 6, producersPerStream);
    load.setDiskThroughput(CAPACITY);
    load.setTotalRate(3 * CAPACITY);
    load.runForSeconds(3);
    load.cluster.verifyHistories();

    assertNoAcceptedWriteFailed(load);
  }

  @Test
  void sharesCapacityEquallyAndSparesSlowProducers() {
    OverloadCluster load = startUnequalOverload();
    List<RecordingProducer> slowProducers = load.producers.subList(0, 3);
    List<RecordingProducer> fastProducers = load.producers.subList(3, 12);
    long startNanos = load.runForSeconds(10);
    long endNanos = load.runForSeconds(4);
    load.cluster.verifyHistories();

    LongSummaryStatistics shares = getShares(fastProducers, startNanos, endNanos);
    assertNoAcceptedWriteFailed(load);
    assertThat(shares.getMax()).isLessThan(2 * shares.getMin());
    assertThat(WriteStatistics.of(slowProducers, startNanos, endNanos).backpressureCount())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"300, 1", "700, 1", "800, 1", "1100, 4"})
  void refusesNothingDuringStallAndSlowCatchUp(int stallMillis, int capacityFactor) {
    OverloadCluster load = runStall(stallMillis, capacityFactor * CAPACITY);

    assertNoAcceptedWriteFailed(load);
    assertThat(WriteStatistics.of(load.producers).backpressureCount()).isZero();
  }

  /** The backlog is one group commit of 770 ms, so its oldest writes are unknown at first. */
  @Test
  void commitsEveryWriteWhenStallAndCatchUpExceedWriteTimeout() {
    OverloadCluster load = runStall(1100, CAPACITY);

    assertThat(load.cluster.getStreams().getFirst().getWrites()).allMatch(Write::isCommitted);
    assertThat(WriteStatistics.of(load.producers).maxLatencyMillis()).isLessThan(2000);
  }

  @Test
  void refusesNothingDuringFailoverAndSlowCatchUp() {
    var load = new OverloadCluster(CONFIG, 1, 3);
    load.setDiskThroughput(CAPACITY);
    load.setTotalRate(CAPACITY * 7 / 10);
    load.runForSeconds(1);

    load.cluster.getOwner(load.cluster.getStreams().getFirst()).powerOff();
    load.runForSeconds(4);
    load.cluster.verifyHistories();

    assertNoAcceptedWriteFailed(load);
    assertThat(WriteStatistics.of(load.producers).backpressureCount()).isZero();
  }

  @Test
  void keepsGoodputAboveLimitOnUncommittedBytes() {
    long capacity = 4 * CAPACITY;
    var load = new OverloadCluster(CONFIG.withTuning(createTuning(2 << 20)), 6, 6);
    List<Integer> epochs = load.getOwnerEpochs();
    load.setDiskThroughput(capacity);
    load.setTotalRate(2 * capacity);
    long startNanos = load.runForSeconds(3);
    var transmittedBytes = new AtomicLong();
    load.cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.startsWith("client") && message instanceof ClientMessage.Append append) {
                transmittedBytes.addAndGet(append.batches().readableBytes());
              }
            });
    long endNanos = load.runForSeconds(3);
    long transmissionRate = transmittedBytes.get() / 3;
    load.cluster.verifyHistories();

    long goodput =
        WriteStatistics.of(load.producers, startNanos, endNanos).committedCount()
            * RECORD_BYTES
            / 3;
    LongSummaryStatistics shares = getShares(load.producers, startNanos, endNanos);
    assertNoAcceptedWriteFailed(load);
    assertThat(goodput).isGreaterThan(capacity * 8 / 10);
    assertThat(transmissionRate).isLessThan(3 * goodput);
    assertThat(shares.getMax()).isLessThan(2 * shares.getMin());
    assertThat(load.getOwnerEpochs()).isEqualTo(epochs);
  }

  /** Each producer's share is near the smallest send window. */
  @Test
  void keepsOwnersAndStarvesNoProducerFarAboveLimitOnUncommittedBytes() {
    var load = new OverloadCluster(CONFIG.withTuning(createTuning(512 << 10)), 6, 6);
    List<Integer> epochs = load.getOwnerEpochs();
    load.setDiskThroughput(CAPACITY);
    load.setTotalRate(4 * CAPACITY);
    long startNanos = load.runForSeconds(3);
    long endNanos = load.runForSeconds(3);
    load.cluster.verifyHistories();

    LongSummaryStatistics shares = getShares(load.producers, startNanos, endNanos);
    assertThat(shares.getSum() * RECORD_BYTES / 3).isGreaterThan(CAPACITY * 8 / 10);
    assertThat((double) shares.getMin()).isGreaterThan(shares.getAverage() / 2);
    assertThat(load.getOwnerEpochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void answersSaturationOfHighLatencyDisksWithBackpressureOnly(int producerCount) {
    var load = new OverloadCluster(CONFIG, 1, producerCount);
    List<Integer> epochs = load.getOwnerEpochs();
    load.setDiskLatency(load.cluster.getServers(Role.STORAGE), 120, 120);
    load.setTotalRate(64 << 20);
    load.runForSeconds(4);
    load.cluster.verifyHistories();

    assertNoAcceptedWriteFailed(load);
    assertThat(WriteStatistics.of(load.producers).backpressureCount()).isPositive();
    assertThat(load.getOwnerEpochs()).isEqualTo(epochs);
  }

  @Test
  void failsNoAcceptedWriteFarAboveLimitOnUncommittedBytes() {
    var load = new OverloadCluster(CONFIG.withTuning(createTuning(512 << 10)), 6, 6);
    load.setDiskThroughput(CAPACITY);
    load.setTotalRate(4 * CAPACITY);
    long startNanos = load.runForSeconds(3);
    long endNanos = load.runForSeconds(3);
    load.cluster.verifyHistories();

    LongSummaryStatistics shares = getShares(load.producers, startNanos, endNanos);
    assertNoAcceptedWriteFailed(load);
    assertThat(shares.getMax()).isLessThan(2 * shares.getMin());
  }

  /** Each of 90 producers gets 44 kB/s, so no single backlog is large. */
  @Test
  void failsNoAcceptedWriteOfManySmallProducers() {
    var load = new OverloadCluster(CONFIG, 6, 15);
    List<Integer> epochs = load.getOwnerEpochs();
    load.setDiskThroughput(CAPACITY);
    load.setTotalRate(2 * CAPACITY);
    long startNanos = load.runForSeconds(3);
    long endNanos = load.runForSeconds(3);
    load.cluster.verifyHistories();

    LongSummaryStatistics shares = getShares(load.producers, startNanos, endNanos);
    assertNoAcceptedWriteFailed(load);
    assertThat(shares.getSum() * RECORD_BYTES / 3).isGreaterThan(CAPACITY * 8 / 10);
    assertThat(shares.getMax()).isLessThan(2 * shares.getMin());
    assertThat(load.getOwnerEpochs()).isEqualTo(epochs);
  }

  @Test
  @ExpectedToFail("The client accepts more writes than can commit within their timeout")
  void failsNoAcceptedWriteAtSuddenLossOfCapacity() {
    var load = new OverloadCluster(CONFIG, 1, 3);
    load.setTotalRate(5 * CAPACITY);
    load.runForSeconds(1);
    load.setDiskThroughput(CAPACITY / 2);
    load.runForSeconds(7);
    load.cluster.verifyHistories();

    assertNoAcceptedWriteFailed(load);
  }

  /** Pauses both remaining targets under a load of 70% of {@link #CAPACITY}. */
  private static OverloadCluster runStall(int stallMillis, long diskBytesPerSecond) {
    var load = new OverloadCluster(CONFIG, 1, 3);
    load.setDiskThroughput(diskBytesPerSecond);
    load.setTotalRate(CAPACITY * 7 / 10);
    load.runForSeconds(1);

    List<ServerHost> targets =
        List.of(load.cluster.getServer("target-a1"), load.cluster.getServer("target-b1"));
    load.cluster.getServer("target-c1").kill();
    load.runForSeconds(1);
    targets.forEach(target -> target.setPaused(true));
    load.cluster.runFor(Duration.ofMillis(stallMillis));
    targets.forEach(target -> target.setPaused(false));
    load.runForSeconds(4);
    load.cluster.verifyHistories();
    return load;
  }

  private static void assertNoAcceptedWriteFailed(OverloadCluster load) {
    var statistics = WriteStatistics.of(load.producers);
    assertThat(statistics.unknownCount()).as("unknownCount").isZero();
    assertThat(statistics.rejectedCount()).as("rejectedCount").isZero();
  }

  /** Summarizes the number of committed writes of each producer. */
  private static LongSummaryStatistics getShares(
      List<RecordingProducer> producers, long startNanos, long endNanos) {
    return producers.stream()
        .map(producer -> WriteStatistics.of(List.of(producer), startNanos, endNanos))
        .mapToLong(WriteStatistics::committedCount)
        .summaryStatistics();
  }

  private static BrokerTuning createTuning(long uncommittedBytes) {
    BrokerTuning defaults = BrokerTuning.DEFAULT;
    return new BrokerTuning(
        defaults.entryBytes(),
        defaults.checkpointBytes(),
        defaults.checkpointInterval(),
        uncommittedBytes,
        defaults.maxLagEntries(),
        defaults.fetchBytes(),
        defaults.auditInterval());
  }
}
