package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.StreamDescription;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.transport.Identity;
import io.orderbus.transport.simulated.CpuCost;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One client floods all brokers with admin commands, while another works as usual. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class AdminFloodTest {
  /** More than two pages, and more than a controller encodes for one request. */
  private static final int STREAM_COUNT = 1100;

  private static final int CALLS_PER_BROKER = 256;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withCacheBytes(64 << 20));
  private final ClientHost client = cluster.startClient("b");
  private final Admin admin = client.getClient().getAdmin();
  private RecordingProducer producer;
  private int commandCount;

  @BeforeAll
  void createStreams() {
    producer = client.openProducer(cluster.createStream("orders"), "gateway");
    var creations =
        IntStream.range(1, STREAM_COUNT)
            .mapToObj(index -> admin.createStreamAsync("stream-" + index))
            .toArray(CompletableFuture[]::new);
    cluster.waitForResult("the creations", ofSeconds(5), CompletableFuture.allOf(creations));
    cluster.runFor(ofSeconds(1));
    cluster.getServers().forEach(host -> host.setCpuCost(CpuCost.MEASURED));
    producer.startLoad(ofMillis(2), 1, 100);
  }

  @Test
  void listsEveryStreamInPages() {
    var traffic = new TrafficCounter(cluster);

    List<StreamDescription> streams =
        cluster.waitForResult("the list", ofSeconds(1), admin.listStreamsAsync());

    assertThat(streams.stream().map(StreamDescription::name))
        .isEqualTo(
            cluster.getMetadata().getStreams().stream()
                .map(StreamMetadata::name)
                .sorted()
                .toList());
    assertThat(traffic.getTraffic(Role.CONTROLLER, Role.BROKER).byteCount()).isLessThan(100_000);
  }

  Stream<Named<Supplier<Command>>> listFloods() {
    return Stream.of(
        Named.of(
            "all metadata, as a client of 0.3.0 reads it", () -> new Command.DescribeCluster(0)),
        Named.of("one stream", () -> Command.DescribeCluster.ofStream("orders")),
        Named.of("a page", () -> Command.DescribeCluster.ofPage(0, 512)),
        Named.of(
            "the status",
            () -> new Command.InspectCluster(0, Command.InspectCluster.Requirement.LEADER)),
        Named.of(
            "settings",
            () ->
                new Command.SetPreferredZone(
                    cluster.getMetadata().getVersion(), 2 + commandCount++ % 1000, "")));
  }

  @ParameterizedTest
  @MethodSource("listFloods")
  void keepsLeaderAndOtherClientsLatency(Supplier<Command> createCommand) {
    long usualNanos = measureAckP99Nanos();
    Optional<ServerHost> leader = cluster.findLeader();
    long endNanos = cluster.getTimeNanos() + ofMillis(1500).toNanos();
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      var identity = new Identity(cluster.getClusterId(), Role.CLIENT, "flooder");
      var flooder = new RawConnection(cluster, client, identity, broker);
      for (int count = 0; count < CALLS_PER_BROKER; count++) {
        callRepeatedly(flooder, createCommand, endNanos);
      }
    }
    var traffic = new TrafficCounter(cluster);

    assertThat(measureAckP99Nanos()).isLessThan(2 * usualNanos);

    assertThat(traffic.getTraffic(Role.BROKER, Role.CLIENT).byteCount()).isLessThan(25_000_000);
    assertThat(traffic.getTraffic(Role.CONTROLLER, Role.BROKER).byteCount()).isLessThan(25_000_000);
    cluster.waitForResult("a read", ofMillis(100), admin.describeStreamAsync("orders"));
    cluster.waitForResult(
        "a command", ofMillis(200), admin.createStreamAsync("new-" + commandCount++));
    assertThat(cluster.findLeader()).isEqualTo(leader);
    cluster.runFor(ofMillis(1100));
  }

  private void callRepeatedly(RawConnection flooder, Supplier<Command> create, long endNanos) {
    if (cluster.getTimeNanos() < endNanos) {
      flooder.callCommand(create.get(), _ -> callRepeatedly(flooder, create, endNanos));
    }
  }

  /** A write without an acknowledgement counts with its age. */
  private long measureAckP99Nanos() {
    int firstIndex = producer.getWrites().size();
    cluster.runFor(ofSeconds(1));
    long[] latencies =
        producer.getWrites().stream()
            .skip(firstIndex)
            .mapToLong(
                write ->
                    (write.isCommitted() ? write.getAckNanos() : cluster.getTimeNanos())
                        - write.getAppendNanos())
            .sorted()
            .toArray();
    return latencies[latencies.length * 99 / 100];
  }
}
