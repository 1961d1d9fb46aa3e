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
    assertThat(limit.isReachedBy(390_000)).isFalse();
    assertThat(limit.isReachedBy(410_000)).isTrue();
  }

  @Test
  void allowsFullGroupsOnADiskWithAHighLatency() {
    limit.recordWrite(600_000, MILLISECONDS.toNanos(120));
    assertThat(limit.isEmptyWriteDue()).isTrue();

    limit.recordWrite(4096, MILLISECONDS.toNanos(120));
    limit.recordWrite((int) limit.getLimitBytes(), MILLISECONDS.toNanos(120));

    assertThat(limit.isEmptyWriteDue()).isFalse();
    assertThat(limit.isReachedBy(4_000_000)).isFalse();
  }

  @Test
  void doesNotGrowWhileTheDiskIsSaturated() {
    for (int count = 0; count < 200; count++) {
      limit.recordWrite((int) limit.getLimitBytes(), limit.getLimitBytes() * 100);
    }

    assertThat(limit.getLimitBytes()).isBetween(390_000L, 410_000L);
  }

  private void recordWrites(int byteCount, long durationMillis) {
    for (int count = 0; count < 32; count++) {
      limit.recordWrite(byteCount, MILLISECONDS.toNanos(durationMillis));
    }
  }
}
