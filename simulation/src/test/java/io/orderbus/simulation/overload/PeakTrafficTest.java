package io.orderbus.simulation.overload;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CLIENT;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.TrafficCounter.Traffic;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Bounds the messages and bytes that a record causes at the peak, which decide the cost of the
 * loops. A change that lowers them should lower the bounds too.
 */
final class PeakTrafficTest {
  /**
   * What one kind of link carries for each record.
   *
   * @param copyCount the copies of the payload that the design needs
   * @param maxMessageCount few records share an entry here, so this is about the count for an entry
   */
  private record Budget(Role source, Role destination, double copyCount, double maxMessageCount) {}

  /** Headers, checkpoints, notices and probes add at most this fraction to the copies. */
  private static final double MAX_OVERHEAD = 0.12;

  private static final List<Budget> BUDGETS =
      List.of(
          new Budget(CLIENT, BROKER, 1, 1.1),
          // The producers of two zones in three reach the owner through a follower.
          new Budget(BROKER, BROKER, 2.0 / 3, 0.92),
          // The owner's local target forwards each entry to the two others.
          new Budget(BROKER, STORAGE, 1, 1.1),
          new Budget(STORAGE, STORAGE, 2, 2.0),
          // Two relays, less the unread records, and a message from each target to each of three
          // brokers for each WAL write.
          new Budget(STORAGE, BROKER, 2, 7.0),
          // Two readers, and an acknowledgement.
          new Budget(BROKER, CLIENT, 2, 3.1));

  @Test
  void sendsOnlyNecessaryCopiesAndMessagesForEachRecord() {
    PeakCluster peak = new PeakCluster(1);
    peak.setRateFactor(1);
    long startNanos = peak.runFor(ofSeconds(2));
    peak.traffic.reset();
    long endNanos = peak.runFor(ofSeconds(1));
    long recordCount = WriteStatistics.of(peak.producers, startNanos, endNanos).committedCount();
    double payloadBytes = (double) recordCount * OverloadCluster.RECORD_BYTES;

    for (Budget budget : BUDGETS) {
      Traffic traffic = peak.traffic.getTraffic(budget.source, budget.destination);
      long omittedBytes =
          budget.source == STORAGE && budget.destination == BROKER
              ? countUnreadBytes(peak, startNanos, endNanos)
              : 0;
      assertThat((double) (traffic.byteCount() + omittedBytes) / payloadBytes)
          .as("copies of %s in%n%s", budget, peak.traffic)
          .isBetween(0.98 * budget.copyCount, (1 + MAX_OVERHEAD) * budget.copyCount);
      assertThat((double) traffic.messageCount() / (double) recordCount)
          .as("messages of %s in%n%s", budget, peak.traffic)
          .isLessThanOrEqualTo(budget.maxMessageCount);
    }
    Traffic control =
        peak.traffic.getTraffic(
            flow ->
                flow.source().getRole() == CONTROLLER
                    || flow.destination().getRole() == CONTROLLER);
    assertThat(control.messageCount())
        .as("controllers in%n%s", peak.traffic)
        .isLessThan(recordCount);
  }

  /** Returns the payload of the streams that a follower has no reader for. */
  private static long countUnreadBytes(PeakCluster peak, long startNanos, long endNanos) {
    var producers =
        peak.producers.stream()
            .filter(producer -> peak.hasReaderInOwnersZone(producer.getStream()))
            .toList();
    return WriteStatistics.of(producers, startNanos, endNanos).committedCount()
        * OverloadCluster.RECORD_BYTES;
  }
}
