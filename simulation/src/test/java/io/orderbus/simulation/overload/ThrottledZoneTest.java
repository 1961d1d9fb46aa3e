package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The uplink of the owner's zone carries heartbeats and fence replies, but not the stream. */
final class ThrottledZoneTest {
  private static final int RECORD_BYTES = 16_000;

  private OverloadCluster load;
  private SimulatedCluster cluster;
  private StreamHistory stream;
  private String throttledZone;

  @ParameterizedTest
  @CsvSource({
    "1,150000,false",
    "1,600000,false",
    "2,300000,false",
    "1,300000,true",
    "2,300000,true"
  })
  void resumesInHealthyZonesAfterOneHandover(
      int brokersPerZone, long uplinkBytesPerSecond, boolean wasIdle) {
    startCluster(brokersPerZone);
    // Local readers make the owner send much, although its uplink carries little.
    ClientHost client = cluster.startClient(throttledZone);
    for (int count = 0; count < 8; count++) {
      client.openReader(stream, 0);
    }
    if (!wasIdle) {
      startLoad();
      load.runForSeconds(1);
    }
    throttleZone(uplinkBytesPerSecond);
    if (wasIdle) {
      load.runForSeconds(6);
      startLoad();
    }

    load.runForSeconds(4);

    verifyHealthyZonesCommit();
    assertThat(load.getOwnerEpochs()).containsExactly(2);
    assertThat(cluster.getOwner(stream).getZone()).isNotEqualTo(throttledZone);
  }

  @Test
  void handsOverWhenUplinkCarriesHalfOfTheLoad() {
    startCluster(/* brokersPerZone= */ 1);
    startLoad();
    throttleZone(/* bytesPerSecond= */ 2_500_000);

    load.runForSeconds(5);

    assertThat(cluster.getOwner(stream).getZone()).isNotEqualTo(throttledZone);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsOwnerWhenUplinksOfAllZonesCarryHalfOfTheLoad(int brokersPerZone) {
    startCluster(brokersPerZone);
    startLoad();
    for (String zone : SimulatedCluster.ZONES) {
      cluster.getNetworkFaults().limitUplink(host -> host.getZone().equals(zone), 2_500_000);
    }

    load.runForSeconds(12);

    assertThat(load.getOwnerEpochs()).containsExactly(1);
  }

  @Test
  void handsOverInTimeSoonAfterAnOverload() {
    startCluster(/* brokersPerZone= */ 1);
    startLoad();
    List<Cancellable> limits =
        SimulatedCluster.ZONES.stream()
            .map(
                zone ->
                    cluster
                        .getNetworkFaults()
                        .limitUplink(host -> host.getZone().equals(zone), 2_500_000))
            .toList();
    load.runForSeconds(20);
    limits.forEach(Cancellable::cancel);
    load.runForSeconds(5);
    assertThat(load.getOwnerEpochs()).containsExactly(1);

    throttleZone(/* bytesPerSecond= */ 3_500_000);

    cluster.waitUntil("the handover", ofSeconds(6), () -> !hasStreamInThrottledZone());
  }

  @ParameterizedTest
  @ValueSource(longs = {2_500_000, 4_000_000})
  void returnsNoStreamUntilUplinkCarriesTheLoad(long uplinkBytesPerSecond) {
    startCluster(/* brokersPerZone= */ 1);
    startLoad();
    Cancellable limit = throttleZone(uplinkBytesPerSecond);
    cluster.waitUntil("the handover", ofSeconds(8), () -> !hasStreamInThrottledZone());
    load.producers.forEach(RecordingProducer::stopLoad);

    for (int index = 0; index < 5; index++) {
      cluster.createStream("idle-" + index);
    }

    assertThat(cluster.runUntil(this::hasStreamInThrottledZone, ofSeconds(60))).isFalse();
    limit.cancel();
    cluster.waitUntil("a stream returns", ofSeconds(170), this::hasStreamInThrottledZone);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void takesOverWithoutTailThatOnlyThrottledTargetHas(String lateZone) {
    startCluster(/* brokersPerZone= */ 1);
    assertThat(throttledZone).isEqualTo("a");
    // The fence reply of this target follows that of the throttled one.
    cluster
        .getNetworkFaults()
        .addDelay(
            cluster.getServer("target-" + lateZone + "1")::equals,
            _ -> true,
            ofMillis(20)::toNanos);
    startLoad();
    List<String> throttledNames = List.of("broker-a1", "target-a1");
    Cancellable limit =
        cluster
            .getNetworkFaults()
            .limitUplink(host -> throttledNames.contains(host.getName()), 150_000);
    cluster.runFor(ofMillis(500));

    cluster.getOwner(stream).kill();

    cluster.waitUntil(
        "the takeover",
        ofSeconds(1),
        () ->
            cluster.getMetadata(stream).epoch() == 2
                && cluster.getMetadata(stream).isTakeoverComplete());
    limit.cancel();
    cluster.verifyHistories();
  }

  @Test
  void givesIdleBrokerOfThrottledZoneNoStream() {
    startCluster(/* brokersPerZone= */ 2);
    startLoad();
    load.runForSeconds(2);
    Cancellable limit = throttleZone(/* bytesPerSecond= */ 600_000);
    load.runForSeconds(5);
    load.producers.forEach(RecordingProducer::stopLoad);

    for (int index = 0; index < 11; index++) {
      cluster.createStream("idle-" + index);
    }

    assertThat(cluster.runUntil(this::hasStreamInThrottledZone, ofSeconds(40))).isFalse();
    limit.cancel();
    cluster.waitUntil("a stream returns", ofSeconds(170), this::hasStreamInThrottledZone);
  }

  private void startCluster(int brokersPerZone) {
    load = new OverloadCluster(OverloadCluster.CONFIG.withNodesPerZone(brokersPerZone, 1), 1, 6);
    cluster = load.cluster;
    stream = cluster.getStreams().getFirst();
    load.runForSeconds(12);
    throttledZone = cluster.getOwner(stream).getZone();
  }

  /** Offers 2.4 MB/s in all. */
  private void startLoad() {
    load.producers.forEach(producer -> producer.startLoad(ofMillis(40), 1, RECORD_BYTES));
  }

  private Cancellable throttleZone(long bytesPerSecond) {
    return cluster
        .getNetworkFaults()
        .limitUplink(host -> host.getZone().equals(throttledZone), bytesPerSecond);
  }

  private boolean hasStreamInThrottledZone() {
    return cluster.getStreams().stream()
        .anyMatch(other -> cluster.getOwner(other).getZone().equals(throttledZone));
  }

  /** Requires that every write of the next 2 s commits, and not only a few. */
  private void verifyHealthyZonesCommit() {
    long startNanos = cluster.getTimeNanos();
    load.runForSeconds(2);
    List<Write> writes =
        load.producers.stream()
            .filter(producer -> !producer.getHost().getZone().equals(throttledZone))
            .flatMap(producer -> producer.getWrites().stream())
            .filter(write -> write.getAppendNanos() >= startNanos)
            .toList();
    cluster.runFor(ofMillis(200));
    assertThat(writes.stream().filter(Write::isCommitted).count())
        .isGreaterThanOrEqualTo(180)
        .isEqualTo(writes.size());
  }
}
