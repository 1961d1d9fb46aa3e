package io.orderbus.storage;

import static io.orderbus.storage.TargetFixture.DIRECTORY;
import static io.orderbus.storage.TargetFixture.FILE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WalAllocationTest {
  private final TargetFixture target = new TargetFixture(1, StorageConfig.NO_SPILL_LIMIT);
  private final TestSegment segment = TestSegment.create(1, 1, 0);

  @Test
  void createsAllFilesBeforeServingAndReusesThem() throws IOException {
    // No task of an I/O thread completes before the first assertion.
    target.disk.setLatency(100_000_000, 100_000_000);
    target.start();
    assertThat(target.getTotalBytes("wal-")).isEqualTo(target.config.walBytes());
    List<Path> files = target.listFiles("wal-");

    target.disk.setLatency(100_000, 100_000);
    target.restart();
    storeAndTrimEntries(5000);

    assertThat(target.listFiles("wal-")).isEqualTo(files);
  }

  @ParameterizedTest
  @CsvSource({"15, 64", "60, 64", "15, 32", "15, 256"})
  void reachesChangedWalSizeWithoutTraffic(int fileCount, int fileKibibytes) throws IOException {
    configureWal(30, FILE_BYTES);
    target.start();
    target.storeEntries(segment, 0, 400);

    configureWal(fileCount, fileKibibytes << 10);
    target.restart();
    assertThat(target.findMissingIndexes(segment, 0, 400)).isEmpty();
    target.publishStream(1, 401, TestSegment.create(1, 2, 401));
    target.runForMillis(1000);

    assertThat(target.getTotalBytes("wal-")).isEqualTo(target.config.walBytes());
    assertThat(target.hasSpace()).isTrue();
  }

  @Test
  void worksWithoutSpillOnSmallFileSystemAndCompletesWalLater() throws IOException {
    configureWal(200, FILE_BYTES);
    target.disk.setCapacityBytes(30L * FILE_BYTES);
    target.start();
    assertThat(target.disk.getFreeBytes(DIRECTORY)).isBetween(2L * FILE_BYTES, 4L * FILE_BYTES);

    target.storeEntries(segment, 0, 400);
    target.runForMillis(1000);
    assertThat(target.listFiles("spill-")).isEmpty();
    assertThat(target.hasSpace()).isTrue();

    target.disk.setCapacityBytes(Long.MAX_VALUE);
    target.runForMillis(2000);
    assertThat(target.getTotalBytes("wal-")).isEqualTo(target.config.walBytes());
  }

  @Test
  void refusesWalThatExceedsItsFileSystem() {
    configureWal(200, FILE_BYTES);
    target.disk.setTotalBytes(199L * FILE_BYTES);

    assertThatThrownBy(target::start).hasMessageContaining("wal_size=" + 200 * FILE_BYTES);
    assertThat(target.listFiles("wal-")).isEmpty();
  }

  /** The records of 300 files take three blocks of the manifest. */
  @Test
  void usesWholeWalAfterOthersHaveFilledItsFileSystem() {
    configureWal(300, FILE_BYTES);
    target.start();
    target.runForMillis(1500);
    target.disk.setCapacityBytes(target.disk.getUsedBytes());

    target.storeEntries(segment, 0, 12_000);

    assertThat(target.node.collectStatistics().walUsedBytes()).isGreaterThan(150L * FILE_BYTES);
  }

  private void storeAndTrimEntries(int entryCount) {
    for (int index = 0; index < entryCount; index += 50) {
      target.storeEntries(segment, index, index + 49);
      target.publishStream(1, index, segment);
    }
  }

  private void configureWal(int fileCount, int fileBytes) {
    target.config =
        new StorageConfig(
            TargetFixture.NODE,
            DIRECTORY,
            (long) fileCount * fileBytes,
            target.config.spillDirectory(),
            StorageConfig.NO_SPILL_LIMIT,
            fileBytes);
  }
}
