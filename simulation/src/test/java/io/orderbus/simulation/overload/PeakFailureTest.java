package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.protocol.message.ReplicationMessage.Replicate;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.TrafficCounter.Flow;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** No reaction to a failure or an overload adds load to the brokers' loops, which are the limit. */
final class PeakFailureTest {
  enum OwnerFault {
    KILL,
    /** The clients and controllers notice only the silence, so a backlog accumulates. */
    POWER_LOSS,
    GRACEFUL_STOP
  }

  /** The simulated loops have no uploads and no bursts, so this load stands for the real peak. */
  private static final double FAILOVER_RATE_FACTOR = 1.3;

  /** A constant load of this factor already meets backpressure. */
  private static final double CAPACITY_RATE_FACTOR = 2.2;

  private static final long NORMAL_LATENCY_MILLIS = 20;

  private final PeakCluster peak = new PeakCluster(/* seed= */ 1);

  @ParameterizedTest
  @EnumSource
  void refusesNoWriteWhileHottestOwnerFailsAndReturns(OwnerFault fault) {
    peak.setRateFactor(FAILOVER_RATE_FACTOR);
    long faultNanos = peak.runFor(ofSeconds(3));
    ServerHost owner = peak.cluster.getOwner(peak.streams.getFirst());
    switch (fault) {
      case KILL -> owner.kill();
      case POWER_LOSS -> owner.powerOff();
      case GRACEFUL_STOP -> owner.drain();
    }
    long recoveryNanos = peak.runFor(ofSeconds(2));
    var recoveryEpochs = peak.streams.stream().collect(toMap(stream -> stream, this::getEpoch));
    peak.traffic.reset();
    peak.runFor(ofSeconds(1));

    // Only the zones with a running broker of a stream's group get a relay.
    assertThat(countBytes(flow -> flow.isBetween(Role.STORAGE, Role.BROKER), StoreEntry.class))
        .as("relayed bytes")
        .isLessThan(2 * countAppendedBytes());
    assertThat(countBytes(_ -> true, Replicate.class))
        .as("second copies, which also follow each move of a stream")
        .isLessThan(countAppendedBytes() / 100);

    owner.start();
    peak.runFor(ofSeconds(4));
    peak.traffic.reset();
    long endNanos = peak.runFor(ofMillis(500));

    assertThat(countBytes(PeakFailureTest::isAcrossZonesWithClient, Append.class, Deliver.class))
        .as("client traffic between zones after the return")
        .isZero();
    peak.cluster.verifyHistories();
    WriteStatistics writes = WriteStatistics.of(peak.producers, faultNanos, endNanos);
    assertThat(writes.backpressureCount() + writes.rejectedCount() + writes.unknownCount())
        .as("%s", writes)
        .isZero();
    // The limits of workloads/peak-broker-loss.yaml. Balancing may hand streams over in this time.
    long[] latenciesNanos =
        peak.producers.stream()
            .flatMap(producer -> producer.getWrites().stream())
            .filter(write -> write.getAppendNanos() >= recoveryNanos)
            .mapToLong(write -> write.getAckNanos() - write.getAppendNanos())
            .sorted()
            .toArray();
    assertThat(latenciesNanos[latenciesNanos.length * 99 / 100])
        .as("p99")
        .isLessThan(ofMillis(10).toNanos());
    assertThat(latenciesNanos[latenciesNanos.length - 1])
        .as("maximum")
        .isLessThan(ofMillis(50).toNanos());
    var unmovedProducers =
        peak.producers.stream()
            .filter(
                producer ->
                    recoveryEpochs.get(producer.getStream()) == getEpoch(producer.getStream()))
            .toList();
    assertThat(WriteStatistics.of(unmovedProducers, recoveryNanos, endNanos).maxLatencyMillis())
        .as("maximum of the streams without a handover")
        .isLessThan(NORMAL_LATENCY_MILLIS);
  }

  /** The load rises to four times the peak within 1 s, as in workloads/peak-overload.yaml. */
  @Test
  void commitsEveryAcceptedWriteAtCapacityInOverload() {
    peak.setRateFactor(1);
    long peakStartNanos = peak.runFor(ofSeconds(1));
    long peakEndNanos = peak.runFor(ofSeconds(2));
    peak.traffic.reset();
    for (int step = 1; step <= 10; step++) {
      peak.setRateFactor(1 + 0.3 * step);
      peak.runFor(ofMillis(100));
    }
    long overloadStartNanos = peak.runFor(ofSeconds(1));
    peak.runFor(ofMillis(1900));
    long overloadEndNanos = verifyReadersReachTheEnd(ofMillis(100));
    peak.setRateFactor(1);

    assertThat(countBytes(_ -> true, Replicate.class))
        .as("second copies")
        .isLessThan(countAppendedBytes() / 100);
    verifyRecovery();
    long peakCount =
        WriteStatistics.of(peak.producers, peakStartNanos, peakEndNanos).committedCount();
    WriteStatistics overload =
        WriteStatistics.of(peak.producers, overloadStartNanos, overloadEndNanos);
    assertThat(overload.backpressureCount()).isPositive();
    assertThat(overload.committedCount()).isGreaterThan((long) (CAPACITY_RATE_FACTOR * peakCount));
  }

  @Test
  void commitsEveryAcceptedWriteAtSuddenSurgeNearCapacity() {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(2));
    peak.setRateFactor(CAPACITY_RATE_FACTOR);
    peak.runFor(ofSeconds(2));
    peak.setRateFactor(4);
    peak.runFor(ofSeconds(3));
    peak.setRateFactor(1);

    verifyRecovery();
  }

  /** The latency reaches about 300 ms, which is far from the write timeout. */
  @Test
  void refusesNoWriteInShortSlowdownsWhileABrokerIsDown() {
    peak.setRateFactor(1.4);
    peak.runFor(ofSeconds(2));
    peak.cluster.getOwner(peak.streams.getFirst()).powerOff();
    peak.runFor(ofSeconds(2));
    ServerHost owner = peak.cluster.getOwner(peak.streams.getFirst());
    for (int count = 0; count < 3; count++) {
      owner.setCpuCost(PeakCluster.createCpuCost(/* slowdownFactor= */ 2));
      peak.runFor(ofMillis(600));
      owner.setCpuCost(PeakCluster.createCpuCost(/* slowdownFactor= */ 1));
      peak.runFor(ofMillis(1400));
    }

    WriteStatistics writes = WriteStatistics.of(peak.producers);
    assertThat(writes.backpressureCount() + writes.rejectedCount() + writes.unknownCount())
        .as("%s", writes)
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"3,false", "4,true"})
  void commitsEveryAcceptedWriteWhileAllServersAreSlow(int slowdownFactor, boolean isOverload) {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(2));
    setSlowdownFactor(slowdownFactor);
    peak.runFor(ofSeconds(5));
    setSlowdownFactor(1);

    verifyRecovery();
    assertThat(WriteStatistics.of(peak.producers).backpressureCount() > 0).isEqualTo(isOverload);
  }

  /** Requires normal latency 2 s from now, and that no accepted write has failed at any time. */
  private void verifyRecovery() {
    long startNanos = peak.runFor(ofSeconds(2));
    verifyReadersReachTheEnd(ofMillis(NORMAL_LATENCY_MILLIS));
    long endNanos = peak.runFor(ofMillis(500 - NORMAL_LATENCY_MILLIS));
    peak.cluster.verifyHistories();

    WriteStatistics all = WriteStatistics.of(peak.producers);
    assertThat(all.rejectedCount() + all.unknownCount()).as("%s", all).isZero();
    WriteStatistics recovered = WriteStatistics.of(peak.producers, startNanos, endNanos);
    assertThat(recovered.backpressureCount()).isZero();
    assertThat(recovered.maxLatencyMillis()).isLessThan(NORMAL_LATENCY_MILLIS);
  }

  /** Runs for {@code duration}, in which each reader must reach its stream's present end. */
  private long verifyReadersReachTheEnd(Duration duration) {
    var endOffsets =
        peak.streams.stream().collect(toMap(stream -> stream, StreamHistory::getKnownEndOffset));
    long endNanos = peak.runFor(duration);
    assertThat(peak.readers)
        .filteredOn(reader -> reader.getNextOffset() < endOffsets.get(reader.getStream()))
        .isEmpty();
    return endNanos;
  }

  private void setSlowdownFactor(int factor) {
    peak.cluster.getServers().forEach(host -> host.setCpuCost(PeakCluster.createCpuCost(factor)));
  }

  private long countAppendedBytes() {
    return countBytes(flow -> flow.isBetween(Role.CLIENT, Role.BROKER), Append.class);
  }

  private long countBytes(Predicate<Flow> filter, Class<?>... messageTypes) {
    return peak.traffic
        .getTraffic(filter.and(flow -> List.of(messageTypes).contains(flow.messageType())))
        .byteCount();
  }

  private static boolean isAcrossZonesWithClient(Flow flow) {
    return (flow.source().getRole() == Role.CLIENT || flow.destination().getRole() == Role.CLIENT)
        && !flow.source().getZone().equals(flow.destination().getZone());
  }

  private int getEpoch(StreamHistory stream) {
    return peak.cluster.getMetadata(stream).epoch();
  }
}
