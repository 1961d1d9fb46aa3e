package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.history.Write;
import io.orderbus.storage.StorageConfig;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Batches of the maximum size at 75 MB/s, on the smallest WAL, which holds under a second of them.
 * All sizes are divided by {@link #SCALE}.
 */
final class SpaceOverloadTest {
  private static final int SCALE = 16;
  private static final BrokerTuning TUNING = BrokerTuning.DEFAULT;
  private static final ClusterConfig CONFIG =
      ClusterConfig.DEFAULT
          .withCacheBytes((64 << 20) / SCALE)
          .withTuning(
              new BrokerTuning(
                  TUNING.entryBytes() / SCALE,
                  TUNING.checkpointBytes() / SCALE,
                  TUNING.checkpointInterval(),
                  TUNING.uncommittedBytes() / SCALE,
                  TUNING.maxLagEntries(),
                  TUNING.fetchBytes() / SCALE,
                  TUNING.auditInterval()));

  @Test
  void keepsOwnersAndRejectsNothingWithoutSpillLimit() {
    OverloadCluster load = runLoad(StorageConfig.NO_SPILL_LIMIT);

    assertThat(load.getOwnerEpochs()).containsOnly(1);
    assertThat(load.producers).flatMap(RecordingProducer::getWrites).noneMatch(Write::isRejected);
  }

  @Test
  @ExpectedToFail(
      value = "Owners that cannot commit on targets that fill repeatedly are replaced",
      withExceptions = AssertionError.class)
  void keepsOwnersWhileTargetsFillRepeatedly() {
    assertThat(runLoad((16 << 20) / SCALE).getOwnerEpochs()).containsOnly(1);
  }

  private static OverloadCluster runLoad(long spillLimitBytes) {
    var load = new OverloadCluster(CONFIG.withStorage((4 << 20) / SCALE, spillLimitBytes), 3, 3);
    for (RecordingProducer producer : load.producers) {
      producer.startLoad(ofMillis(250), 2, 1_048_000 / SCALE);
      load.cluster.runFor(ofMillis(37));
    }
    load.cluster.runFor(ofSeconds(20));
    return load;
  }
}
