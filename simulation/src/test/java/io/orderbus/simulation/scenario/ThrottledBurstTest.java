package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.getWritesSince;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The brokers' queues hold 1 MiB, so a burst of three send windows overflows them. */
final class ThrottledBurstTest {
  private static final int WINDOW_BYTES = 2 << 20;
  private static final BrokerTuning DEFAULTS = BrokerTuning.DEFAULT;
  private static final BrokerTuning TUNING =
      new BrokerTuning(
          DEFAULTS.entryBytes(),
          DEFAULTS.checkpointBytes(),
          DEFAULTS.checkpointInterval(),
          /* uncommittedBytes= */ 2 << 20,
          DEFAULTS.maxLagEntries(),
          DEFAULTS.fetchBytes(),
          DEFAULTS.auditInterval());

  private final LoadedCluster venue =
      new LoadedCluster(LoadedCluster.FULL_SIZE_WAL.withTuning(TUNING.withoutTrimmedReads()));
  private final SimulatedCluster cluster = venue.cluster;
  private final ClientHost client = cluster.startClient("b");
  private final RecordingProducer producer = venue.openProducer(client, "subject");

  @Test
  void commitsThrottledBurstOnceAfterItsNoticeAndAcksWereLost() {
    List<RecordingProducer> producers =
        List.of(
            producer, venue.openProducer(client, "second"), venue.openProducer(client, "third"));
    venue.runFor(ofMillis(20));
    venue.network.cutOneWay(hasRole(BROKER), client::equals);
    long faultNanos = venue.getTimeNanos();
    AtomicInteger throttleCount =
        venue.messages.countMessages(
            hasRole(BROKER),
            message ->
                message instanceof ProducerSuspended(_, _, var reason)
                    && reason == SuspendReason.OVERLOADED);
    for (RecordingProducer subject : producers) {
      for (int count = 0; count < WINDOW_BYTES / (64 << 10) + 4; count++) {
        subject.append(8, 8 << 10);
      }
    }
    venue.runFor(ofMillis(180));
    assertThat(throttleCount).hasPositiveValue();

    venue.getOwner().kill();
    venue.network.resetConnections(client::equals, hasRole(BROKER));
    venue.network.healAll();

    List<Write> writes = getWritesSince(producers, faultNanos);
    cluster.waitUntil(
        "all acknowledgements",
        RESUME_LIMIT,
        () -> writes.stream().allMatch(write -> write.getAckNanos() != Write.NONE));
    cluster.verifyHistories();
  }
}
