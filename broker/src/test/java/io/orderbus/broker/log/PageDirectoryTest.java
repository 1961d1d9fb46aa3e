package io.orderbus.broker.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EpochShifts;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.log.ProducerPage;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.TimestampResets;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageDirectoryTest {
  private static final int ROWS_PER_PAGE = 2000;

  private final PageDirectory directory = new PageDirectory(List.of());

  @Test
  void findsEveryEvictedNameAndAlmostNoOther() {
    addPages(90);

    for (int index = 0; index < 90 * ROWS_PER_PAGE; index += 17) {
      assertThat(directory.findCandidates("job-" + index))
          .extracting(ProducerPage::pageId)
          .contains(index / ROWS_PER_PAGE + 1L);
    }
    assertThat(
            IntStream.range(0, 20_000)
                .map(index -> directory.findCandidates("new-" + index).size())
                .sum())
        .isLessThan(10);
  }

  @Test
  void fitsInOneEntryWithTheLargestTable() {
    addPages(500);
    List<EpochSummary> epochs = Collections.nCopies(4, new EpochSummary(1, 0, 1, 0, 0));
    var row =
        new ProducerState(
            "x".repeat(Limits.MAX_NAME_LENGTH), 0, true, true, 0, epochs, 0, CloseReason.NONE);
    var checkpoint =
        new Checkpoint(
            Collections.nCopies(Limits.MAX_PRODUCERS_PER_STREAM, row),
            directory.getPages(),
            new TimestampResets(
                Collections.nCopies(TimestampResets.MAX_COUNT, new TimestampResets.Reset(0, 0))),
            new EpochShifts(Collections.nCopies(100, new EpochShifts.Shift(0, 0))),
            Checkpoint.NO_EVENT,
            0,
            0,
            0,
            Collections.nCopies(
                Limits.MAX_NAMED_READERS_PER_STREAM,
                new NamedReaderState(row.name(), 0, 0, 0, 0, 0, 0, 1, 1)));

    assertThat(Checkpoint.CODEC.encode(checkpoint).readableBytes())
        .isLessThan(Limits.MAX_ENTRY_BYTES - Entry.HEADER_BYTES);
  }

  @Test
  void removesEachPageWithoutLiveRowsExceptTheOnlyOne() {
    directory.addPage(new LogPosition(1, 0), List.of("a"));
    directory.addPage(new LogPosition(2, 0), List.of("b"));

    directory.releaseRow(2);
    directory.releaseRow(1);

    assertThat(directory.getPages()).extracting(ProducerPage::pageId).containsExactly(1L);
  }

  private void addPages(int pageCount) {
    for (int page = 0; page < pageCount; page++) {
      directory.addPage(
          new LogPosition(page + 1, 0),
          IntStream.range(page * ROWS_PER_PAGE, (page + 1) * ROWS_PER_PAGE)
              .mapToObj(index -> "job-" + index)
              .toList());
    }
  }
}
