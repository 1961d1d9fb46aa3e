package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.history.Write;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A failed read says nothing of a file's contents, so it has no effect once reads recover. */
final class ReadErrorTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("readErrorSeedCount", 6));
  }

  /** The scrub of target A meets the errors in some of the runs. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void completesTakeoverOnceReadsOfOnlyGoodCopyRecover(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LoadedCluster venue = new LoadedCluster(seed, ClusterConfig.DEFAULT);
    venue.setObjectStoreDown(true);
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.runFor(ofMillis(random.nextInt(12_000)));
    commitWritesAndKillBrokers(venue);

    ServerHost corruptTarget = venue.getTarget("b");
    corruptTarget.kill();
    PayloadCorruption.corruptDataFiles(corruptTarget.getDisk(), 0.9999);
    corruptTarget.start();
    venue.getTarget("a").getDisk().setFailedReads((file, _) -> isDataFile(file));
    venue.cluster.getServers(BROKER).forEach(ServerHost::start);
    venue.runFor(ofMillis(random.nextInt(2_000, 25_000)));
    venue.getTarget("a").getDisk().setFailedReads((_, _) -> false);

    verifyRecovery(venue);
  }

  /** Only the rolled-back disk of target B and the unreadable block of target A have the writes. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void waitsForTailThatWasUnreadableAtStart(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LoadedCluster venue = new LoadedCluster(seed, ClusterConfig.DEFAULT);
    venue.setObjectStoreDown(true);
    venue.runFor(ofMillis(random.nextInt(3_000)));
    SimulatedDisk disk = venue.getTarget("a").getDisk();
    SimulatedDisk.Snapshot snapshot = venue.getTarget("b").getDisk().takeSnapshot();
    venue.getTarget("c").setPaused(true);
    commitWritesAndKillBrokers(venue);
    venue.cluster.getServers(STORAGE).forEach(ServerHost::powerOff);
    venue.getTarget("c").setPaused(false);
    venue.getTarget("b").getDisk().restore(snapshot);
    PayloadCorruption.makeLastPayloadsUnreadable(disk);

    venue.cluster.getServers().forEach(ServerHost::start);
    venue.runFor(ofSeconds(2));
    venue.verifyWritesAreRefused(ofMillis(random.nextInt(3_000, 15_000)));
    assertThat(venue.getTarget("a").isRunning()).isTrue();
    assertThat(
            new Operator(venue.cluster, "b")
                .waitForProblem("stream_waits_for_targets")
                .description())
        .contains("waits for target-a1,");
    if (random.nextBoolean()) {
      LoadedCluster.restartHost(venue.getTarget("a"));
    }
    disk.clearUnreadableBlocks();

    verifyRecovery(venue);
  }

  /** The segment was on another disk of target C, so no unreadable block can hide its tail. */
  @Test
  void doesNotWaitForReadsOfWrongDisk() {
    LoadedCluster venue = new LoadedCluster();
    venue.setObjectStoreDown(true);
    ServerHost target = venue.getTarget("c");
    target.kill();
    SimulatedDisk.Snapshot firstDisk = target.getDisk().takeSnapshot();
    target.getDisk().erase();
    target.start();
    venue.runFor(ofSeconds(5));
    venue.getTarget("b").kill();
    venue.waitForEnsembleSize(2);
    commitWritesAndKillBrokers(venue);

    target.kill();
    target.getDisk().restore(firstDisk);
    PayloadCorruption.makeLastPayloadsUnreadable(target.getDisk());
    venue.getTarget("a").kill();
    venue.cluster.getServers().forEach(ServerHost::start);

    venue.verifyWritesResume();
    target.getDisk().clearUnreadableBlocks();
    venue.cluster.verifyHistories();
  }

  @Test
  void repairsSegmentsOfTargetThatStartsWithBadSectors() {
    LoadedCluster venue = new LoadedCluster();
    venue.setObjectStoreDown(true);
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.commitBulkData(1);
    venue.getTarget("c").start();
    venue.waitForEnsembleSize(3);
    ServerHost target = venue.getTarget("a");
    target.powerOff();
    PayloadCorruption.makeLastPayloadsUnreadable(target.getDisk());

    target.start();
    venue.runFor(ofSeconds(25));

    venue.getTarget("b").kill();
    venue.verifyWritesResume();
    venue.cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.setObjectStoreDown(false);
    venue.waitForOffload();
    venue.getTarget("b").start();
    verifyRecovery(venue);
  }

  private static void commitWritesAndKillBrokers(LoadedCluster venue) {
    List<Write> writes = venue.appendWrites();
    venue.runFor(ofMillis(20));
    assertThat(writes).allMatch(Write::isCommitted);
    venue.cluster.getServers(BROKER).forEach(ServerHost::kill);
    venue.runFor(ofMillis(200));
  }

  private static void verifyRecovery(LoadedCluster venue) {
    venue.verifyWritesResume();
    venue.getTarget("c").start();
    venue.setObjectStoreDown(false);
    venue.waitForOffload();
    venue.runFor(ofSeconds(10));
    new Operator(venue.cluster, "b").waitUntilHealthy();
    venue.cluster.verifyHistories();
  }

  private static boolean isDataFile(Path file) {
    return file.getFileName().toString().matches("(wal|spill)-.*");
  }
}
