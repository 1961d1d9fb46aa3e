package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ProducerOptions;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.Command.CloseProducer;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Command.LookupStream;
import io.orderbus.protocol.message.TargetMessage.WatchStream;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counts the work that a client's many quiet producers cause, each on its own stream. */
final class ManyProducersTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(2, 2));
  private final ClientHost client = cluster.startClient("c");
  private final TrafficCounter traffic = new TrafficCounter(cluster);
  private final List<RecordingProducer> producers = new ArrayList<>();

  @Test
  void keepsEpochsAndAvoidsOtherGroupsInAnIsolatedZone() {
    openProducers(300);
    RecordingProducer timed =
        client.openProducer(
            producers.getFirst().getStream(),
            "timed",
            /* usesCursor= */ false,
            ProducerOptions.DEFAULT.withSessionTimeout(ofSeconds(60)));
    cluster.runFor(ofSeconds(1));
    Cancellable zoneCut = cluster.getNetworkFaults().isolateZone("c");
    cluster.runFor(ofSeconds(1));
    List<Write> writes = appendToAll();
    cluster.runFor(ofSeconds(3));

    assertThat(writes).allMatch(Write::isRejected);
    assertThat(countMessages(CloseProducer.class)).isZero();
    TrafficCounter.Traffic localSessions =
        traffic.getTraffic(
            flow ->
                flow.messageType() == AttachProducer.class
                    && flow.destination().getZone().equals("c"));
    assertThat(localSessions.messageCount()).isLessThan(producers.size() * 3 / 4);

    timed.append(1, 100);
    cluster.runFor(ofSeconds(2));
    assertThat(countMessages(CloseProducer.class)).isPositive();

    zoneCut.cancel();
    cluster.runFor(ofSeconds(2));
    long startNanos = cluster.getTimeNanos();
    appendToAll();
    cluster.runFor(ofMillis(100));
    assertThat(producers).allMatch(producer -> producer.hasAckSince(startNanos));
    cluster.verifyHistories();
  }

  @Test
  void rollsWithFewSubscriptionsAndAuditsEachClosedSegmentOnce() {
    openProducers(24);
    cluster.getServers(Role.BROKER).forEach(broker -> broker.setObjectStorePartitioned(true));
    appendToAll();
    cluster.runFor(ofSeconds(1));
    traffic.reset();

    // The streams of one group replace one member, which each of two followers watches.
    cluster.getServer("target-a1").kill();
    cluster.runFor(ofSeconds(12));
    assertThat(countMessages(WatchStream.class)).isBetween(1L, 2L * 2 * producers.size() / 2);

    traffic.reset();
    cluster.runFor(ofSeconds(11));
    assertThat(cluster.getMetadata().getStreams()).anyMatch(stream -> stream.chain().size() > 1);
    assertThat(countMessages(FenceSegment.class)).isZero();
  }

  @Test
  void looksUpFewRoutesOfDormantProducersAfterAChangeOfTheBrokers() {
    openProducers(120);
    cluster.runFor(ofSeconds(10));
    traffic.reset();

    cluster.addServer(Role.BROKER, "a").start();
    cluster.runFor(ofSeconds(10));

    assertThat(countMessages(LookupStream.class)).isBetween(1L, producers.size() / 4L);
  }

  private void openProducers(int streamCount) {
    for (int index = 0; index < streamCount; index++) {
      producers.add(client.openProducer(cluster.createStream("stream-" + index), "gateway"));
    }
    cluster.runFor(ofSeconds(1));
    traffic.reset();
  }

  private List<Write> appendToAll() {
    return producers.stream().map(producer -> producer.append(1, 100)).toList();
  }

  private long countMessages(Class<?> type) {
    return traffic.getTraffic(flow -> flow.messageType() == type).messageCount();
  }
}
