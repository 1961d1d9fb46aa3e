package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node that is up, and slower than its peers, gives up its work and earns it back. */
final class SlowNodeTest {
  /** Heartbeats and probes pass each of these. */
  enum PathFault {
    LARGE_PACKETS_DROPPED,
    HIGH_LATENCY
  }

  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final ServerHost broker = venue.getOwner();
  private final Operator operator = new Operator(cluster, venue.getFollowerZones().getFirst());

  @BeforeEach
  void addStreams() {
    // With six streams, the balancer has a reason to move two of them back.
    IntStream.range(1, 6).forEach(index -> venue.addStream("shard-" + index));
    venue.runFor(ofSeconds(1));
    venue.getProducers().forEach(producer -> producer.startLoad(ofMillis(500), 1, 2000));
    venue.runFor(ofSeconds(1));
  }

  @ParameterizedTest
  @EnumSource
  void givesBrokerNoStreamUntilItsPathCarriesOne(PathFault kind) {
    Cancellable fault = injectFault(kind);

    cluster.waitUntil("the broker loses its streams", ofSeconds(4), () -> !ownsStream());
    venue.runFor(ofSeconds(2));

    verifyBrokerIsAvoidedUntilEndOf(fault);
  }

  @Test
  void testsPathOfRestartedBroker() {
    broker.kill();
    venue.verifyWritesResume();
    Cancellable fault = injectFault(PathFault.LARGE_PACKETS_DROPPED);

    broker.start();

    verifyBrokerIsAvoidedUntilEndOf(fault);
  }

  @Test
  void namesSlowTargetUntilItRecovers() {
    ServerHost target = venue.getTarget("b");
    target.getDisk().setLatency(ofMillis(500).toNanos(), ofMillis(600).toNanos());

    venue.waitForEnsembleSize(2);
    assertThat(operator.waitForProblem("target_slow").description()).contains(target.getName());

    target.getDisk().setLatency(100_000, 700_000);
    venue.waitForEnsembleSize(3);
    operator.waitForStatus("no problem", status -> status.problems().isEmpty());
  }

  private void verifyBrokerIsAvoidedUntilEndOf(Cancellable fault) {
    long startNanos = venue.getTimeNanos();
    assertThat(cluster.runUntil(this::ownsStream, ofSeconds(150))).as("it gets a stream").isFalse();
    assertThat(operator.waitForProblem("broker_slow").subjects()).containsExactly(broker.getName());

    fault.cancel();

    cluster.waitUntil("the broker gets a stream", ofSeconds(170), this::ownsStream);
    operator.waitForStatus("no problem", status -> status.problems().isEmpty());
    venue.verifyAckLatency(venue.getProducers(), startNanos, LoadedCluster.STALL_LIMIT);
    cluster.verifyHistories();
  }

  private Cancellable injectFault(PathFault kind) {
    return switch (kind) {
      case LARGE_PACKETS_DROPPED ->
          venue.network.dropLargePackets(broker::equals, LoadedCluster.hasRole(Role.STORAGE));
      case HIGH_LATENCY ->
          venue.network.addDelay(
              broker::equals, LoadedCluster.hasRole(Role.STORAGE), ofMillis(200)::toNanos);
    };
  }

  private boolean ownsStream() {
    return cluster.getMetadata().getStreams().stream()
        .anyMatch(stream -> stream.ownerId().equals(broker.getName()));
  }
}
