package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every server is often descheduled, and one pause in twelve exceeds the failure timeout. */
final class StarvedMachinesTest {
  private static final Duration STEP = ofMillis(10);
  private static final double MEAN_PAUSE_STEPS = 8;
  private static final double SEVERE_PAUSE_STEPS = 40;
  private static final double MEAN_RUN_STEPS = 30;
  private static final List<Role> SERVER_ROLES =
      List.of(Role.BROKER, Role.STORAGE, Role.CONTROLLER);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsTheOwnerAndCommitsEveryWrite(long seed) {
    LoadedCluster load = new LoadedCluster(seed, ClusterConfig.DEFAULT);
    Random random = new Random(seed);
    runStarved(load, random, ofSeconds(3));
    int epoch = load.getMetadata().epoch();
    long startNanos = load.getTimeNanos();

    runStarved(load, random, ofSeconds(30));
    List<Write> writes = LoadedCluster.getWritesSince(load.getProducers(), startNanos);
    runStarved(load, random, ofSeconds(2));

    load.cluster.verifyHistories();
    assertThat(writes).isNotEmpty().allMatch(Write::isCommitted);
    assertThat(load.getMetadata().epoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsEveryAcknowledgedWriteAndResumesAfterSevereStarvation(long seed) {
    LoadedCluster load = new LoadedCluster(seed, ClusterConfig.DEFAULT);
    runStarved(load, new Random(seed), ofSeconds(30), SEVERE_PAUSE_STEPS, SERVER_ROLES);
    load.cluster.getServers().forEach(server -> server.setPaused(false));

    load.verifyWritesResume();
    load.cluster.verifyHistories();
  }

  @Test
  @ExpectedToFail(
      value = "A pause beyond the extended timeout looks like the failure of the owner",
      withExceptions = AssertionError.class)
  void keepsTheOwnerWhileAllBrokersAreSeverelyStarved() {
    LoadedCluster load = new LoadedCluster();
    Random random = new Random(1);
    int epoch = load.getMetadata().epoch();

    runStarved(load, random, ofSeconds(30), SEVERE_PAUSE_STEPS, List.of(Role.BROKER));

    assertThat(load.getMetadata().epoch()).isEqualTo(epoch);
  }

  private static void runStarved(LoadedCluster load, Random random, Duration duration) {
    runStarved(load, random, duration, MEAN_PAUSE_STEPS, SERVER_ROLES);
  }

  private static void runStarved(
      LoadedCluster load,
      Random random,
      Duration duration,
      double meanPauseSteps,
      List<Role> roles) {
    List<? extends Host> servers =
        roles.stream()
            .flatMap(role -> load.cluster.getServers(role).stream())
            .filter(Host::isRunning)
            .toList();
    for (long step = 0; step < duration.dividedBy(STEP); step++) {
      for (Host server : servers) {
        if (random.nextDouble(server.isPaused() ? meanPauseSteps : MEAN_RUN_STEPS) < 1) {
          server.setPaused(!server.isPaused());
        }
      }
      load.runFor(STEP);
    }
  }
}
