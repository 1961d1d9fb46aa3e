package io.orderbus.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.storage.file.FileAccess;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sums that periodic work uses instead of a scan of the index. */
final class StoredSegmentTest {
  private static final int ENTRY_BYTES = 100;

  private final StoredSegment segment = new StoredSegment(1, 1, 1, new Watchers());
  private final DataFile file = new TestFile();
  private int extentVisitCount;

  @Test
  void answersAuditWithoutVisitingEachExtent() {
    LongStream.range(0, 1000).forEach(index -> segment.addExtent(new TestExtent(index, index)));
    extentVisitCount = 0;

    assertThat(segment.hasGap(1)).isFalse();
    assertThat(segment.getUntrimmedBytes()).isEqualTo(1000 * ENTRY_BYTES);
    assertThat(file.getUntrimmedBytes()).isEqualTo(1000 * ENTRY_BYTES);
    assertThat(extentVisitCount).isLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesScanAfterAdditionsRemovalsAndTrims(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long nextIndex = 0;
    for (int step = 0; step < 2000; step++) {
      List<Extent> extents = List.copyOf(segment.getExtents());
      int choice = random.nextInt(10);
      if (choice < 6) {
        long firstIndex = nextIndex;
        nextIndex += random.nextInt(1, 5);
        segment.addExtent(new TestExtent(firstIndex, nextIndex - 1));
      } else if (choice < 9) {
        segment.trim(nextIndex - random.nextInt(-2, 30));
      } else if (!extents.isEmpty()) {
        segment.removeExtent(extents.get(random.nextInt(extents.size())));
      }

      List<Long> indexes =
          segment.getExtents().stream()
              .flatMapToLong(
                  extent ->
                      LongStream.rangeClosed(
                          extent.getFirstUntrimmedIndex(), extent.getLastIndex()))
              .boxed()
              .toList();
      long firstIndex = nextIndex - random.nextInt(30);
      long endIndex = indexes.isEmpty() ? 0 : indexes.getLast();
      assertThat(segment.hasGap(firstIndex))
          .isEqualTo(
              !LongStream.range(Math.max(firstIndex, segment.getTrimIndex()), endIndex)
                  .allMatch(indexes::contains));
      assertThat(segment.getUntrimmedBytes())
          .isEqualTo(file.getUntrimmedBytes())
          .isEqualTo((long) indexes.size() * ENTRY_BYTES);
    }
  }

  private static final class TestFile extends DataFile {
    TestFile() {
      super(Path.of("spill-1"));
    }

    @Override
    public FileAccess getReadAccess() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileAccess getCopyAccess() {
      throw new UnsupportedOperationException();
    }
  }

  private final class TestExtent implements Extent {
    private final long firstIndex;
    private final long lastIndex;

    TestExtent(long firstIndex, long lastIndex) {
      this.firstIndex = firstIndex;
      this.lastIndex = lastIndex;
    }

    @Override
    public DataFile getFile() {
      return file;
    }

    @Override
    public StoredSegment getSegment() {
      return segment;
    }

    @Override
    public long getFirstIndex() {
      return firstIndex;
    }

    @Override
    public long getLastIndex() {
      extentVisitCount++;
      return lastIndex;
    }

    @Override
    public long getEndOffset() {
      return 0;
    }

    @Override
    public int getUntrimmedBytes() {
      return (int) (getLastIndex() - getFirstUntrimmedIndex() + 1) * ENTRY_BYTES;
    }

    @Override
    public EntrySource createSource() {
      throw new UnsupportedOperationException();
    }
  }
}
