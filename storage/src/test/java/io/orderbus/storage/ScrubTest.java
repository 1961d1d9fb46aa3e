package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.disk.Disk;
import io.orderbus.protocol.message.Readability;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubTest {
  private static final Duration TWO_PASSES = Duration.ofSeconds(25);

  private final TargetFixture target = TargetFixture.createStarted();
  private final TestSegment segment = TestSegment.create(1, 1, 0);
  private final TestSegment other = TestSegment.create(2, 1, 0);

  @BeforeEach
  void storeBacklog() {
    target.storeEntries(other, 0, 5);
    target.storeEntries(segment, 0, 2000);
    target.runFor(TWO_PASSES);
    assertThat(target.getStatus(segment).intact()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"15, spill-", "1900, wal-", "2000, wal-"})
  void findsCorruptEntryThatNothingReads(int index, String expectedPrefix) throws IOException {
    assertThat(target.corruptEntry(segment, index).getFileName().toString())
        .startsWith(expectedPrefix);

    target.runFor(TWO_PASSES);

    assertThat(target.getStatus(segment).intact()).isFalse();
    assertThat(target.getStatus(other).intact()).isTrue();
  }

  @Test
  void reportsFailedReadsOnlyUntilTheyRecover() {
    target.disk.setFailedReads(
        (file, endPosition) ->
            file.toString().contains("spill-") && endPosition > Disk.BLOCK_BYTES);
    target.runFor(TWO_PASSES);
    assertThat(target.getStatus(segment).readability()).isEqualTo(Readability.ENTRY_UNREADABLE);

    target.disk.setFailedReads((_, _) -> false);
    target.runFor(TWO_PASSES);

    assertThat(target.getStatus(segment).readability()).isEqualTo(Readability.READABLE);
    target.restart();
    assertThat(target.getStatus(segment).intact()).isTrue();
  }

  @Test
  void findsDeletedSpillFile() throws IOException {
    target.disk.delete(target.listFiles("spill-").getLast());

    target.runFor(TWO_PASSES);

    assertThat(target.getStatus(segment).intact()).isFalse();
  }

  @Test
  void ignoresTrimmedEntry() throws IOException {
    target.publishStream(1, 1901, segment);
    target.waitForMetadata();
    target.corruptEntry(segment, 1900);

    target.runFor(TWO_PASSES);

    assertThat(target.getStatus(segment).intact()).isTrue();
  }
}
