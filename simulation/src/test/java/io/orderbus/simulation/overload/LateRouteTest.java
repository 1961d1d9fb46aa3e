package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Packets are delayed at the peak, by less than the failure timeout. A connection then carries one
 * window in each round trip, which is a fraction of the load.
 */
final class LateRouteTest {
  private final PeakCluster peak = new PeakCluster(/* seed= */ 1);

  @BeforeEach
  void startLoad() {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(2));
  }

  @ParameterizedTest
  @CsvSource({"true, 150", "true, 70", "false, 150"})
  void refusesNoWriteWhenAllPacketsOfABrokerAreLate(boolean isOwner, int delayMillis) {
    ServerHost owner = getHottestOwner();
    ServerHost late =
        isOwner
            ? owner
            : peak.cluster.getServer(
                owner
                    .getName()
                    .replace("-" + owner.getZone(), owner.getZone().equals("a") ? "-b" : "-a"));

    addDelay(late::equals, _ -> true, delayMillis);

    long recoveryNanos = peak.runFor(ofSeconds(2));
    long endNanos = peak.runFor(ofMillis(500));
    verifyAllWritesCommit(peak.producers);
    assertThat(WriteStatistics.of(peak.producers, recoveryNanos, endNanos).maxLatencyMillis())
        .as("latency after the broker's clients have left it")
        .isLessThan(delayMillis);
  }

  @Test
  void refusesNoWriteOfOtherZonesWhenTheOwnersZoneIsLate() {
    String zone = getHottestOwner().getZone();
    Predicate<Host> isInZone = host -> host.getZone().equals(zone);

    addDelay(isInZone, isInZone.negate(), /* delayMillis= */ 150);

    peak.runFor(ofMillis(2500));
    verifyAllWritesCommit(
        peak.producers.stream().filter(producer -> !isInZone.test(producer.getHost())).toList());
  }

  @Test
  void movesNothingWhenAllPacketsOfAllNodesAreLate() {
    // The first balancing moves three streams after about 4 s, also without a fault.
    peak.runFor(ofSeconds(4));
    List<Integer> epochs = listEpochs();

    addDelay(_ -> true, _ -> true, /* delayMillis= */ 60);

    assertThat(peak.cluster.runUntil(this::hasDrainedBroker, ofSeconds(2))).isFalse();
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  private void verifyAllWritesCommit(List<RecordingProducer> producers) {
    peak.cluster.verifyHistories();
    WriteStatistics writes = WriteStatistics.of(producers);
    assertThat(writes.backpressureCount() + writes.rejectedCount() + writes.unknownCount())
        .as("%s", writes)
        .isZero();
  }

  private void addDelay(Predicate<Host> sources, Predicate<Host> destinations, int delayMillis) {
    peak.cluster.getNetworkFaults().addDelay(sources, destinations, ofMillis(delayMillis)::toNanos);
  }

  private ServerHost getHottestOwner() {
    return peak.cluster.getOwner(peak.streams.getFirst());
  }

  private List<Integer> listEpochs() {
    return peak.streams.stream().map(stream -> peak.cluster.getMetadata(stream).epoch()).toList();
  }

  private boolean hasDrainedBroker() {
    return peak.cluster.getMetadata().getNodes().stream()
        .anyMatch(node -> node.info().role() == Role.BROKER && node.status() != NodeStatus.UP);
  }
}
