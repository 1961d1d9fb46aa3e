package io.orderbus.simulation.overload;

import static io.orderbus.simulation.overload.OverloadCluster.CONFIG;
import static io.orderbus.simulation.overload.OverloadCluster.RECORD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.ProducerCredit;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.RecordingProducer;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Credits hold the load at what a resource carries, and withhold nothing below that. */
final class BottleneckTest {
  private static final long CAPACITY = 8_000_000;

  /** An owner receives each byte once and sends it to three targets. */
  private static final double CPU_NANOS_PER_BYTE = 1e9 / (4 * CAPACITY);

  enum Bottleneck { CPU, DISK, NETWORK }

  /** The three streams of the last case have different owners, which share the disks. */
  @ParameterizedTest
  @CsvSource({"CPU, 1", "NETWORK, 1", "DISK, 1", "DISK, 3"})
  void sharesCapacityAtTwiceTheLoadAndRecoversWithinOneSecond(Bottleneck bottleneck, int streamCount) {
    var load = new OverloadCluster(CONFIG, streamCount, 12 / streamCount);
    List<RecordingProducer> slowProducers = load.producers.subList(0, 3);
    List<RecordingProducer> fastProducers = load.producers.subList(3, 12);
    limitCapacity(load, bottleneck);
    load.setTotalRate(CAPACITY / 8);
    load.runForSeconds(2);
    List<Long> segmentIds = getOpenSegmentIds(load);

    fastProducers.forEach(producer -> OverloadCluster.setRate(producer, CAPACITY / 6));
    OverloadCluster.setRate(fastProducers.getFirst(), CAPACITY * 2 / 3);
    long steadyNanos = load.runForSeconds(4);
    long endNanos = load.runForSeconds(4);
    load.setTotalRate(CAPACITY / 8);
    long recoveredNanos = load.runForSeconds(1);
    load.runForSeconds(1);

    assertThat(getOpenSegmentIds(load)).as("no roll or takeover").isEqualTo(segmentIds);
    load.cluster.verifyHistories();
    load.assertNoAcceptedWriteFailed();
    var steady = WriteStatistics.of(load.producers, steadyNanos, endNanos);
    var recovered = WriteStatistics.of(load.producers, recoveredNanos, Long.MAX_VALUE);
    LongSummaryStatistics shares = WriteStatistics.getShares(fastProducers, steadyNanos, endNanos);
    assertThat(steady.committedCount() * RECORD_BYTES / 4).isGreaterThan(CAPACITY * 9 / 10);
    assertThat(shares.getMax()).isLessThan(shares.getMin() * 3 / 2);
    assertThat(WriteStatistics.of(slowProducers).backpressureCount()).isZero();
    assertThat(recovered.backpressureCount()).isZero();
    assertThat(recovered.p99LatencyMillis()).isLessThan(10);
    assertThat(recovered.maxLatencyMillis()).isLessThan(50);
  }

  @Test
  void rejectsNoEntryAndRollsNothingWhenAllDisksStall() {
    var load = new OverloadCluster(CONFIG, 3, 4);
    load.setDiskThroughput(4 * CAPACITY);
    load.setTotalRate(4 * CAPACITY * 6 / 10);
    load.runForSeconds(2);
    List<Long> segmentIds = getOpenSegmentIds(load);
    AtomicInteger rejectionCount = countMessages(load, StoreRejected.class);

    load.setDiskLatency(load.cluster.getServers(Role.STORAGE), 1200, 1200);
    load.cluster.runFor(Duration.ofMillis(100));
    load.setDiskLatency(load.cluster.getServers(Role.STORAGE), 1, 1);
    load.runForSeconds(4);

    assertThat(rejectionCount).hasValue(0);
    assertThat(getOpenSegmentIds(load)).isEqualTo(segmentIds);
    load.cluster.verifyHistories();
    load.assertNoAcceptedWriteFailed();
    assertThat(WriteStatistics.of(load.producers).backpressureCount()).isZero();
  }

  /** From idle to 200,000 records a second, in writes of 10 records. */
  @ParameterizedTest
  @CsvSource({"1, 3", "1, 25", "12, 3", "12, 25"})
  void throttlesNothingAtMarketOpen(int producerCount, int syncMillis) {
    var load = new OverloadCluster(CONFIG, 1, producerCount);
    load.setDiskLatency(load.cluster.getServers(Role.STORAGE), syncMillis, syncMillis);
    load.runForSeconds(2);
    AtomicInteger grantCount = countMessages(load, ProducerCredit.class);

    load.producers.forEach(producer -> producer.startLoad(Duration.ofNanos(50_000L * producerCount), 10, 200));
    load.cluster.runFor(Duration.ofMillis(300));
    load.cluster.verifyHistories();

    var statistics = WriteStatistics.of(load.producers);
    assertThat(statistics.backpressureCount()).isZero();
    assertThat(statistics.maxLatencyMillis()).isLessThan(4L * syncMillis);
    assertThat(grantCount).hasValue(0);
  }

  /** One producer has half of the load, which is far above an equal share. */
  @ParameterizedTest
  @CsvSource({"0, 500", "10, 600", "50, 1000"})
  void refusesNothingWhileOwnerIsStarvedBriefly(int remainingPercent, int durationMillis) {
    var load = new OverloadCluster(CONFIG, 1, 12);
    load.setDiskThroughput(2 * CAPACITY);
    load.setTotalRate(CAPACITY / 2);
    OverloadCluster.setRate(load.producers.getFirst(), CAPACITY / 2);
    load.runForSeconds(3);

    var owner = load.cluster.getOwner(load.cluster.getStreams().getFirst());
    if (remainingPercent == 0) {
      owner.setPaused(true);
    } else {
      owner.getEventLoop().setCpuNanosPerByte(CPU_NANOS_PER_BYTE * 100 / remainingPercent);
    }
    load.cluster.runFor(Duration.ofMillis(durationMillis));
    owner.setPaused(false);
    owner.getEventLoop().setCpuNanosPerByte(0);
    load.runForSeconds(2);
    load.cluster.verifyHistories();

    load.assertNoAcceptedWriteFailed();
    assertThat(WriteStatistics.of(load.producers).backpressureCount()).isZero();
  }

  private static void limitCapacity(OverloadCluster load, Bottleneck bottleneck) {
    switch (bottleneck) {
      case CPU -> load.cluster.getOwner(load.cluster.getStreams().getFirst()).getEventLoop().setCpuNanosPerByte(CPU_NANOS_PER_BYTE);
      case DISK -> load.setDiskThroughput(CAPACITY);
      case NETWORK -> load.cluster.getNetwork().setConnectionThroughput(CAPACITY);
    }
  }

  private static List<Long> getOpenSegmentIds(OverloadCluster load) {
    return load.cluster.getStreams().stream().map(stream -> load.cluster.getMetadata(stream).getOpenSegmentId()).toList();
  }

  private static AtomicInteger countMessages(OverloadCluster load, Class<? extends Message> type) {
    var count = new AtomicInteger();
    load.cluster.getNetwork().addObserver((_, _, message) -> count.addAndGet(type.isInstance(message) ? 1 : 0));
    return count;
  }
}
