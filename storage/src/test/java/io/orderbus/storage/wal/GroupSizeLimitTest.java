package io.orderbus.storage.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroupSizeLimitTest {
  private final GroupSizeLimit limit = new GroupSizeLimit();

  @Test
  void followsTheThroughputOfADiskThatBecomesSlow() {
    recordWrites(1_000_000, 1);
    assertThat(limit.isReachedBy(4_000_000)).isFalse();

    recordWrites(10_000, 1);
    assertThat(limit.isReachedBy(490_000)).isFalse();
    assertThat(limit.isReachedBy(510_000)).isTrue();
  }

  @Test
  void allowsTwiceTheRecentSizeOnADiskWithAHighLatency() {
    recordWrites(600_000, 120);

    assertThat(limit.isReachedBy(1_190_000)).isFalse();
    assertThat(limit.isReachedBy(1_210_000)).isTrue();
  }

  @Test
  void followsALossOfThroughputAfterTwoWrites() {
    recordWrites(1_000_000, 1);

    limit.recordWrite(100_000, MILLISECONDS.toNanos(25));
    assertThat(limit.isReachedBy(4_000_000)).isFalse();
    limit.recordWrite(200_000, MILLISECONDS.toNanos(50));
    assertThat(limit.isReachedBy(300_000)).isTrue();
  }

  @Test
  void allowsLargeGroupsAgainWhenASmallerWriteIsNoShorter() {
    recordWrites(1_000_000, 1);
    limit.recordWrite(600_000, MILLISECONDS.toNanos(300));
    limit.recordWrite(1_200_000, MILLISECONDS.toNanos(600));

    limit.recordWrite(300_000, MILLISECONDS.toNanos(500));

    assertThat(limit.isReachedBy(4_000_000)).isFalse();
  }

  private void recordWrites(int byteCount, long durationMillis) {
    for (int count = 0; count < 32; count++) {
      limit.recordWrite(byteCount, MILLISECONDS.toNanos(durationMillis));
    }
  }
}
