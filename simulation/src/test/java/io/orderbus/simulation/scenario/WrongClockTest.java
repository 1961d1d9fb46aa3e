package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerNode;
import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine's wall clock is wrong. The simulator's time is the true one. */
final class WrongClockTest {
  /** Above a round trip to a controller, which bounds the error of the cluster time. */
  private static final long TOLERANCE_MICROS = 5_000;

  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "a");

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void reportsAShortJumpOfTheOwnersClockAndIgnoresIt(int days) {
    ServerHost owner = venue.getOwner();

    shiftClock(owner, days);
    venue.runFor(ofMillis(200));
    shiftClock(owner, -days);

    verifyTimestampsAndSeek();
    assertThat(operator.waitForProblem("clock_skew").subjects()).containsExactly(owner.getName());
    operator.waitUntilHealthy();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @CsvSource({"BROKER,365", "BROKER,-365", "CONTROLLER,365", "CONTROLLER,-365", "STORAGE,365"})
  void namesOnlyTheNodeWhoseClockStaysWrong(Role role, int days) {
    ServerHost host =
        switch (role) {
          case BROKER -> venue.getOwner();
          case CONTROLLER -> cluster.findLeader().orElseThrow();
          default -> venue.getTarget("a");
        };

    shiftClock(host, days);
    venue.runFor(ofSeconds(30));

    verifyTimestampsAndSeek();
    assertThat(operator.waitForProblem("clock_skew").subjects()).containsExactly(host.getName());
    assertThat(operator.execute(Admin::getClusterStatusAsync).verdict())
        .isEqualTo(ClusterStatus.Verdict.DEGRADED);
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void ignoresAZoneWhoseClockIsWrongSinceTheClusterStarted(int days) {
    String zone = venue.getOwner().getZone();
    cluster.getServers().forEach(Host::kill);

    for (ServerHost host : cluster.getServers()) {
      if (host.getZone().equals(zone)) {
        host.start();
        shiftClock(host, days);
      } else if (host.getRole() != Role.BROKER) {
        host.start();
      }
    }
    venue.verifyWritesResume();

    verifyTimestampsAndSeek();
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void ignoresAClockThatTheOwnerSharesWithOneOfTwoRunningControllers(int days) {
    ServerHost owner = venue.getOwner();
    cluster.getServer("controller-" + venue.getFollowerZones().getFirst()).kill();
    shiftClock(cluster.getServer("controller-" + owner.getZone()), days);
    shiftClock(owner, days);
    venue.runFor(ofSeconds(5));
    verifyTimestampsAndSeek();

    cluster.getServers(Role.BROKER).forEach(Host::kill);
    owner.start();
    shiftClock(owner, days);
    venue.verifyWritesResume();

    verifyTimestampsAndSeek();
  }

  @Test
  void keepsTheTimeWithoutControllers() {
    cluster.getServers(Role.CONTROLLER).forEach(Host::kill);
    shiftClock(venue.getOwner(), 365);
    venue.runFor(ofSeconds(5));

    verifyTimestampsAndSeek();
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void measuresTheOffloadLagOnAnOwnerWithAWrongClock(int days) {
    venue.setObjectStoreDown(true);
    venue.runFor(ofSeconds(10));
    shiftClock(venue.getOwner(), days);
    venue.runFor(ofSeconds(10));

    List<StreamStatistics> streams = new ArrayList<>();
    ((BrokerNode) venue.getOwner().getNode()).collectStreamStatistics(streams::addAll, () -> {});

    assertThat(streams.getFirst().offloadLag().ageMicros()).isBetween(20_000_000L, 22_000_000L);
  }

  @Test
  void doesNotTakeAPauseForSkew() {
    for (ServerHost host : List.of(venue.getOwner(), cluster.findLeader().orElseThrow())) {
      host.setPaused(true);
      venue.runFor(ofSeconds(3));
      host.setPaused(false);
      venue.runFor(ofSeconds(2));
    }

    verifyTimestampsAndSeek();
    assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
        .noneMatch(problem -> problem.kind().equals("clock_skew"));
  }

  private static void shiftClock(Host host, int days) {
    host.getEventLoop().shiftWallClock(TimeUnit.DAYS.toMicros(days));
  }

  /** Requires that a seek to now finds the next second's records, with their true timestamps. */
  private void verifyTimestampsAndSeek() {
    Duration margin = ofMillis(50);
    venue.runFor(ofMillis(500));
    long minOffset = venue.stream.getKnownEndOffset();
    venue.runFor(margin);
    long startNanos = venue.getTimeNanos();
    venue.runFor(margin);
    long maxOffset = venue.stream.getKnownEndOffset();
    venue.runFor(ofSeconds(1));

    ReaderOptions options = ReaderOptions.fromTime(Instant.EPOCH.plusNanos(startNanos));
    StreamReader reader =
        cluster.waitForResult(
            "the seek",
            ofSeconds(5),
            venue.getClient("a").getClient().openReaderAsync("orders", options));
    assertThat(reader.getNextOffset()).isBetween(minOffset, maxOffset);

    long endOffset = venue.stream.getKnownEndOffset();
    List<Long> timestamps = new ArrayList<>();
    cluster.waitUntil(
        "the records",
        ofSeconds(5),
        () -> {
          reader.pollRecords((_, timestampMicros, _) -> timestamps.add(timestampMicros), 100);
          return reader.getNextOffset() >= endOffset;
        });
    reader.close();
    assertThat(timestamps.getFirst()).isBetween(startNanos / 1000, startNanos / 1000 + 110_000);
    assertThat(timestamps.getLast())
        .isBetween(startNanos / 1000 + 900_000, venue.getTimeNanos() / 1000 + TOLERANCE_MICROS);
  }
}
