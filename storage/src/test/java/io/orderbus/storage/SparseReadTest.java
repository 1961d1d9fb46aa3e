package io.orderbus.storage;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of the active WAL file, which no other reader shares. */
class SparseReadTest {
  private static final int SPARSE_ENTRY_COUNT = 5;
  private static final int DENSE_ENTRIES_PER_GAP = 200;

  private final TargetFixture target = new TargetFixture(1, StorageConfig.NO_SPILL_LIMIT);
  private final TestSegment sparse = TestSegment.create(1, 1, 0);
  private final TestSegment dense = TestSegment.create(2, 1, 0);
  private final List<Long> readEndPositions = new ArrayList<>();

  @BeforeEach
  void interleaveSegments() {
    target.config =
        StorageConfig.createScaled(
            TargetFixture.NODE, TargetFixture.DIRECTORY, 2 << 20, StorageConfig.NO_SPILL_LIMIT);
    target.start();
    for (long index = 0; index < SPARSE_ENTRY_COUNT; index++) {
      target.storeEntries(sparse, index, index);
      target.storeEntries(
          dense, index * DENSE_ENTRIES_PER_GAP, (index + 1) * DENSE_ENTRIES_PER_GAP - 1);
    }
    target.disk.setFailedReads(
        (_, endPosition) -> {
          readEndPositions.add(endPosition);
          return false;
        });
  }

  @Test
  void readsOnlyTheBlocksOfSparseEntries() {
    assertThat(readAll(sparse)).hasSize(SPARSE_ENTRY_COUNT);

    assertThat(readEndPositions).hasSize(SPARSE_ENTRY_COUNT);
    assertThat(readEndPositions.getFirst()).isLessThanOrEqualTo(2 * BLOCK_BYTES);
  }

  @Test
  void readsDenseEntriesInChunks() {
    assertThat(readAll(dense)).hasSize(SPARSE_ENTRY_COUNT * DENSE_ENTRIES_PER_GAP);

    assertThat(readEndPositions).hasSizeLessThan(10);
  }

  private List<Long> readAll(TestSegment segment) {
    return target.readOnce(segment, LogPosition.atIndex(0), Long.MAX_VALUE, Integer.MAX_VALUE);
  }
}
