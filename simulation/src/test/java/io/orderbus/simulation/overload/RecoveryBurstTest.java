package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A failure concerns thousands of producers of one client at once. */
final class RecoveryBurstTest {
  private static final int PRODUCER_COUNT = 2000;

  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 0, 0);
  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientHost client = cluster.startClient("a");
  private final List<RecordingProducer> producers =
      IntStream.range(0, PRODUCER_COUNT)
          .mapToObj(index -> client.openProducer(stream, "gateway-" + index))
          .toList();
  private final List<Message> messages = new ArrayList<>();

  @BeforeEach
  void waitForOpens() {
    cluster.waitUntil(
        "the opens", ofSeconds(2), () -> producers.stream().allMatch(RecordingProducer::isOpen));
    cluster.runFor(ofMillis(100));
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(client.getName())) {
                messages.add(message);
              }
            });
  }

  @Test
  void producersWithoutWritesAddSessionsAtALimitedRate() {
    cluster.getServers(Role.STORAGE).forEach(target -> target.setPaused(true));

    cluster.runFor(ofSeconds(2));

    // Each of the two other brokers gets a burst of 500, and then 250 a second.
    assertThat(messages)
        .filteredOn(ClientMessage.AttachProducer.class::isInstance)
        .hasSizeBetween(1000, 2000);
  }

  @Test
  void endsTimedOutEpochsThroughAWindowAndRecoversAll() {
    load.setDiskLatency(cluster.getServers(Role.STORAGE), 450, 450);
    cluster.runFor(ofMillis(100));

    producers.forEach(RecordingProducer::close);
    cluster.runFor(ofMillis(200));

    assertThat(messages)
        .filteredOn(message -> message instanceof Message.Request(_, Command.CloseProducer _))
        .hasSize(256);
  }
}
