package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.ReadPriority;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EntryCollectorTest {
  private static final int ENTRY_COUNT = 500;

  private final TestSegment segment = TestSegment.create(1, 1, 0);
  private long nowNanos;

  @Test
  void returnsAPrefixInTimeIfEachEntryNeedsASlowRead() {
    assertThat(collectEntries(Duration.ofMillis(10))).isBetween(2, ENTRY_COUNT - 1);

    assertThat(nowNanos).isLessThan(ReadEntries.TIMEOUT_NANOS);
  }

  @Test
  void returnsAllEntriesAfterASlowFirstRead() {
    nowNanos = Duration.ofMillis(1600).toNanos();

    assertThat(collectEntries(Duration.ZERO)).isEqualTo(ENTRY_COUNT);
  }

  /** Returns the number of collected entries. */
  private int collectEntries(Duration timePerEntry) {
    var request =
        new ReadEntries(
            1,
            segment.segmentId(),
            LogPosition.atIndex(0),
            ENTRY_COUNT - 1,
            1 << 20,
            ReadPriority.URGENT);
    var collector = new EntryCollector(request, Unpooled.buffer(), 0, () -> nowNanos);
    int entryCount = 0;
    do {
      nowNanos += timePerEntry.toNanos();
    } while (collector.visitEntry(segment.createEntry(entryCount++)));
    return entryCount;
  }
}
