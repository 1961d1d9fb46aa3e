package io.orderbus.broker.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.orderbus.broker.log.TailCache;
import io.orderbus.broker.log.TestLog;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.log.LogPosition;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/**
 * Background steps run only when a test says so, as on a loop that many other cursors keep busy.
 */
class LogCursorTest {
  private static final int RECORDS_PER_ENTRY = 10;

  private final TestLog source = new TestLog(new TailCache(Long.MAX_VALUE));
  private final long producerEpoch = source.openProducer("gateway");
  private final Queue<Runnable> backgroundSteps = new ArrayDeque<>();
  private long visitedOffset;

  @Test
  void deliversEachCommitAtTheTailWithinTheCall() {
    LogCursor cursor = openCursor();

    for (int entryCount : new int[] {1, 50, 1, 3}) {
      commitEntries(entryCount);
      cursor.resume();
      assertThat(visitedOffset).isEqualTo(source.log.getCommitOffset());
    }

    assertThat(backgroundSteps).isEmpty();
  }

  @Test
  void catchesUpAtTwiceTheRateOfTheStream() {
    commitEntries(100);
    LogCursor cursor = openCursor();

    for (int commitCount = 1; commitCount < 100; commitCount++) {
      commitEntries(1);
      cursor.resume();
      cursor.resume();
      long expectedOffset = 2L * commitCount * RECORDS_PER_ENTRY;
      assertThat(visitedOffset).isBetween(expectedOffset, expectedOffset + RECORDS_PER_ENTRY);
    }

    assertThat(backgroundSteps).hasSize(1);
  }

  @Test
  void leavesTheBacklogOfAPauseToBackgroundSteps() {
    LogCursor cursor = openCursor();
    commitEntries(5000);

    cursor.resume();
    assertThat(visitedOffset).isBetween(1L, source.log.getCommitOffset() / 4);

    while (!backgroundSteps.isEmpty()) {
      backgroundSteps.remove().run();
    }
    assertThat(visitedOffset).isEqualTo(source.log.getCommitOffset());
  }

  @Test
  void deliversALargeCommitWithinTheCall() {
    LogCursor cursor = openCursor();
    commitEntries(5000);

    cursor.resumeAfterCommit(5000 * RECORDS_PER_ENTRY);

    assertThat(visitedOffset).isEqualTo(source.log.getCommitOffset());
  }

  private LogCursor openCursor() {
    return new LogCursor(
        source.log,
        null,
        new ReadAhead(null, null, null),
        WorkClass.CATCH_UP,
        (_, task) -> backgroundSteps.add(task::runStep),
        128 << 10,
        LogPosition.atOffset(0),
        entry -> {
          assertThat(entry.getBaseOffset()).isEqualTo(visitedOffset);
          visitedOffset = entry.getEndOffset();
          return true;
        },
        () -> fail("expired"),
        range -> fail(range.describe()));
  }

  private void commitEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      source.appendBatch(producerEpoch, source.log.getEndOffset() + 1, RECORDS_PER_ENTRY);
    }
    source.commitAll();
  }
}
