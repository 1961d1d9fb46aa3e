package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One broker loses most of its processor time at the peak, and keeps sending heartbeats. */
final class SlowBrokerTest {
  private final PeakCluster peak = new PeakCluster(/* seed= */ 1);

  @ParameterizedTest
  @CsvSource({"true, 4", "true, 5", "false, 5"})
  void refusesNoWriteFromTwoSecondsAfterTheFault(boolean isOwner, int slowdownFactor) {
    slowDownBroker(isOwner, slowdownFactor);
    long startNanos = peak.runFor(ofSeconds(2));
    long endNanos = peak.runFor(ofSeconds(3));
    peak.cluster.verifyHistories();

    WriteStatistics all = WriteStatistics.of(peak.producers);
    assertThat(all.rejectedCount() + all.unknownCount()).as("%s", all).isZero();
    WriteStatistics later = WriteStatistics.of(peak.producers, startNanos, endNanos);
    assertThat(later.backpressureCount()).as("%s", later).isZero();
  }

  @Test
  @ExpectedToFail("Producers meet backpressure before the drain has begun")
  void refusesNoWriteAtTheStartOfTheFault() {
    slowDownBroker(/* isOwner= */ true, 8);
    peak.runFor(ofSeconds(2));

    assertThat(WriteStatistics.of(peak.producers).backpressureCount()).isZero();
  }

  @Test
  void drainEndsWhenItsGroupLosesAnotherBroker() {
    ServerHost slow = slowDownBroker(/* isOwner= */ false, 5);
    peak.cluster.waitUntil("the drain", ofSeconds(2), () -> getStatus(slow) == NodeStatus.DRAINING);

    peak.cluster.getOwner(peak.streams.getFirst()).kill();

    peak.cluster.waitUntil("the return", ofMillis(300), () -> getStatus(slow) == NodeStatus.UP);
  }

  @Test
  void drainsNoBrokerSoonAfterAnotherNodeHasFailed() {
    peak.cluster.getServer("target-c2").kill();
    ServerHost slow = slowDownBroker(/* isOwner= */ false, 5);

    assertThat(peak.cluster.runUntil(() -> getStatus(slow) != NodeStatus.UP, ofSeconds(2)))
        .isFalse();
  }

  @Test
  void drainEndsAfterItsHoldDown() {
    ServerHost slow = slowDownBroker(/* isOwner= */ false, 5);
    peak.cluster.waitUntil("the drain", ofSeconds(2), () -> getStatus(slow) == NodeStatus.DRAINING);
    peak.setRateFactor(0.01);

    assertThat(
            peak.cluster.waitUntil(
                "the return", ofSeconds(31), () -> getStatus(slow) == NodeStatus.UP))
        .isGreaterThan(ofSeconds(29));
  }

  /** A surge of the hottest stream saturates its owner alone, and a general one all brokers. */
  @ParameterizedTest
  @CsvSource({"3, 16", "36, 4"})
  void overloadDrainsNoBroker(int producerCount, int rateFactor) {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(3));
    peak.setRateFactor(peak.producers.subList(0, producerCount), rateFactor);

    assertThat(
            peak.cluster.runUntil(
                () ->
                    peak.cluster.getServers(Role.BROKER).stream()
                        .anyMatch(broker -> getStatus(broker) != NodeStatus.UP),
                ofSeconds(3)))
        .isFalse();
    assertThat(WriteStatistics.of(peak.producers).backpressureCount()).isPositive();
  }

  /** On shared cores, each broker is slow at times, and none has capacity for another's load. */
  @Test
  void drainsNoBrokerWhileAllAreNearTheirCapacity() {
    peak.setRateFactor(2);
    peak.runFor(ofSeconds(1));
    List<ServerHost> brokers = peak.cluster.getServers(Role.BROKER);
    brokers.forEach(broker -> broker.setCpuCost(PeakCluster.createCpuCost(3)));
    peak.runFor(ofMillis(300));
    brokers.forEach(broker -> broker.setCpuCost(PeakCluster.createCpuCost(1)));
    peak.runFor(ofSeconds(2));
    ServerHost slow = getHotFollower();

    slow.setCpuCost(PeakCluster.createCpuCost(3));

    assertThat(peak.cluster.runUntil(() -> getStatus(slow) != NodeStatus.UP, ofSeconds(1)))
        .isFalse();
  }

  /** Slows down the hottest stream's owner, or one of its followers. */
  private ServerHost slowDownBroker(boolean isOwner, int factor) {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(3));
    ServerHost broker = isOwner ? peak.cluster.getOwner(peak.streams.getFirst()) : getHotFollower();
    broker.setCpuCost(PeakCluster.createCpuCost(factor));
    return broker;
  }

  private ServerHost getHotFollower() {
    ServerHost owner = peak.cluster.getOwner(peak.streams.getFirst());
    return peak.cluster.getServer(
        owner.getName().replace("-" + owner.getZone(), owner.getZone().equals("a") ? "-b" : "-a"));
  }

  private NodeStatus getStatus(ServerHost broker) {
    return peak.cluster.getMetadata().findNode(broker.getName()).orElseThrow().status();
  }
}
