package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.BrokerNode;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Streams with few records or none cost little, however many there are. */
final class QuietStreamsTest {
  /** With an interval of 20 s, a broker offloads 10 quiet streams a second. */
  private static final BrokerTuning SLOW_TUNING =
      new BrokerTuning(256 << 10, 4 << 20, ofSeconds(20), 64 << 20, 4096, 256 << 10, ofSeconds(10));

  private static final ClusterConfig LARGE_CONFIG =
      ClusterConfig.DEFAULT.withCacheBytes(64 << 20).withStorage(4 << 20, Long.MAX_VALUE);

  private SimulatedCluster cluster;

  @Test
  void brokerHasOnlyTheStreamsOfItsGroupAndTicksNoIdleOne() {
    cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(2, 2));
    openProducers(60).forEach(producer -> producer.append(1, 100));
    cluster.runFor(ofSeconds(20));
    Map<String, Integer> fenceCounts = countFencesByIteration();

    List<Integer> idleStreamIds = new ArrayList<>();
    ((BrokerNode) cluster.getServer("broker-c2").getNode())
        .scanIdleStreams((_, streamId) -> idleStreamIds.add(streamId));
    cluster.runFor(ofSeconds(25));

    assertThat(idleStreamIds)
        .hasSize(30)
        .containsExactlyInAnyOrderElementsOf(
            cluster.getMetadata().getStreams().stream()
                .filter(stream -> stream.ownerId().endsWith("2"))
                .map(StreamMetadata::streamId)
                .toList());
    assertThat(fenceCounts).as("audits").isEmpty();
  }

  @Test
  void offloadsQuietStreamsInTurnAndBusyOneAtOnce() {
    cluster = new SimulatedCluster(1, LARGE_CONFIG.withTuning(SLOW_TUNING));
    List<RecordingProducer> producers = openProducers(1800);
    RecordingProducer busy = producers.removeLast().startLoad(ofMillis(100), 1, 4096);
    producers.forEach(producer -> producer.startLoad(ofSeconds(10), 1, 100));
    cluster.runFor(ofSeconds(30));
    AtomicInteger objectCount = new AtomicInteger();
    cluster
        .getObjectStore()
        .setPutObserver(key -> ObjectKey.parse(key).ifPresent(_ -> objectCount.incrementAndGet()));

    for (int second = 0; second < 40; second++) {
      cluster.runFor(ofSeconds(1));
      assertThat(listProblemKinds()).doesNotContain(Problem.Kind.OFFLOAD_STALLED);
      assertThat(countUnoffloadedRecords(busy.getStream())).isLessThan(300);
    }

    assertThat(objectCount.get()).isBetween(3 * 300, 3 * 450);
    producers.forEach(RecordingProducer::stopLoad);
    cluster.runFor(ofSeconds(90));
    assertThat(producers).allMatch(producer -> countUnoffloadedRecords(producer.getStream()) == 0);
  }

  @Test
  void startsFewTakeoversInEachIteration() {
    cluster = new SimulatedCluster(1, LARGE_CONFIG);
    List<RecordingProducer> producers = openProducers(900);
    producers.forEach(producer -> producer.startLoad(ofMillis(500), 1, 100));
    cluster.runFor(ofSeconds(1));
    Map<String, Integer> fenceCounts = countFencesByIteration();

    cluster.getNetworkFaults().isolateZone("a");
    long cutNanos = cluster.getTimeNanos();
    cluster.runFor(ofMillis(600));
    int maxFenceCount = fenceCounts.values().stream().max(Integer::compare).orElseThrow();
    cluster.runFor(ofMillis(600));

    assertThat(maxFenceCount).isLessThanOrEqualTo(2 * 3 * 32);
    assertThat(producers).allMatch(producer -> producer.hasAckSince(cutNanos + 100_000_000));
    assertThat(cluster.getMetadata().getStreams()).allMatch(stream -> stream.epoch() <= 2);
  }

  private List<RecordingProducer> openProducers(int streamCount) {
    ClientHost client = cluster.startClient("b");
    List<RecordingProducer> producers = new ArrayList<>();
    for (int index = 0; index < streamCount; index++) {
      producers.add(client.openProducer(cluster.createStream("stream-" + index), "gateway"));
    }
    return producers;
  }

  private Map<String, Integer> countFencesByIteration() {
    Map<String, Integer> counts = new HashMap<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (message instanceof Message.Request(_, FenceSegment _)) {
                counts.merge(source + " at " + cluster.getTimeNanos(), 1, Integer::sum);
              }
            });
    return counts;
  }

  private long countUnoffloadedRecords(StreamHistory stream) {
    return stream.getKnownEndOffset() - cluster.getMetadata(stream).offloadedOffset();
  }

  private List<Problem.Kind> listProblemKinds() {
    return cluster.getServers(Role.BROKER).stream()
        .map(ServerHost::getNode)
        .flatMap(node -> node.getProblems().collectProblems().stream())
        .map(ReportedProblem::kind)
        .toList();
  }
}
