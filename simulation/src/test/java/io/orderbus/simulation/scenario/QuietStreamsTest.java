package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerNode;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Command.GetEndOffset;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Streams with few records or none cost little, however many there are. */
final class QuietStreamsTest {
  /** With an interval of 40 s, a broker offloads 5 quiet streams a second. */
  private static final BrokerTuning SLOW_TUNING =
      new BrokerTuning(256 << 10, 4 << 20, ofSeconds(40), 64 << 20, 4096, 256 << 10, ofSeconds(10));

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
    List<RecordingProducer> producers = openProducers(1000);
    RecordingProducer busy = producers.removeLast();
    // The first intervals of all streams have ended, so the next ones end together too.
    cluster.runFor(ofSeconds(40));
    producers.forEach(producer -> producer.append(1, 100));
    busy.append(100, 4096);

    cluster.runFor(ofSeconds(50));
    assertThat(countUnoffloadedRecords(busy.getStream())).isZero();
    assertThat(countOffloadedStreams(producers)).isBetween(3L * 150, 3L * 300);
    for (int second = 0; second < 35; second++) {
      cluster.runFor(ofSeconds(1));
      assertThat(listProblemKinds()).doesNotContain(Problem.Kind.OFFLOAD_STALLED);
    }
    assertThat(countOffloadedStreams(producers)).isEqualTo(producers.size());
  }

  @Test
  void startsFewTakeoversInEachIteration() {
    cluster = new SimulatedCluster(1, LARGE_CONFIG);
    List<RecordingProducer> producers = openProducers(750);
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

  @Test
  void clientPacesRetriesOfManyUnavailableRequests() {
    cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
    ClientHost client = openProducers(1).getFirst().getHost();
    List.of("target-a1", "target-b1").forEach(name -> cluster.getServer(name).kill());
    cluster.runFor(ofSeconds(1));
    List<CompletableFuture<Long>> results =
        Stream.generate(() -> client.getClient().getEndOffsetAsync("stream-0"))
            .limit(1000)
            .toList();
    cluster.runFor(ofSeconds(2));
    AtomicInteger requestCount =
        new MessageMonitor(cluster)
            .countMessages(
                client::equals, message -> message instanceof Message.Request(_, GetEndOffset _));

    cluster.runFor(ofSeconds(1));
    assertThat(requestCount).hasValueBetween(1000, 3000);
    List.of("target-a1", "target-b1").forEach(name -> cluster.getServer(name).start());
    cluster.runFor(ofSeconds(3));

    assertThat(results).allMatch(result -> result.isDone() && !result.isCompletedExceptionally());
  }

  private List<RecordingProducer> openProducers(int streamCount) {
    ClientHost client = cluster.startClient("b");
    List<RecordingProducer> producers = new ArrayList<>();
    for (int index = 0; index < streamCount; index++) {
      producers.add(client.openProducer(cluster.createStream("stream-" + index), "gateway"));
    }
    cluster.runFor(ofSeconds(1));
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

  private long countOffloadedStreams(List<RecordingProducer> producers) {
    return producers.stream()
        .filter(producer -> cluster.getMetadata(producer.getStream()).offloadedOffset() == 1)
        .count();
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
