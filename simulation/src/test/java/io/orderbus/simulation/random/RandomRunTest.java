package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RandomRunTest {
  private static final int SEED_COUNT = 130;

  @Test
  void keepsGuaranteesUnderRandomFaults() {
    List<RandomRun.Summary> summaries =
        LongStream.rangeClosed(1, SEED_COUNT).parallel().mapToObj(RandomRun::runSeed).toList();

    assertThat(summaries).allMatch(summary -> summary.recordCount() > 0);
    assertThat(summaries)
        .flatMap(RandomRun.Summary::rarePaths)
        .containsAll(EnumSet.allOf(RarePath.class));
  }

  /** A change of timing gives a seed another schedule, so the fixes also have directed tests. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        107, 154, 206, 227, 337, 731, 1010, 1711, 4448, 14823, 17087, 19251, 27956, 36932, 46343,
        61874, 73786, 72731, 75542, 15540, 8023, 8918, 30554, 50807, 78141, 78471, 22204, 1971,
        12480, 15347, 4593, 8438
      })
  void passesSeedsThatOnceFailed(long seed) {
    assertThat(RandomRun.runSeed(seed).recordCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void producesSameTraceFromSameSeed(long seed) {
    RandomRun.Summary summary = RandomRun.runSeed(seed);

    assertThat(RandomRun.runSeed(-seed).traceHash()).isNotEqualTo(summary.traceHash());
    assertThat(RandomRun.runSeed(seed)).isEqualTo(summary);
  }
}
