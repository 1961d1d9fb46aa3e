package io.orderbus.controller;

import static io.orderbus.controller.TestCluster.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.consensus.LogStore;
import io.orderbus.controller.consensus.MicroRaftConsensus;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.StreamCreated;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Committed metadata survives the faults of controllers and their disks. */
class ReplicationTest {
  enum DiskState {
    OWN,
    EMPTY,
    OLD,
    CORRUPT
  }

  private static final Path LOG_FILE = TestCluster.DATA_DIRECTORY.resolve(LogStore.FILE_NAME);
  private static final long SLOW_SYNC_NANOS = Duration.ofMillis(300).toNanos();

  private final TestCluster cluster = new TestCluster(1);
  private final String leaderId = cluster.waitForLeader();
  private final String followerId = cluster.getFollowerIds().get(0);
  private final String otherFollowerId = cluster.getFollowerIds().get(1);
  private final FakeNode broker = cluster.startNode("broker-a1");
  private final SimulatedDisk.Snapshot oldDisk = cluster.getDisk(followerId).takeSnapshot();

  @Test
  void createsStreamOncePerNonce() {
    cluster.createStream(broker, "orders");
    assertThat(cluster.executeCommand(broker, new CreateStream("orders", 1)))
        .isEqualTo(new StreamCreated(1));
    assertThat(cluster.executeCommand(broker, new CreateStream("orders", 2)))
        .isEqualTo(new Failure(ErrorCode.STREAM_EXISTS, "stream \"orders\" already exists"));
  }

  @Test
  void forwardsCommandsToLeader() {
    cluster.cutLink("broker-a1", leaderId);
    cluster.createStream(broker, "orders");
    assertThat(cluster.executeCommand(broker, new DescribeCluster(0)))
        .isInstanceOfSatisfying(
            ClusterDescribed.class,
            described -> {
              assertThat(described.leaderControllerId()).isEqualTo(leaderId);
              assertThat(described.update().streams()).hasSize(1);
            });
  }

  @Test
  void isolatedLeaderAnswersNoRead() {
    cluster.createStream(broker, "orders");
    for (String peerId : List.of(followerId, otherFollowerId)) {
      cluster.cutLink("broker-a1", peerId);
    }
    cluster.runMillis(1000);
    cluster.cutLink(leaderId, followerId);
    cluster.cutLink(leaderId, otherFollowerId);
    assertThat(cluster.executeCommand(broker, new DescribeCluster(0)))
        .isEqualTo(
            Failure.createUnavailable(
                "controller %s reaches no leader with a quorum".formatted(leaderId)));
  }

  @Test
  void keepsCommitsAfterLeaderLoss() {
    cluster.createStream(broker, "before");
    cluster.powerOff(leaderId);
    cluster.createStream(broker, "after");
    assertStreamsEverywhere("before", "after");
  }

  /** Without the vote gate, the two followers elect a leader that lacks the stream. */
  @ParameterizedTest
  @CsvSource({"EMPTY,false", "EMPTY,true", "OLD,false", "OLD,true", "CORRUPT,false"})
  void waitsForOnlyCopyOfCommit(DiskState diskState, boolean restartLaggingFollower) {
    cluster.isolateNode(otherFollowerId);
    cluster.createStream(broker, "committed");
    cluster.killProcess(leaderId);
    restartFollower(diskState);
    if (restartLaggingFollower) {
      cluster.killProcess(otherFollowerId);
      cluster.startController(otherFollowerId);
    }
    cluster.network.healAllRoutes();
    boolean createdWithoutLeader = cluster.tryCreateStream(broker, "later");
    cluster.startController(leaderId);
    cluster.createStream(broker, "later");
    assertStreamsEverywhere("committed", "later");
    assertThat(createdWithoutLeader).isFalse();
  }

  /** The gate lets only the old leader be a candidate, and the others reject its low term. */
  @Test
  void electsControllerWithLongestLogAndLowestTerm() {
    cluster.createStream(broker, "committed");
    cluster.cutLink("broker-a1", followerId);
    cluster.cutLink("broker-a1", otherFollowerId);
    cluster.runMillis(1000);
    cluster.cutLink(leaderId, followerId);
    cluster.cutLink(leaderId, otherFollowerId);
    broker.client.call(
        new CreateStreamInOrder(broker.metadata.getVersion(), new CreateStream("uncommitted", 1)),
        _ -> {});
    cluster.runMillis(10);
    // The followers' elections time out, and each increments their term.
    cluster.network.setDelayFunction((_, _) -> Duration.ofMillis(150).toNanos());
    cluster.runMillis(750);
    cluster.network.setDelayFunction((_, _) -> Duration.ofMillis(1).toNanos());
    cluster.killProcess(otherFollowerId);
    restartFollower(DiskState.OWN);
    cluster.startController(otherFollowerId);

    cluster.network.healAllRoutes();

    assertThat(cluster.waitForLeader()).isEqualTo(leaderId);
    assertStreamsEverywhere("committed", "uncommitted");
  }

  /** The gate is open here, and only its comparison of logs prevents the election. */
  @Test
  void refusesCandidateThatLacksCommit() {
    cluster.isolateNode(otherFollowerId);
    cluster.createStream(broker, "committed");
    // A restarted leader that cannot reach the lagging follower reports its log, but runs no Raft.
    cluster.killProcess(leaderId);
    cluster.startController(leaderId);
    restartFollower(DiskState.EMPTY);
    cluster.network.healAllRoutes();
    cluster.cutLink(leaderId, otherFollowerId);
    cluster.runMillis(3000);
    assertThat(cluster.getLeaderIds()).isEmpty();
    cluster.network.healAllRoutes();
    assertStreamsEverywhere("committed");
  }

  @ParameterizedTest
  @EnumSource
  void restoresFollowerWithoutLeaderChange(DiskState diskState) {
    createStreams(20);
    restartFollower(diskState);
    assertThat(
            cluster.simulator.runUntil(
                () -> !cluster.getController(leaderId).isLeader(), Duration.ofSeconds(1)))
        .isFalse();
    assertThat(cluster.getController(followerId).getMetadata().getStreams()).hasSize(20);
    cluster.powerOff(otherFollowerId);
    cluster.createStream(broker, "with-restored-follower");
  }

  @ParameterizedTest
  @EnumSource
  void restartsAfterPowerLossEverywhere(DiskState diskState) {
    cluster.createStream(broker, "committed");
    CONTROLLER_IDS.forEach(cluster::powerOff);
    restartFollower(diskState);
    cluster.startController(leaderId);
    cluster.startController(otherFollowerId);
    assertStreamsEverywhere("committed");
  }

  @Test
  void restoresFromSnapshots() {
    int streamCount = MicroRaftConsensus.SNAPSHOT_INTERVAL + 10;
    createStreams(streamCount);
    restartFollower(DiskState.EMPTY);
    cluster.waitUntilConverged();
    cluster.runMillis(100);

    // The only snapshots left are one that was installed and one that was taken.
    CONTROLLER_IDS.forEach(cluster::powerOff);
    cluster.getDisk(leaderId).erase();
    CONTROLLER_IDS.forEach(cluster::startController);
    cluster.waitUntilConverged();
    assertThat(cluster.getMetadata().getStreams()).hasSize(streamCount);
    cluster.createStream(broker, "stream-0");
    assertThat(cluster.executeCommand(broker, new CreateStream("stream-0", 2)))
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.STREAM_EXISTS));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void commitsOnlyAfterTwoSyncs(boolean slowLeader) {
    cluster.createStream(broker, "first");
    cluster.powerOff(otherFollowerId);
    cluster.runMillis(1000);
    setSlowDisk(slowLeader ? leaderId : followerId);
    broker.client.call(new CreateStream("second", 1), _ -> {});
    Duration commitTime =
        cluster.waitUntil(() -> cluster.getMetadata().findStream("second").isPresent());
    assertThat(commitTime).isGreaterThanOrEqualTo(Duration.ofNanos(SLOW_SYNC_NANOS));
    assertThat(cluster.getLeaderIds()).containsExactly(leaderId);
  }

  @Test
  void commitsWithoutSlowLeaderDisk() {
    cluster.createStream(broker, "first");
    setSlowDisk(leaderId);
    broker.client.call(new CreateStream("second", 1), _ -> {});
    Duration commitTime =
        cluster.waitUntil(() -> cluster.getMetadata().findStream("second").isPresent());
    assertThat(commitTime).isLessThan(Duration.ofNanos(SLOW_SYNC_NANOS));
  }

  @Test
  void electsLeaderWhenAllDisksAreSlow() {
    CONTROLLER_IDS.forEach(this::setSlowDisk);
    cluster.powerOff(leaderId);
    assertThat(cluster.waitForLeader()).isIn(followerId, otherFollowerId);
  }

  /** The pause makes both followers request pre-votes at the same time. */
  @Test
  void electsLeaderInOneTermAfterSimultaneousTimeouts() {
    cluster.runMillis(1000);
    CONTROLLER_IDS.forEach(this::setSlowDisk);
    cluster.powerOff(leaderId);
    cluster.runMillis(10);
    List<String> followerIds = List.of(followerId, otherFollowerId);
    followerIds.forEach(id -> cluster.getEventLoop(id).setPaused(true));
    cluster.runMillis(160);
    followerIds.forEach(id -> cluster.getEventLoop(id).setPaused(false));

    // The candidate's vote, the voter's vote and the leader's first entry take one sync each.
    assertThat(cluster.waitUntil(() -> !cluster.getLeaderIds().isEmpty()))
        .isLessThan(Duration.ofNanos(4 * SLOW_SYNC_NANOS));
  }

  @Test
  void terminatesWhenSyncFails() {
    List<Throwable> errors = new ArrayList<>();
    cluster.setFatalErrorHandler(errors::add);
    cluster.getDisk(followerId).setSyncFailing(true);
    cluster.createStream(broker, "orders");
    cluster.runMillis(100);
    assertThat(errors)
        .singleElement()
        .satisfies(error -> assertThat(error).hasMessageContaining("cannot write /data/raft.log"));
  }

  @Test
  void transfersLeadershipBeforeStopping() {
    cluster.createStream(broker, "orders");
    cluster.powerOff(otherFollowerId);
    AtomicBoolean drained = new AtomicBoolean();
    cluster.getController(leaderId).drain(() -> drained.set(true));
    cluster.waitUntil(() -> cluster.getLeaderIds().equals(List.of(followerId)));
    assertThat(drained).as("the quorum still needs the stopping controller").isFalse();

    cluster.startController(otherFollowerId);
    cluster.waitUntil(drained::get);
    assertThat(cluster.getLeaderIds()).containsExactly(followerId);
  }

  private void setSlowDisk(String controllerId) {
    cluster.getDisk(controllerId).setLatency(SLOW_SYNC_NANOS, SLOW_SYNC_NANOS);
  }

  private void createStreams(int streamCount) {
    for (int index = 0; index < streamCount; index++) {
      cluster.createStream(broker, "stream-" + index);
    }
  }

  private void restartFollower(DiskState diskState) {
    cluster.killProcess(followerId);
    SimulatedDisk disk = cluster.getDisk(followerId);
    switch (diskState) {
      case OWN -> {}
      case EMPTY -> disk.erase();
      case OLD -> disk.restore(oldDisk);
      case CORRUPT -> disk.flipBit(LOG_FILE, 40, 0);
    }
    cluster.startController(followerId);
  }

  private void assertStreamsEverywhere(String... names) {
    cluster.waitUntilConverged();
    for (ControllerNode controller : cluster.getRunningControllers()) {
      assertThat(controller.getMetadata().getStreams())
          .extracting(stream -> stream.name())
          .containsExactly(names);
    }
  }
}
