package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RandomUpgradeTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void keepsGuaranteesAcrossTheFinalization(long seed) {
    assertThat(RandomRun.runSeed(seed, StartLevel.OLDEST).recordCount()).isPositive();
  }
}
