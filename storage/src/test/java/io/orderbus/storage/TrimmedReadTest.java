package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entries that are offloaded, and whose WAL files are not reused yet. */
class TrimmedReadTest {
  private static final long LAST_INDEX = 4999;

  /** A trimmed entry a few files before the active one. */
  private static final long RECENT_INDEX = LAST_INDEX - 300;

  private final TargetFixture target = TargetFixture.createStarted();
  private final TestSegment segment = TestSegment.create(1, 1, 0);

  @BeforeEach
  void cycleWal() {
    storeAndTrim(0, LAST_INDEX);
    assertThat(target.findMissingIndexes(segment, RECENT_INDEX, LAST_INDEX)).isEmpty();
  }

  @Test
  void reusesOldestFilesFirst() {
    List<Long> missingIndexes = target.findMissingIndexes(segment, 0, LAST_INDEX);

    assertThat(missingIndexes)
        .isNotEmpty()
        .isEqualTo(LongStream.range(0, missingIndexes.size()).boxed().toList());
  }

  @Test
  void readsByOffset() {
    long offset = segment.createEntry(RECENT_INDEX).getBaseOffset();

    assertThat(target.readOnce(segment, LogPosition.atOffset(offset), LAST_INDEX, 1))
        .containsExactly(RECENT_INDEX);
  }

  @Test
  void countsNeitherAsUsedSpaceNorAsCopy() {
    assertThat(target.node.collectStatistics().walUsedBytes())
        .isLessThanOrEqualTo(2L * TargetFixture.FILE_BYTES);
    assertThat(target.listFiles("spill-")).isEmpty();
    assertThat(target.locateEntry(segment, RECENT_INDEX).orElseThrow()).isGreaterThan(RECENT_INDEX);
  }

  @Test
  void staysIntactIfTrimmedEntryIsCorrupt() throws IOException {
    target.corruptEntry(segment, RECENT_INDEX);

    assertThat(target.findMissingIndexes(segment, RECENT_INDEX, LAST_INDEX)).contains(RECENT_INDEX);
    target.runFor(Duration.ofSeconds(25));
    assertThat(target.getStatus(segment).intact()).isTrue();
  }

  @Test
  void discardsExpiredEntries() {
    target.publishRetainedStart(segment, LAST_INDEX);
    target.waitForMetadata();

    assertThat(target.findMissingIndexes(segment, RECENT_INDEX, RECENT_INDEX)).isNotEmpty();
  }

  @Test
  void discardsEntriesOfObsoleteSegment() {
    target.publishStream(2, LAST_INDEX, TestSegment.create(1, 2, LAST_INDEX));
    target.waitForMetadata();

    assertThat(target.findMissingIndexes(segment, RECENT_INDEX, RECENT_INDEX)).isNotEmpty();
  }

  @Test
  void keepsWritingAndStaysIntactWhileReadsRaceWithReuse() {
    for (long index = LAST_INDEX + 1; index < 2 * LAST_INDEX; index += 50) {
      List<CompletableFuture<Result>> reads =
          LongStream.iterate(index - 2000, readIndex -> readIndex + 40)
              .limit(50)
              .mapToObj(LogPosition::atIndex)
              .map(position -> target.callAsync(segment.createRead(position, Long.MAX_VALUE, 1)))
              .toList();
      storeAndTrim(index, index + 49);
      target.waitUntil(() -> reads.stream().allMatch(CompletableFuture::isDone));
    }

    assertThat(target.getStatus(segment).intact()).isTrue();
    assertThat(target.listFiles("spill-")).isEmpty();
  }

  private void storeAndTrim(long firstIndex, long lastIndex) {
    for (long index = firstIndex; index <= lastIndex; index += 50) {
      target.storeEntries(segment, index, index + 49);
      target.publishStream(1, index + 49, segment);
    }
    target.waitForMetadata();
  }
}
