package io.orderbus.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Origin;
import org.junit.jupiter.api.Test;

final class EpochShiftsTest {
  private static final long OLD_EPOCH = 900_001;
  private static final long GENERATION_START_INDEX = 10 + Origin.SKIPPED_INDEX_COUNT;

  private final EpochShifts oldShifts = EpochShifts.NONE.applyOpen(1, OLD_EPOCH);

  @Test
  void reachesANewGenerationsFirstEpochOnlyWithItsOpen() {
    long openIndex = GENERATION_START_INDEX + 1;
    long producerEpoch = openIndex + 5;

    assertThat(oldShifts.hasReachedEpoch(producerEpoch, openIndex - 1, GENERATION_START_INDEX))
        .isFalse();
    assertThat(
            oldShifts
                .applyOpen(openIndex, producerEpoch)
                .hasReachedEpoch(producerEpoch, openIndex, GENERATION_START_INDEX))
        .isTrue();
  }

  @Test
  void keepsTheOldEpochsReachedBeforeAndAfterTheSkip() {
    for (long lastIndex : new long[] {9, GENERATION_START_INDEX - 1, GENERATION_START_INDEX}) {
      assertThat(oldShifts.hasReachedEpoch(OLD_EPOCH, lastIndex, GENERATION_START_INDEX)).isTrue();
    }
  }
}
