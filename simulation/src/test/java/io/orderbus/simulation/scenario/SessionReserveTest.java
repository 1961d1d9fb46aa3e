package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ProducerOptions;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Targets release the space that they have reserved for producer sessions. */
final class SessionReserveTest {
  private static final int SESSION_COUNT = 100;
  private static final long RESERVED_BYTES = SESSION_COUNT * (8L << 10);

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withStorage(64 << 10, 4 << 20));
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientHost client = cluster.startClient("b");
  private final Map<String, Long> freeBytesByTarget = new TreeMap<>();

  /** Is {@code RESERVED_BYTES / 2} below the free space of a target without sessions. */
  private long thresholdBytes;

  @BeforeEach
  void observeFreeBytes() {
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (message instanceof Response(_, TargetStatus status)) {
                freeBytesByTarget.put(source, status.freeBytes());
              }
            });
    cluster.runFor(ofSeconds(2));
    thresholdBytes = freeBytesByTarget.get("target-a1") - RESERVED_BYTES / 2;
  }

  @Test
  void releasesReserveIfOwnerFailsBeforeItReportsTheLastClose() {
    List<RecordingProducer> producers = openSessions();
    ServerHost owner = cluster.getOwner(stream);

    cluster.getNetworkFaults().cutBothWays(owner::equals, cluster.getServer("target-c1")::equals);
    producers.forEach(RecordingProducer::close);
    cluster.runFor(ofMillis(100));
    owner.kill();
    cluster.runFor(ofSeconds(20));

    assertThat(cluster.getMetadata(stream).isStoredOn("target-c1")).isTrue();
    verifyReserveIsReleased();
  }

  private List<RecordingProducer> openSessions() {
    ProducerOptions options = ProducerOptions.DEFAULT.withSessionTimeout(ofSeconds(1));
    List<RecordingProducer> producers =
        IntStream.range(0, SESSION_COUNT)
            .mapToObj(
                index ->
                    client.openProducer(
                        stream, "gateway-" + index, /* usesCursor= */ false, options))
            .toList();
    cluster.waitUntil(
        "all producers open",
        RESUME_LIMIT,
        () -> producers.stream().allMatch(RecordingProducer::isOpen));
    cluster.runFor(ofSeconds(10));
    assertThat(freeBytesByTarget.values()).allMatch(byteCount -> byteCount < thresholdBytes);
    return producers;
  }

  private void verifyReserveIsReleased() {
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      assertThat(freeBytesByTarget.get(target.getName()))
          .as("freeBytes of %s", target)
          .isGreaterThan(thresholdBytes);
    }
  }
}
