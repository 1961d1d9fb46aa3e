package io.orderbus.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.OrderbusClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Switchovers under the load of a client that lists both regions. */
final class SwitchoverTest {
  private static final String NAME = "orders";

  private final SimulatedCluster east = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = east.createStream(NAME);
  private final Regions regions = new Regions(east);
  private final SimulatedCluster west = regions.standby;
  private final ClientHost client = regions.startClientOfBoth("a");
  private final RecordingProducer producer =
      client.openProducer(stream, "gateway").startLoad(Duration.ofMillis(10), 1, 100);
  private final RecordingReader reader = client.openReader(stream, 0);

  @BeforeEach
  void startLoad() {
    east.addClientRegion(west);
    regions.waitForMirror(NAME);
    east.runFor(Duration.ofSeconds(1));
  }

  @Test
  void commitsEveryWriteOfOneEpochInBothDirections() {
    for (SimulatedCluster next : List.of(west, east, west, east)) {
      regions.switchOver(next);
      east.runFor(Duration.ofSeconds(2));
    }

    east.verifyHistories();
    assertThat(producer.getWrites()).allMatch(write -> write.getAckNanos() != Write.NONE);
    assertThat(
            producer.getWrites().stream()
                .map(write -> write.getWriteId().producerEpoch())
                .distinct())
        .hasSize(1);
    assertThat(reader.getNextOffset()).isEqualTo(producer.getWrites().size());
    regions.verifyMirror(NAME, stream.getKnownEndOffset());
    assertThat(east.getMetadata(stream).getGeneration()).isZero();
  }

  @Test
  void leavesTheQuotaOfThePreviousPrimaryBehind() {
    ClientHost limited = regions.startClientOfBoth("a").restartWithName("limited");
    east.waitForResult(
        "the quota",
        Duration.ofSeconds(5),
        client
            .getClient()
            .getClientAdmin()
            .setQuotaAsync("limited", OptionalLong.of(1000), OptionalLong.empty()));
    RecordingProducer flood =
        limited.openProducer(stream, "flood").startLoad(Duration.ofMillis(10), 1, 100);
    east.runFor(Duration.ofSeconds(1));
    assertThat(flood.getWrites()).anyMatch(Write::isRejected);

    regions.switchOver(west);
    east.runFor(Duration.ofSeconds(2));
    int writeCount = flood.getWrites().size();
    east.runFor(Duration.ofSeconds(1));

    assertThat(flood.getWrites().stream().skip(writeCount))
        .isNotEmpty()
        .noneMatch(Write::isRejected);
  }

  @Test
  void stalls48StreamsForAtMost5Seconds() {
    List<RecordingProducer> producers = new ArrayList<>(List.of(producer));
    for (int index = 1; index < 48; index++) {
      StreamHistory shard = east.createStream("shard-" + index);
      producers.add(client.openProducer(shard, "gateway").startLoad(Duration.ofMillis(50), 1, 100));
    }
    regions.waitForMirror("shard-47");
    east.runFor(Duration.ofSeconds(1));

    regions.switchOver(west);
    east.runFor(Duration.ofSeconds(2));

    east.verifyHistories();
    assertThat(producers)
        .flatMap(RecordingProducer::getWrites)
        .allMatch(write -> write.getAckNanos() != Write.NONE)
        .allMatch(write -> write.getAckNanos() - write.getAppendNanos() < 5_000_000_000L);
  }

  @Test
  void dormantProducerContinuesInItsEpoch() {
    producer.stopLoad();
    east.runFor(Duration.ofSeconds(10));
    regions.switchOver(west);
    east.runFor(Duration.ofSeconds(90));

    Write write = producer.append(1, 100);

    east.verifyHistories();
    assertThat(write.getAckNanos()).isNotEqualTo(Write.NONE);
    assertThat(write.getWriteId().producerEpoch())
        .isEqualTo(producer.getWrites().getFirst().getWriteId().producerEpoch());
  }

  @Test
  void cancelsIfStandbyCannotStoreTheLastRecords() {
    CompletableFuture<Void> switchover = regions.startSwitchover(west);
    regions.waitForRole(east, ClusterRole.HANDING_OVER);
    long startNanos = east.getTimeNanos();
    west.getServers(Role.STORAGE).forEach(Host::kill);

    east.waitUntil("an ack", Regions.TIMEOUT, () -> producer.hasAckSince(startNanos));

    assertThat(Duration.ofNanos(east.getTimeNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
    assertThatThrownBy(() -> east.waitForResult("an answer", Regions.TIMEOUT, switchover))
        .hasMessageContaining("cancelled")
        .hasMessageContaining("stream orders");
    west.getServers(Role.STORAGE).forEach(Host::start);
    new Operator(west, "a").waitUntilHealthy();
    regions.switchOver(west);
    east.verifyHistories();
  }

  @Test
  void takesNoAppendUntilLinkReturnsAndThenCompletes() {
    var _ = regions.startSwitchover(west);
    regions.waitForRole(east, ClusterRole.HANDING_OVER);
    Cancellable cut = regions.cutLink();
    east.runFor(Duration.ofMillis(500));
    long cutNanos = east.getTimeNanos();
    east.runFor(Duration.ofSeconds(10));
    assertThat(producer.hasAckSince(cutNanos)).isFalse();

    cut.cancel();

    east.waitUntil("an ack", Regions.TIMEOUT, () -> producer.hasAckSince(cutNanos));
    assertThat(west.getMetadata().getTerm().role()).isEqualTo(ClusterRole.PRIMARY);
    east.verifyHistories();
  }

  @Test
  void waitsUntilAnOwnerThatMissedTheChangeIsFenced() {
    ServerHost owner = east.getOwner(stream);
    ClientHost local = east.startClient(owner.getZone(), List.of(east));
    local.restartWithBootstrap(owner);
    RecordingProducer stale =
        local.openProducer(stream, "stale").startLoad(Duration.ofMillis(1), 1, 100);
    east.runFor(Duration.ofSeconds(1));
    var _ = regions.startSwitchover(west);
    Cancellable cut =
        east.getNetworkFaults().cutOneWay(host -> host.getRole() == Role.CONTROLLER, owner::equals);

    regions.waitForRole(west, ClusterRole.PRIMARY);
    cut.cancel();
    stale.close();

    east.verifyHistories();
  }

  @Test
  void isRefusedOnPrimaryAndWhileStandbyLags() {
    assertThatThrownBy(() -> regions.switchOver(east)).hasMessageContaining("not a standby");
    regions.cutLink();
    east.runFor(Duration.ofSeconds(7));
    assertThatThrownBy(() -> regions.switchOver(west)).hasMessageContaining("standby_lagging");

    assertThat(east.getMetadata().getTerm().role()).isEqualTo(ClusterRole.PRIMARY);
  }

  @Test
  void newClientUsesPrimaryAlthoughStandbyAnswersFirst() {
    OrderbusClient near = west.startClient("a", List.of(west, east)).getClient();
    long knownEndOffset = stream.getKnownEndOffset();

    CompletableFuture<Long> end = near.getEndOffsetAsync(NAME);
    CompletableFuture<?> open = near.openProducerAsync(NAME, "other");

    assertThat(east.waitForResult("the end", Regions.TIMEOUT, end))
        .isGreaterThanOrEqualTo(knownEndOffset);
    assertThat(east.waitForResult("the open", Regions.TIMEOUT, open)).isNotNull();
  }

  @Test
  void newClientThatReachesOnlyTheStandbyGetsNoStaleAnswer() {
    regions.cutLink();
    OrderbusClient near = west.startClient("a", List.of(west, east)).getClient();

    CompletableFuture<Long> end = near.getEndOffsetAsync(NAME);

    assertThatThrownBy(() -> east.waitForResult("the end", Regions.TIMEOUT, end))
        .hasMessageContaining("not the primary of the latest term");
  }

  @Test
  void newClientWithAnotherNameForThePrimaryGetsNoStaleAnswer() {
    regions.cutLink();
    var forwardedPort = new Address(east.getServers(Role.BROKER).getFirst().getAddress().host(), 1);
    List<Address> bootstrap = new ArrayList<>(List.of(forwardedPort));
    west.getServers(Role.BROKER).forEach(broker -> bootstrap.add(broker.getAddress()));
    ClientHost near = west.startClient("a");
    near.restartWithBootstrap(bootstrap);

    CompletableFuture<Long> end = near.getClient().getEndOffsetAsync(NAME);

    assertThatThrownBy(() -> east.waitForResult("the end", Regions.TIMEOUT, end))
        .hasMessageContaining(forwardedPort + ", which has not answered, may be the primary's");
  }

  @Test
  void newClientOfTheStandbyNeedsNoAnswerFromAStoppedBroker() {
    long knownEndOffset = stream.getKnownEndOffset();
    west.getServers(Role.BROKER).getFirst().kill();
    east.runFor(Duration.ofSeconds(3));
    OrderbusClient near = west.startClient("a", List.of(west)).getClient();

    assertThat(east.waitForResult("the end", Regions.TIMEOUT, near.getEndOffsetAsync(NAME)))
        .isGreaterThanOrEqualTo(knownEndOffset);
  }

  @Test
  void oldPrimaryFollowsNewStreamsAndAssignsNoIdTwice() {
    var admin = client.getClient().getAdmin();
    east.waitForResult("a creation", Regions.TIMEOUT, admin.createStreamAsync("brief"));
    east.waitForResult("a deletion", Regions.TIMEOUT, admin.deleteStreamAsync("brief"));
    regions.switchOver(west);

    west.createStream("quotes");

    east.waitUntil(
        "the mirror", Regions.TIMEOUT, () -> east.getMetadata().findStream("quotes").isPresent());
    assertThat(east.getMetadata().findStream("quotes").orElseThrow().streamId()).isEqualTo(3);
  }
}
