package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner whose zone's link carries only a part of the load hands over within 5 s. */
final class HandoverTimeTest {
  private static final int RECORD_BYTES = 16_000;

  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 1, 6);
  private final NetworkFaults network = load.cluster.getNetworkFaults();

  @ParameterizedTest
  @ValueSource(ints = {50, 80})
  void handsOverWhenRoundTripBetweenZonesExceedsHeartbeatInterval(int roundTripMillis) {
    for (String zone : SimulatedCluster.ZONES) {
      network.addDelay(
          selectZone(zone), selectZone(zone).negate(), ofMillis(roundTripMillis / 2)::toNanos);
    }
    // The minimum round-trip time from before the delay expires.
    load.runForSeconds(61);
    startLoad();

    network.limitUplink(selectZone(getOwnerZone()), /* bytesPerSecond= */ 2_500_000);

    waitForHandover();
  }

  @ParameterizedTest
  @ValueSource(longs = {200_000, 800_000, 1_600_000})
  void handsOverWhenDownlinkCarriesLessThanTheLoad(long downlinkBytesPerSecond) {
    load.runForSeconds(12);
    startLoad();

    network.limitDownlink(selectZone(getOwnerZone()), downlinkBytesPerSecond);

    waitForHandover();
  }

  /** No connection carries three times the owner's rate, so no other broker can pass a test. */
  @Test
  void handsOverWhenAddedLatencyLimitsOwnerThatNoBrokerCanOutperform() {
    load.cluster.getNetwork().setConnectionThroughput(/* bytesPerSecond= */ 20_000_000);
    load.runForSeconds(2);
    load.producers.subList(1, load.producers.size()).forEach(RecordingProducer::close);
    load.producers.getFirst().startLoad(ofMillis(1), 1, RECORD_BYTES);
    load.runForSeconds(2);
    assertThat(load.getOwnerEpochs()).containsExactly(1);
    Host owner = load.cluster.getOwner(load.cluster.getStreams().getFirst());

    network.addDelay(owner::equals, _ -> true, ofMillis(110)::toNanos);

    waitForHandover();
  }

  private static Predicate<Host> selectZone(String zone) {
    return host -> host.getZone().equals(zone);
  }

  /** Offers 2.4 MB/s in all. */
  private void startLoad() {
    load.producers.forEach(producer -> producer.startLoad(ofMillis(40), 1, RECORD_BYTES));
    load.runForSeconds(1);
    assertThat(load.getOwnerEpochs()).containsExactly(1);
  }

  private String getOwnerZone() {
    return load.cluster.getOwner(load.cluster.getStreams().getFirst()).getZone();
  }

  private void waitForHandover() {
    String throttledZone = getOwnerZone();
    load.cluster.waitUntil(
        "the handover", ofSeconds(5), () -> !getOwnerZone().equals(throttledZone));
  }
}
