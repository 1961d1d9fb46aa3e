package io.orderbus.controller;

import static io.orderbus.controller.TestCluster.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.consensus.LogStore;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Result.StreamCreated;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded faults of controllers under writes. {@code -Dorderbus.seedCount=N} runs more seeds. */
class RandomFaultTest {
  private static final int ROUND_COUNT = 3;
  private static final int FAULTS_PER_ROUND = 12;

  private final Map<String, Integer> acknowledgedStreamIds = new TreeMap<>();
  private final Map<Long, MetadataUpdate> statesByVersion = new HashMap<>();
  private final Map<ControllerNode, Long> checkedVersions = new HashMap<>();
  private TestCluster cluster;
  private SplittableRandom random;
  private int nextStreamOrdinal;
  private boolean stopsCleanly;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("orderbus.seedCount", 20));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void keepsEveryCommitAndRecovers(long seed) {
    runScenario(seed);
    assertThat(acknowledgedStreamIds).isNotEmpty();
    acknowledgedStreamIds.forEach(
        (name, streamId) ->
            assertThat(cluster.getMetadata().findStream(name).orElseThrow().streamId())
                .isEqualTo(streamId));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void keepsEveryCommitWithCleanStops(long seed) {
    stopsCleanly = true;
    keepsEveryCommitAndRecovers(seed);
  }

  @Test
  void repeatsRunWithSameSeed() {
    RandomFaultTest repetition = new RandomFaultTest();
    runScenario(0);
    repetition.runScenario(0);
    assertThat(repetition.statesByVersion).isEqualTo(statesByVersion);
  }

  private void runScenario(long seed) {
    cluster = new TestCluster(seed);
    random = cluster.simulator.getRandom().split();
    // One packet in 500 is delayed for long enough to outlive its sender.
    cluster.network.setDelayFunction(
        (_, _) -> random.nextLong(300_000, random.nextInt(500) == 0 ? 100_000_000 : 700_000));
    cluster.startNodes(1);
    cluster.getEventLoop("broker-a1").scheduleRepeating(30_000_000, this::createStream);
    for (int round = 0; round < ROUND_COUNT; round++) {
      // The fault model allows one bad disk until it is repaired.
      String badDiskId = pickController();
      SimulatedDisk.Snapshot oldDisk = cluster.getDisk(badDiskId).takeSnapshot();
      for (int count = 0; count < FAULTS_PER_ROUND; count++) {
        if (stopsCleanly && random.nextBoolean()) {
          String controllerId = random.nextBoolean() ? badDiskId : pickController();
          drainController(controllerId);
          if (controllerId.equals(badDiskId) && random.nextBoolean()) {
            oldDisk = cluster.getDisk(badDiskId).takeSnapshot();
          } else if (controllerId.equals(badDiskId)) {
            cluster.getDisk(badDiskId).restore(oldDisk);
          }
          cluster.network.healAllRoutes();
          cluster.isolateNode(pickController());
          cluster.startController(controllerId);
          runChecked(Duration.ofMillis(700));
        }
        injectFault(badDiskId, oldDisk);
        runChecked(Duration.ofMillis(random.nextInt(1 << random.nextInt(1, 11))));
      }
      healFaults();
      cluster.createStream(cluster.getNode("broker-b1"), "after-round-" + round);
      cluster.waitUntilConverged();
      cluster.waitUntil(cluster::areStreamsServed);
      runChecked(Duration.ofMillis(200));
    }
  }

  private void createStream() {
    String name = "stream-" + nextStreamOrdinal++;
    cluster
        .getNode("broker-a1")
        .client
        .call(
            new CreateStream(name, 1),
            result -> {
              if (result instanceof StreamCreated(int streamId)) {
                acknowledgedStreamIds.put(name, streamId);
              }
            });
  }

  private void injectFault(String badDiskId, SimulatedDisk.Snapshot oldDisk) {
    String controllerId = pickController();
    switch (random.nextInt(9)) {
      case 0 -> cluster.network.cutRoute(controllerId, pickController());
      case 1 -> cluster.isolateNode(controllerId);
      case 2 -> cluster.getEventLoop(controllerId).setPaused(true);
      case 3 -> cluster.getDisk(controllerId).setLatency(0, random.nextLong(300_000_000));
      case 4 -> stopController(controllerId);
      case 5 -> {
        stopController(controllerId);
        cluster.startController(controllerId);
      }
      case 6 -> {
        stopController(badDiskId);
        damageDisk(cluster.getDisk(badDiskId), oldDisk);
        cluster.startController(badDiskId);
      }
      default -> healFaults();
    }
  }

  private void damageDisk(SimulatedDisk disk, SimulatedDisk.Snapshot oldDisk) {
    switch (random.nextInt(3)) {
      case 0 -> disk.erase();
      case 1 -> disk.restore(oldDisk);
      default -> disk.flipRandomBit(TestCluster.DATA_DIRECTORY.resolve(LogStore.FILE_NAME));
    }
  }

  private void drainController(String controllerId) {
    ControllerNode controller = cluster.getController(controllerId);
    if (controller != null) {
      cluster.getEventLoop(controllerId).execute(() -> controller.drain(() -> {}));
      runChecked(Duration.ofMillis(500));
    }
    stopController(controllerId);
  }

  private void stopController(String controllerId) {
    if (random.nextBoolean()) {
      cluster.killProcess(controllerId);
    } else {
      cluster.powerOff(controllerId);
    }
  }

  private void healFaults() {
    cluster.network.healAllRoutes();
    for (String controllerId : CONTROLLER_IDS) {
      cluster.getDisk(controllerId).setLatency(100_000, 700_000);
      cluster.getEventLoop(controllerId).setPaused(false);
      if (cluster.getController(controllerId) == null) {
        cluster.startController(controllerId);
      }
    }
  }

  private String pickController() {
    return CONTROLLER_IDS.get(random.nextInt(CONTROLLER_IDS.size()));
  }

  private void runChecked(Duration duration) {
    cluster.simulator.runUntil(
        () -> {
          cluster.getRunningControllers().forEach(this::checkAgreement);
          return false;
        },
        duration);
  }

  /** One version is one state, on every controller and in every run. */
  private void checkAgreement(ControllerNode controller) {
    ClusterMetadata metadata = controller.getMetadata();
    Long checkedVersion = checkedVersions.put(controller, metadata.getVersion());
    if (checkedVersion == null || checkedVersion != metadata.getVersion()) {
      MetadataUpdate state = metadata.createUpdate(0);
      assertThat(statesByVersion.computeIfAbsent(state.version(), _ -> state)).isEqualTo(state);
    }
  }
}
