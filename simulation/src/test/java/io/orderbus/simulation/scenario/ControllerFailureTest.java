package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.scenario.LoadedCluster.RECORD_BYTES;
import static io.orderbus.simulation.scenario.LoadedCluster.STALL_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.restartHost;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.ControllerNode;
import io.orderbus.controller.consensus.MicroRaftConsensus;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ControllerFailureTest {
  enum Damage {
    EMPTY,
    OLD,
    CORRUPT
  }

  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final List<ServerHost> controllers = cluster.getServers(CONTROLLER);

  @Test
  void keepsCommittingWhileAllControllersAreDown() {
    controllers.forEach(Host::kill);
    venue.verifyLatencyIsOnTarget(ofSeconds(15));
    // The roll that this starts cannot complete.
    venue.getTarget("c").kill();
    venue.verifyLatencyIsOnTarget(ofSeconds(5));
    ClientHost newClient = cluster.startClient("b");
    RecordingProducer newProducer =
        venue.openProducer(newClient, "late").startLoad(ofMillis(100), 1, RECORD_BYTES);
    venue.verifyWritesResume(List.of(newProducer), venue.getTimeNanos());
    assertThat(venue.getEnsembleIds()).hasSize(3);

    controllers.forEach(Host::start);
    venue.verifyLatencyIsOnTarget(ofSeconds(3));

    assertThat(venue.getEnsembleIds()).hasSize(2);
    assertThat(venue.getMetadata().epoch()).isEqualTo(1);
    venue.waitForOffload();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCommittingWhenMemberOfProposedPairFails(boolean controllersAnswer) {
    if (controllersAnswer) {
      controllers.forEach(controller -> controller.getDisk().setHung(true));
    } else {
      controllers.forEach(Host::kill);
    }
    SimulatedDisk slowDisk = venue.getTarget("c").getDisk();
    slowDisk.setHung(true);
    venue.runFor(ofSeconds(1));
    slowDisk.setHung(false);
    venue.runFor(ofSeconds(1));

    venue.getTarget("b").kill();
    venue.runFor(ofSeconds(1));

    venue.verifyWritesResume();
  }

  @ParameterizedTest
  @EnumSource
  void restoresControllerThatReturnsWithBadDisk(Damage damage) {
    ServerHost damaged = cluster.findLeader().orElseThrow();
    SimulatedDisk disk = damaged.getDisk();
    SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
    restartHost(venue.getOwner());
    venue.verifyWritesResume();
    venue.waitForOffload();

    damaged.kill();
    switch (damage) {
      case EMPTY -> disk.erase();
      case OLD -> disk.restore(snapshot);
      case CORRUPT -> disk.flipBit(ServerHost.DATA_DIRECTORY.resolve("raft.log"), 200, 0);
    }
    damaged.start();
    venue.verifyLatencyIsOnTarget(ofSeconds(2));

    // The next failover needs the restored controller for its quorum.
    cluster
        .findLeader()
        .filter(leader -> !leader.equals(damaged))
        .or(() -> controllers.stream().filter(other -> !other.equals(damaged)).findFirst())
        .orElseThrow()
        .kill();
    venue.getOwner().kill();
    venue.verifyWritesResume();
    ClusterMetadata restored = ((ControllerNode) damaged.getNode()).getMetadata();
    assertThat(restored.findStream("orders").orElseThrow().epoch()).isEqualTo(3);
    cluster.verifyHistories();
  }

  /** The changes exceed Raft's limit on pending entries, and cause several snapshots. */
  @Test
  void failsOverWhileDiskOfLeaderHangs() {
    cluster.findLeader().orElseThrow().getDisk().setHung(true);
    Operator operator = new Operator(cluster, "a");
    cluster.createStream("idle");
    for (int count = 0; count < 5 * MicroRaftConsensus.SNAPSHOT_INTERVAL; count++) {
      String zone = count % 2 == 0 ? "a" : "b";
      operator.execute(admin -> admin.setPreferredZoneAsync("idle", zone));
    }
    operator.waitForProblem("disk_stalled");

    venue.getOwner().kill();

    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  @Test
  void gracefulStopWaitsUntilPreviousControllerHasRejoined() {
    ServerHost first = controllers.get(0);
    ServerHost second = controllers.get(1);
    stopGracefully(first);

    second.drain();
    venue.runFor(ofSeconds(2));
    assertThat(second.isRunning()).isTrue();
    first.start();
    cluster.waitUntil("the second stop", ofSeconds(1), () -> !second.isRunning());

    venue.getOwner().kill();
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,1000", "1,0", "1,1000", "0,2000", "1,2000"})
  void failsOverWhenZoneIsLostDuringGracefulRestart(int zoneIndex, int lossDelayMillis) {
    String lostZone = venue.getOwner().getZone();
    ServerHost restarted =
        cluster.getServer("controller-" + venue.getFollowerZones().get(zoneIndex));
    stopGracefully(restarted);
    venue.runFor(ofMillis(lossDelayMillis));
    venue.network.isolateZone(lostZone);
    long lossNanos = venue.getTimeNanos();
    venue.runFor(ofMillis(2000 - lossDelayMillis));

    restarted.start();

    venue.verifyWritesResume(
        venue.getProducers(host -> !host.getZone().equals(lostZone)), lossNanos);
    assertThat(venue.getOwner().getZone()).isNotEqualTo(lostZone);
    venue.network.healAll();
    cluster.verifyHistories();
  }

  @Test
  void gracefulStopOfAllControllersDoesNotWait() {
    for (ServerHost controller : controllers) {
      controller.drain();
      venue.runFor(ofMillis(40));
    }
    cluster.waitUntil(
        "all stop", ofMillis(200), () -> controllers.stream().noneMatch(Host::isRunning));
  }

  /** The next node stops as soon as the previous one has started, or some time later. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void rollingRestartWaitsForNoTimeoutAndRejectsNothing(int pauseMillis) {
    IntStream.range(1, 4).forEach(index -> venue.addStream("shard-" + index));
    venue.setWriteInterval(ofMillis(40));
    venue.runFor(ofSeconds(1));
    long startNanos = venue.getTimeNanos();

    for (Role role : List.of(CONTROLLER, STORAGE, BROKER)) {
      for (ServerHost server : cluster.getServers(role)) {
        stopGracefully(server);
        venue.runFor(ofMillis(500));
        server.start();
        venue.runFor(ofMillis(pauseMillis));
      }
    }

    assertThat(cluster.getStreams()).allMatch(stream -> cluster.getMetadata(stream).epoch() > 1);
    venue.verifyAckLatency(venue.getProducers(), startNanos, STALL_LIMIT);
    cluster.verifyHistories();
  }

  private void stopGracefully(ServerHost server) {
    server.drain();
    cluster.waitUntil(server + " drains", ofSeconds(3), () -> !server.isRunning());
  }
}
