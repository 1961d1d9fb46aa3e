package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RandomStandbyTest {
  private static final int SEED_COUNT = 24;

  @Test
  void standbyHasPrimaryHistoryAfterRandomFaults() {
    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT).parallel().mapToObj(StandbyRun::runSeed).toList())
        .allMatch(summary -> summary.recordCount() > 0);
  }

  @Test
  void onePrimaryAnswersTrulyAfterRandomRecoveryProcedures() {
    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT / 2)
                .parallel()
                .mapToObj(RecoveryRun::runSeed)
                .toList())
        .allMatch(summary -> summary.recordCount() > 0);
  }

  @Test
  void clientsKeepOneHistoryAcrossSwitchoversDuringRandomFaults() {
    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(SwitchoverRun::runSeed)
                .toList())
        .allMatch(summary -> summary.recordCount() > 0);
  }
}
