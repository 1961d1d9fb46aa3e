package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryMismatchTest {
  private static final Path DATA = Path.of("/data");
  private static final Path SPILL = Path.of("/spill");
  private static final int LAST_INDEX = 2000;

  private final TargetFixture target = new TargetFixture(1, StorageConfig.NO_SPILL_LIMIT);
  private final SimulatedDisk disk = target.disk;
  private final TestSegment segment = TestSegment.create(1, 1, 0);
  private Map<Path, ByteBuffer> earlyFiles;
  private Map<Path, ByteBuffer> currentFiles;

  @BeforeEach
  void storeBacklog() throws IOException {
    startTarget(Path.of("/previous-data"), Path.of("/previous-spill"));
    target.stop(true);
    startTarget(DATA, SPILL);
    target.runForMillis(100);
    earlyFiles = readFiles();
    target.storeEntries(segment, 0, LAST_INDEX);
    target.runForMillis(100);
    target.stop(true);
    currentFiles = readFiles();
  }

  @ParameterizedTest
  @CsvSource({
    "/data, /empty, spill_directory=/empty has no identity",
    "/data, /previous-spill, spill_directory=/previous-spill has diskId=",
    "/data, /data, spill_directory=/data has diskId=",
    "/previous-data, /spill, spill_directory=/spill has diskId=",
    "/empty, /spill, spill_directory=/spill belongs to another data directory",
    "/spill, /data, no valid manifest"
  })
  void refusesOtherDirectoriesUntilReverted(Path data, Path spill, String expectedCause)
      throws IOException {
    verifyRefusal(data, spill, expectedCause);

    verifyBacklog(DATA, SPILL);
  }

  @ParameterizedTest
  @CsvSource({"/data, is newer than the manifest", "/spill, missing or incomplete"})
  void refusesOlderCopyOfOneDirectoryUntilReverted(Path directory, String expectedCause)
      throws IOException {
    replaceDirectory(directory, earlyFiles, directory);
    verifyRefusal(DATA, SPILL, expectedCause);

    replaceDirectory(directory, currentFiles, directory);
    verifyBacklog(DATA, SPILL);
  }

  @ParameterizedTest
  @CsvSource({
    "spill-, missing or incomplete",
    "wal-, missing or incomplete",
    "manifest, no valid manifest",
    "identity, no valid identity file"
  })
  void refusesMissingFilesUntilRestored(String namePrefix, String expectedCause)
      throws IOException {
    target.listFiles(namePrefix).forEach(disk::eraseFile);
    verifyRefusal(DATA, SPILL, expectedCause);

    replaceDirectory(DATA, currentFiles, DATA);
    replaceDirectory(SPILL, currentFiles, SPILL);
    verifyBacklog(DATA, SPILL);
  }

  @Test
  void refusesIncompleteCopyOfSpillDirectoryUntilReverted() throws IOException {
    Path copy = Path.of("/copy");
    replaceDirectory(copy, currentFiles, SPILL);
    try (DiskFile file = disk.open(target.listFiles("spill-").getFirst(), Disk.Mode.READ_WRITE)) {
      file.truncate(Disk.BLOCK_BYTES);
    }
    verifyRefusal(DATA, copy, "missing or incomplete");

    verifyBacklog(DATA, SPILL);
  }

  @Test
  void opensDirectoriesThatHaveMovedWithTheirFiles() throws IOException {
    replaceDirectory(Path.of("/new-data"), currentFiles, DATA);
    replaceDirectory(Path.of("/new-spill"), currentFiles, SPILL);

    verifyBacklog(Path.of("/new-data"), Path.of("/new-spill"));
  }

  @Test
  void keepsWalAfterLossOfSpillDirectoryIsAcceptedForOneStart() throws IOException {
    target.acceptMissingFiles();

    startTarget(DATA, Path.of("/new-spill"));

    assertThat(target.getStatus(segment).intact()).isFalse();
    assertThat(target.findMissingIndexes(segment, LAST_INDEX - 100, LAST_INDEX)).isEmpty();
    target.restart();
    target.stop(true);
    verifyRefusal(DATA, Path.of("/empty"), "has no identity");
  }

  private void startTarget(Path data, Path spill) {
    target.config =
        new StorageConfig(
            TargetFixture.NODE,
            data,
            target.config.walBytes(),
            spill,
            StorageConfig.NO_SPILL_LIMIT,
            TargetFixture.FILE_BYTES);
    target.start();
  }

  /** Starts twice, as a service manager would, and requires that no file changes. */
  private void verifyRefusal(Path data, Path spill, String expectedCause) throws IOException {
    Map<Path, ByteBuffer> expectedFiles = readFiles();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> startTarget(data, spill))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining(expectedCause);
    }
    assertThat(readFiles()).isEqualTo(expectedFiles);
  }

  private void verifyBacklog(Path data, Path spill) {
    startTarget(data, spill);
    assertThat(target.getStatus(segment).intact()).isTrue();
    assertThat(target.findMissingIndexes(segment, 0, LAST_INDEX)).isEmpty();
  }

  private Map<Path, ByteBuffer> readFiles() throws IOException {
    Map<Path, ByteBuffer> files = new TreeMap<>();
    for (Path file : disk.listFiles()) {
      files.put(file, ByteBuffer.wrap(disk.readFile(file)));
    }
    return files;
  }

  /** Gives {@code directory} exactly the files that {@code source} has in {@code files}. */
  private void replaceDirectory(Path directory, Map<Path, ByteBuffer> files, Path source)
      throws IOException {
    disk.createDirectories(directory);
    disk.listFiles().stream().filter(file -> file.startsWith(directory)).forEach(disk::eraseFile);
    for (Map.Entry<Path, ByteBuffer> file : files.entrySet()) {
      if (file.getKey().startsWith(source)) {
        disk.replaceFile(
            directory.resolve(file.getKey().getFileName()), file.getValue().duplicate());
      }
    }
  }
}
