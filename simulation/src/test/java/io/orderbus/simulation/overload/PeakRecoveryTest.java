package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.ClientMessage.SubscriptionState;
import io.orderbus.protocol.message.ClientMessage.SubscriptionStatus;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReplicationMessage.Replicate;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The backlogs of a fault at the peak end, and no write is refused meanwhile. */
final class PeakRecoveryTest {
  /** As in {@link PeakFailureTest}. */
  private static final double RATE_FACTOR = 1.3;

  private static final long MAX_LATENCY_MILLIS = 30;

  private final PeakCluster peak = new PeakCluster(/* seed= */ 1);
  private final SimulatedCluster cluster = peak.cluster;
  private final StreamHistory hotStream = peak.streams.getFirst();

  @Test
  void readersOfHealedZoneReachTheTail() {
    peak.setRateFactor(RATE_FACTOR);
    peak.runFor(ofSeconds(2));
    String zone = cluster.getOwner(hotStream).getZone();
    Cancellable cut = cluster.getNetworkFaults().isolateZone(zone);
    long healNanos = peak.runFor(ofSeconds(5));

    cut.cancel();

    cluster.waitUntil(
        "all readers reach the tail",
        ofSeconds(10),
        () ->
            peak.readers.stream()
                .allMatch(
                    reader ->
                        reader.getStream().getKnownEndOffset() - reader.getNextOffset() < 50));
    // For the first second, the healed zone's producers send the writes that they have queued.
    verifyWrites(
        peak.producers.stream()
            .filter(producer -> !producer.getHost().getZone().equals(zone))
            .toList(),
        healNanos,
        healNanos + ofSeconds(1).toNanos());
  }

  /** Its streams take over a second to roll back to three zones. */
  @Test
  void ownersSendHealedZoneNoCopies() {
    peak.setRateFactor(RATE_FACTOR);
    peak.runFor(ofSeconds(2));
    Cancellable cut = cluster.getNetworkFaults().isolateZone(cluster.getOwner(hotStream).getZone());
    // The backlog then exceeds the tail cache, so the followers start at a checkpoint.
    peak.runFor(ofSeconds(5));
    cut.cancel();
    peak.runFor(ofMillis(600));

    peak.traffic.reset();
    peak.runFor(ofMillis(300));

    assertThat(cluster.getMetadata(hotStream).chain().getLast().ensemble()).hasSize(2);
    assertThat(peak.traffic.getTraffic(flow -> flow.messageType() == Replicate.class).byteCount())
        .isLessThan(peak.traffic.getTraffic(Role.CLIENT, Role.BROKER).byteCount() / 100);
  }

  /** Its sessions all need objects at once, and the other zones' brokers own all streams. */
  @Test
  void onlyHealedZonesBrokersReadObjectsForItsClients() {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(1));
    String zone = cluster.getOwner(hotStream).getZone();
    Cancellable cut = cluster.getNetworkFaults().isolateZone(zone);
    peak.runFor(ofSeconds(5));
    Set<String> readingZones = new TreeSet<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (isWaitingForObjects(message)) {
                readingZones.add(cluster.getHost(source).getZone());
              }
            });

    cut.cancel();
    peak.runFor(ofSeconds(2));

    assertThat(readingZones).containsExactly(zone);
  }

  @Test
  void offloadDrainsAfterObjectStoreOutage() {
    peak.setRateFactor(RATE_FACTOR);
    peak.runFor(ofSeconds(2));
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    long returnNanos = peak.runFor(ofSeconds(4));
    long maxLagRecords = hotStream.getKnownEndOffset() / 3;

    cluster.getObjectStore().setFault(Fault.NONE, 0);

    cluster.waitUntil(
        "the hot stream's watermark is within 2 s of its end",
        ofSeconds(15),
        () ->
            hotStream.getKnownEndOffset() - cluster.getMetadata(hotStream).offloadedOffset()
                < maxLagRecords);
    verifyWrites(peak.producers, returnNanos, returnNanos);
  }

  private static boolean isWaitingForObjects(Message message) {
    return switch (message) {
      case SubscriptionStatus status -> status.state() == SubscriptionState.FETCHING;
      case ProducerSuspended suspended -> suspended.reason() == SuspendReason.SEARCHING;
      default -> false;
    };
  }

  private void verifyWrites(
      List<RecordingProducer> producers, long startNanos, long normalLatencyNanos) {
    long endNanos = cluster.getTimeNanos();
    peak.runFor(ofMillis(2 * MAX_LATENCY_MILLIS));
    WriteStatistics writes = WriteStatistics.of(producers, startNanos, endNanos);
    assertThat(writes.backpressureCount() + writes.rejectedCount() + writes.unknownCount())
        .as("%s", writes)
        .isZero();
    assertThat(WriteStatistics.of(producers, normalLatencyNanos, endNanos).maxLatencyMillis())
        .isBetween(1L, MAX_LATENCY_MILLIS);
  }
}
