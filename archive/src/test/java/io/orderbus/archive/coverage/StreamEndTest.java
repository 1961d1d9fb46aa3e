package io.orderbus.archive.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.coverage.Coverage.Span;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Each entry of the generated logs has ten records. */
class StreamEndTest {
  private static final int MAX_INDEX = 30;

  /** The model is one bit for each entry. Objects overlap, and are added in random order. */
  @Test
  void agreesWithAModelOnGeneratedBuckets() {
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      int startIndex = random.nextBoolean() ? 1 : random.nextInt(2, 10);
      var coverage = new Coverage(describeStream(getPosition(startIndex), List.of()));
      BitSet storedIndexes = new BitSet();
      int listedEndIndex = startIndex;
      for (int count = random.nextInt(12); count > 0; count--) {
        int firstIndex = random.nextInt(startIndex, MAX_INDEX);
        int endIndex = firstIndex + random.nextInt(1, 8);
        var key = new ObjectKey("venue", 1, getPosition(firstIndex), getPosition(endIndex));
        coverage.recordListedObject(key);
        listedEndIndex = Math.max(listedEndIndex, endIndex);
        if (random.nextInt(8) > 0) {
          coverage.addIntactObject(key);
          storedIndexes.set(firstIndex, endIndex);
        }
      }
      int offloadedIndex = random.nextInt(listedEndIndex);
      int markerIndex = random.nextInt(MAX_INDEX + 10);
      int describedEndIndex = startIndex == 1 ? 1 : startIndex + 1;
      int expectedEndIndex =
          markerIndex > offloadedIndex && markerIndex >= describedEndIndex
              ? storedIndexes.nextClearBit(markerIndex)
              : Math.max(listedEndIndex, describedEndIndex);

      StreamEnd end =
          StreamEnd.resolve(
              coverage,
              offloadedIndex,
              markerIndex == 0 ? Optional.empty() : Optional.of(getPosition(markerIndex)));

      assertThat(end.position().index()).as("seed=%d", seed).isEqualTo(expectedEndIndex);
      BitSet lostIndexes = new BitSet();
      for (Span gap : coverage.findGaps(getPosition(startIndex), end.position())) {
        lostIndexes.set((int) gap.start().index(), (int) gap.end().index());
      }
      BitSet expectedLostIndexes = new BitSet();
      expectedLostIndexes.set(startIndex, expectedEndIndex);
      expectedLostIndexes.andNot(storedIndexes);
      assertThat(lostIndexes).as("seed=%d", seed).isEqualTo(expectedLostIndexes);
    }
  }

  @Test
  void endsNoEarlierThanTheLastOrigin() {
    Coverage coverage = coverUpTo(5, new Origin("venue", getPosition(9)));

    assertThat(findGaps(coverage, Optional.empty()))
        .containsExactly(new Span(getPosition(5), getPosition(9)));
  }

  @Test
  void requiresTheContinuationOnlyOfARestore() {
    var restoreOrigin = new Origin("earlier", getPosition(9));

    assertThat(findGaps(coverUpTo(9, new Origin("venue", getPosition(9))), Optional.empty()))
        .isEmpty();
    assertThat(findGaps(coverUpTo(9, restoreOrigin), Optional.empty()))
        .extracting(Span::start)
        .containsExactly(restoreOrigin.getNextStart());
  }

  @Test
  void ignoresTheRecordsOfAMarkerThatAnOriginHasCutOff() {
    Coverage coverage = coverUpTo(9, new Origin("venue", getPosition(9)));

    assertThat(StreamEnd.resolve(coverage, 0, Optional.of(getPosition(12))))
        .isEqualTo(new StreamEnd(getPosition(9), getPosition(9)));
  }

  @Test
  void takesNoUnknownOriginForAnUnfinishedUpload() {
    Coverage coverage = coverUpTo(9);
    LogPosition start = new Origin("venue", getPosition(9)).getNextStart();
    coverage.addEntries(start, new LogPosition(start.index() + 1, start.offset()));

    assertThat(findGaps(coverage, Optional.of(getPosition(9))))
        .containsExactly(new Span(getPosition(9), start));
  }

  private static List<Span> findGaps(Coverage coverage, Optional<LogPosition> marker) {
    return coverage.findGaps(LogPosition.FIRST, StreamEnd.resolve(coverage, 0, marker).position());
  }

  private static Coverage coverUpTo(int endIndex, Origin... origins) {
    var coverage = new Coverage(describeStream(LogPosition.FIRST, List.of(origins)));
    coverage.addEntries(LogPosition.FIRST, getPosition(endIndex));
    return coverage;
  }

  private static StreamDescriptor describeStream(LogPosition start, List<Origin> origins) {
    return new StreamDescriptor("venue", 1, "orders", start, origins);
  }

  private static LogPosition getPosition(long index) {
    return new LogPosition(index, (index - 1) * 10);
  }
}
