package io.orderbus.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.archive.ObjectKey;
import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.ReaderOptions;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a standby does while it follows its primary, and during the failures of either. */
final class ReplicationTest {
  private static final String NAME = "orders";

  private final SimulatedCluster primary = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = primary.createStream(NAME);
  private final RecordingProducer producer =
      primary
          .startClient("a")
          .openProducer(stream, "gateway")
          .startLoad(Duration.ofMillis(5), 2, 100);

  @Test
  void copiesOffloadedHistoryAndFollowsTail() {
    primary.runFor(Duration.ofSeconds(12));
    Regions regions = startStandby();
    RecordingReader reader = regions.standby.startClient("b").openReader(stream, 0);

    primary.waitUntil(
        "the reader nears the tail",
        Regions.TIMEOUT,
        () -> stream.getKnownEndOffset() - reader.getNextOffset() < 40);

    for (int sample = 0; sample < 100; sample++) {
      primary.runFor(Duration.ofMillis(17));
      assertThat(regions.findLag(NAME).orElseThrow().ageMicros()).isBetween(30_000L, 100_000L);
    }
    assertThat(new Operator(regions.standby, "a").waitUntilHealthy().problems())
        .singleElement()
        .satisfies(problem -> assertThat(problem.description()).contains("at most 100 ms behind"));
    verifyEnd(regions, reader);
  }

  @Test
  void followsOwnerWhoseAddressHasLedToAnotherBroker() {
    Regions regions = startStandby();
    RecordingReader reader = regions.standby.startClient("b").openReader(stream, 0);
    primary.runFor(Duration.ofSeconds(1));
    ServerHost owner = primary.getOwner(stream);
    owner.kill();
    primary.runFor(Duration.ofSeconds(1));
    Cancellable redirect =
        primary
            .getNetwork()
            .redirectAddress(owner.getAddress(), primary.getOwner(stream).getAddress());
    primary.runFor(Duration.ofSeconds(2));
    redirect.cancel();
    owner.start();
    primary.runFor(Duration.ofSeconds(2));

    waitForResult(
        primary.startClient("a").getClient().getAdmin().moveStreamAsync(NAME, owner.getName()));
    primary.runFor(Duration.ofSeconds(2));

    verifyEnd(regions, reader);
  }

  @Test
  void answersSeeksAndEndOffsetLikePrimary() {
    Regions regions = startStandby();
    primary.runFor(Duration.ofSeconds(2));
    Instant time = Instant.EPOCH.plusNanos(primary.getTimeNanos() - 1_000_000_000);
    verifyEnd(regions, regions.standby.startClient("b").openReader(stream, 0));

    List<List<Long>> offsets = new ArrayList<>();
    for (SimulatedCluster cluster : List.of(primary, regions.standby)) {
      OrderbusClient client = cluster.startClient("c").getClient();
      offsets.add(
          List.of(
              waitForResult(client.getEndOffsetAsync(NAME)),
              waitForResult(client.openReaderAsync(NAME, ReaderOptions.fromEnd())).getNextOffset(),
              waitForResult(client.openReaderAsync(NAME, ReaderOptions.fromTime(time)))
                  .getNextOffset()));
    }

    assertThat(offsets.getLast()).isEqualTo(offsets.getFirst());
    assertThat(offsets.getLast().getLast()).isStrictlyBetween(0L, stream.getKnownEndOffset());
  }

  @Test
  void refusesWritesOutcomeQueriesAndChangesOfStreams() {
    Regions regions = startStandby();
    OrderbusClient client = regions.standby.startClient("b").getClient();
    Admin admin = client.getAdmin();

    for (CompletableFuture<?> request :
        List.of(
            client.openProducerAsync(NAME, "gateway"),
            client.getAppendOutcomeAsync(producer.getWrites().getFirst().getWriteId()),
            admin.createStreamAsync("other"),
            admin.deleteStreamAsync(NAME),
            admin.setRetentionAsync(NAME, Duration.ofDays(1)),
            admin.resetTimestampsAsync(NAME))) {
      assertThatThrownBy(() -> waitForResult(request))
          .cause()
          .hasMessageContaining("read-only standby")
          .isInstanceOfSatisfying(
              OrderbusException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(Code.PRECONDITION_FAILED));
    }
  }

  @Test
  void reportsOutageOfLinkAndCatchesUp() {
    Regions regions = startStandby();
    RecordingReader reader = regions.standby.startClient("b").openReader(stream, 0);
    Operator operator = new Operator(regions.standby, "a");
    primary.runFor(Duration.ofSeconds(1));

    Cancellable cut = regions.cutLink();
    primary.runFor(Duration.ofSeconds(40));

    assertThat(regions.findLag(NAME).orElseThrow().ageMicros()).isBetween(40_000_000L, 40_200_000L);
    assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
        .extracting(ClusterStatus.Problem::kind)
        .containsOnly("standby_lagging", "standby");
    assertThat(new Operator(primary, "a").execute(Admin::getClusterStatusAsync).problems())
        .isEmpty();
    cut.cancel();
    operator.waitUntilHealthy();
    verifyEnd(regions, reader);
  }

  @Test
  void idleStreamLagsOnlyWhileLinkIsDown() {
    Regions regions = startStandby();
    producer.stopLoad();
    primary.runFor(Duration.ofSeconds(30));
    assertThat(regions.findLag(NAME).orElseThrow().ageMicros()).isLessThan(200_000);

    regions.standby.getOwner(stream).kill();
    for (int sample = 0; sample < 200; sample++) {
      primary.runFor(Duration.ofMillis(10));
      regions.findLag(NAME).ifPresent(lag -> assertThat(lag.ageMicros()).isLessThan(1_000_000));
    }

    regions.cutLink();
    primary.runFor(Duration.ofSeconds(10));
    assertThat(regions.findLag(NAME).orElseThrow().ageMicros()).isBetween(10_000_000L, 10_300_000L);
  }

  @Test
  void slowLinkShowsAsLagAndDelaysNoAcknowledgement() {
    Regions regions = startStandby();
    primary.runFor(Duration.ofSeconds(1));
    long startNanos = primary.getTimeNanos();

    Cancellable limit =
        primary
            .getNetwork()
            .limitBandwidth(
                (source, destination) ->
                    !source.startsWith("standby-") && destination.startsWith("standby-"),
                30_000);
    primary.runFor(Duration.ofSeconds(30));

    assertThat(regions.findLag(NAME).orElseThrow().ageMicros()).isGreaterThan(5_000_000);
    new Operator(regions.standby, "a").waitForProblem("standby_lagging");
    limit.cancel();
    verifyEnd(regions, regions.standby.startClient("b").openReader(stream, 0));
    assertThat(producer.getWrites())
        .filteredOn(write -> write.getAppendNanos() > startNanos)
        .allSatisfy(
            write ->
                assertThat(write.getAckNanos() - write.getAppendNanos()).isBetween(0L, 5_000_000L));
  }

  @Test
  void jitterOfLinkDoesNotSlowFailoverOfPrimary() {
    Regions regions = startStandby();
    for (int count = 0; count < 10; count++) {
      Cancellable cut = regions.cutLink();
      primary.runFor(Duration.ofMillis(250));
      cut.cancel();
      primary.runFor(Duration.ofMillis(250));
    }

    for (ServerHost broker : primary.getServers(Role.BROKER)) {
      assertThat(broker.getTimeoutFactor()).isEqualTo(1);
    }
    for (ServerHost broker : regions.standby.getServers(Role.BROKER)) {
      assertThat(broker.getTimeoutFactor()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, a", "true, b", "true, c", "false, a", "false, b", "false, c"})
  void followsWithoutOneZone(boolean inPrimary, String zone) {
    Regions regions = startStandby();
    SimulatedCluster failing = inPrimary ? primary : regions.standby;
    RecordingReader reader = regions.standby.startClient("b").openReader(stream, 0);
    primary.runFor(Duration.ofSeconds(1));

    failing.getServers().stream()
        .filter(host -> host.getZone().equals(zone))
        .forEach(Host::powerOff);
    primary.runFor(Duration.ofSeconds(3));

    assertThat(stream.getKnownEndOffset() - reader.getNextOffset()).isLessThan(100);
    verifyEnd(regions, reader);
  }

  @Test
  void repeatsCreationsDeletionsAndSettings() {
    Operator operator = new Operator(primary, "a");
    operator.execute(admin -> admin.createStreamAsync("gone"));
    operator.execute(admin -> admin.deleteStreamAsync("gone"));
    operator.execute(admin -> admin.createStreamAsync("quotes"));
    Regions regions = startStandby();
    regions.waitForMirror("quotes");

    Cancellable cut = regions.cutLink();
    operator.execute(admin -> admin.deleteStreamAsync("quotes"));
    operator.execute(admin -> admin.createStreamAsync("quotes"));
    operator.execute(admin -> admin.setRetentionAsync("quotes", Duration.ofDays(3)));
    operator.execute(admin -> admin.setPreferredZoneAsync(NAME, "c"));
    cut.cancel();

    primary.waitUntil(
        "the same settings",
        Regions.TIMEOUT,
        () -> listSettings(regions.standby).equals(listSettings(primary)));
    assertThat(listSettings(regions.standby))
        .containsExactly("1 orders 0 c", "4 quotes 259200000 ");
    new Operator(regions.standby, "a").waitUntilHealthy();
  }

  @Test
  void deletesObjectsOfDeletedStream() {
    Regions regions = startStandby();
    verifyEnd(regions, regions.standby.startClient("b").openReader(stream, 0));
    regions.standby.expectEnd(stream);
    primary.expectEnd(stream);

    new Operator(primary, "a").execute(admin -> admin.deleteStreamAsync(NAME));
    primary.runFor(Duration.ofSeconds(5));

    assertThat(regions.standby.getMetadata().findDeletedStream(1)).isPresent();
    assertThat(regions.standby.getObjectStore().getObjects().keySet())
        .allMatch(key -> ObjectKey.parse(key).isEmpty());
  }

  @Test
  void followsNoOtherClusterThanItsFirstPrimary() {
    Regions regions = startStandby();
    SimulatedCluster other = primary.startStandby("other-");
    Operator operator = new Operator(regions.standby, "a");

    restartBrokers(regions.standby, other.getServers(Role.BROKER));
    assertThat(waitForDescription(operator, "but the streams are from incarnation="))
        .isEqualTo("standby_lagging");
    restartBrokers(regions.standby, regions.standby.getServers(Role.BROKER));
    assertThat(waitForDescription(operator, "the standby cluster itself"))
        .isEqualTo("standby_lagging");
    restartBrokers(regions.standby, List.of());
    assertThat(waitForDescription(operator, "has no key")).isEqualTo("standby_stopped");
    operator.verifyRefused(
        admin -> admin.createStreamAsync("other"), Code.PRECONDITION_FAILED, "read-only standby");

    restartBrokers(regions.standby, primary.getServers(Role.BROKER));
    verifyEnd(regions, regions.standby.startClient("b").openReader(stream, 0));
  }

  @Test
  void clusterWithOwnStreamsFollowsNothing() {
    Regions regions = startStandby();
    Operator operator = new Operator(primary, "a");

    restartBrokers(primary, regions.standby.getServers(Role.BROKER));

    assertThat(waitForDescription(operator, "has streams of its own")).isEqualTo("standby_stopped");
    operator.execute(admin -> admin.createStreamAsync("quotes"));
    verifyEnd(regions, regions.standby.startClient("b").openReader(stream, 0));
  }

  @Test
  void standbyOfEmptyPrimaryRefusesCreation() {
    SimulatedCluster standby =
        new SimulatedCluster(2, ClusterConfig.DEFAULT).startStandby("standby-");

    new Operator(standby, "a")
        .verifyRefused(
            admin -> admin.createStreamAsync(NAME), Code.PRECONDITION_FAILED, "read-only standby");
  }

  private Regions startStandby() {
    Regions regions = new Regions(primary);
    regions.waitForMirror(NAME);
    return regions;
  }

  private void verifyEnd(Regions regions, RecordingReader standbyReader) {
    primary.verifyHistories();
    primary.waitUntil(standbyReader + " reaches the end", Regions.TIMEOUT, standbyReader::isAtEnd);
    regions.verifyMirror(NAME, stream.getKnownEndOffset());
  }

  private <T> T waitForResult(CompletableFuture<T> request) {
    return primary.waitForResult("a request", Regions.TIMEOUT, request);
  }

  /** Returns the kind of the problem whose description has {@code text}, once there is one. */
  private static String waitForDescription(Operator operator, String text) {
    Predicate<ClusterStatus.Problem> hasText = problem -> problem.description().contains(text);
    return operator
        .waitForStatus(text, status -> status.problems().stream().anyMatch(hasText))
        .problems()
        .stream()
        .filter(hasText)
        .findFirst()
        .orElseThrow()
        .kind();
  }

  private static void restartBrokers(SimulatedCluster cluster, List<ServerHost> primaryBrokers) {
    cluster.setPrimaryAddresses(primaryBrokers.stream().map(ServerHost::getAddress).toList());
    cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    cluster.getServers(Role.BROKER).forEach(ServerHost::start);
  }

  private static List<String> listSettings(SimulatedCluster cluster) {
    return cluster.getMetadata().getStreams().stream()
        .map(
            stream ->
                "%d %s %d %s"
                    .formatted(
                        stream.streamId(),
                        stream.name(),
                        stream.getRetention().maxAgeMillis(),
                        stream.getPreferredZone()))
        .toList();
  }
}
