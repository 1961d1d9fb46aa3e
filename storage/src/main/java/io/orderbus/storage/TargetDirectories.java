package io.orderbus.storage;

import io.orderbus.node.disk.DataDirectory;
import io.orderbus.node.disk.DirectoryMismatchException;
import io.orderbus.node.disk.Disk;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.DiskIds;
import io.orderbus.storage.file.Manifest;
import io.orderbus.storage.file.ManifestFiles;
import io.orderbus.storage.spill.SpillInventory;
import io.orderbus.storage.wal.WalInventory;
import io.orderbus.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A target's data and spill directory. Recovery drops the files that it cannot read from the
 * manifest, and deletes those that the manifest omits. So this first verifies that the directories
 * are the ones that the manifest describes.
 */
final class TargetDirectories implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(TargetDirectories.class);

  /** An operator creates this file in the data directory. It applies to one start. */
  private static final String ACCEPTANCE_FILE = "accept-missing-files";

  /** Likewise. The controllers may then give up the metadata that earlier runs have seen. */
  private static final String METADATA_ACCEPTANCE_FILE = "accept-older-metadata";

  private static final String DISCARD_REMEDY =
      "To discard this target's records instead, empty both directories.";

  private final StorageConfig config;
  private final EventLoop eventLoop;
  private final Disk disk;

  /** The data directory, and the spill directory if that is another one. */
  private final List<DataDirectory> directories = new ArrayList<>();

  private final ManifestFiles files;
  private boolean acceptsOlderMetadata;

  TargetDirectories(StorageConfig config, EventLoop eventLoop, Disk disk) {
    this.config = config;
    this.eventLoop = eventLoop;
    this.disk = disk;
    this.files = new ManifestFiles(disk, config.dataDirectory());
  }

  /**
   * Locks and verifies the directories, or formats them if both are new. Blocks.
   *
   * @throws DirectoryMismatchException if they are not what the manifest describes
   */
  Catalog openCatalog() throws IOException {
    boolean isSpillFormatted = DataDirectory.isFormatted(disk, config.spillDirectory());
    if (isSpillFormatted && !DataDirectory.isFormatted(disk, config.dataDirectory())) {
      throw createMismatch(
          "it has no identity, and spill_directory=%s belongs to another data directory"
              .formatted(config.spillDirectory()),
          DISCARD_REMEDY);
    }
    DataDirectory data = openDirectory(config.dataDirectory());
    Optional<Manifest> manifest = files.read();
    Optional<DiskIds> recordedIds = files.findDiskIds();
    if (manifest.isEmpty()) {
      verifyNoDataFiles();
    } else if (!isSpillFormatted) {
      requireAcceptance("spill_directory=%s has no identity".formatted(config.spillDirectory()));
    }
    boolean isShared = config.spillDirectory().normalize().equals(data.getPath().normalize());
    DataDirectory spill = isShared ? data : openDirectory(config.spillDirectory());
    var diskIds = new DiskIds(data.getDiskId(), spill.getDiskId());
    if (manifest.isPresent()) {
      if (recordedIds.isPresent()) {
        verifyDiskIds(diskIds, recordedIds.get());
        verifyNoNewerFiles(manifest.get());
      }
      verifyListedFiles(manifest.get());
    }
    storeIncarnation(getIncarnation());
    files.setDiskIds(diskIds);
    acceptsOlderMetadata = disk.exists(data.getPath().resolve(METADATA_ACCEPTANCE_FILE));
    return new Catalog(
        disk,
        eventLoop,
        files,
        manifest.orElseGet(() -> createEmptyManifest(data)),
        files.getRecordedStreamVersion());
  }

  /** Refuses a WAL that can never fit, and reserves the manifest's space for its files. Blocks. */
  void prepareWal() throws IOException {
    long totalBytes = disk.getTotalBytes(config.dataDirectory());
    // A file system that does not report its size gives 0.
    if (totalBytes > 0 && config.walBytes() > totalBytes) {
      throw new IOException(
          "wal_size=%d bytes exceeds the %d bytes of its file system. Lower wal_size."
              .formatted(config.walBytes(), totalBytes));
    }
    files.reserveSpace(config.walBytes() / config.walFileBytes(), config.walFileBytes());
  }

  /** Returns whether {@link #openCatalog} has found the operator's acceptance. */
  boolean acceptsOlderMetadata() {
    return acceptsOlderMetadata;
  }

  /** Ends an operator's acceptance, once the durable manifest reflects it. Blocks. */
  void deleteAcceptanceFiles() throws IOException {
    for (String name : List.of(ACCEPTANCE_FILE, METADATA_ACCEPTANCE_FILE)) {
      Path file = config.dataDirectory().resolve(name);
      if (disk.exists(file)) {
        disk.delete(file);
        disk.syncDirectory(config.dataDirectory());
      }
    }
  }

  long getDiskId() {
    return directories.getFirst().getDiskId();
  }

  /** Returns the incarnation that any of the directories has. */
  long getIncarnation() {
    return directories.stream()
        .mapToLong(DataDirectory::getIncarnation)
        .filter(incarnation -> incarnation != Incarnation.UNKNOWN)
        .findFirst()
        .orElse(Incarnation.UNKNOWN);
  }

  /** Binds all directories to {@code incarnation}. Blocks. */
  void storeIncarnation(long incarnation) throws IOException {
    for (DataDirectory directory : directories) {
      directory.storeIncarnation(incarnation);
    }
  }

  @Override
  public void close() throws IOException {
    for (DataDirectory directory : directories) {
      directory.close();
    }
  }

  private DataDirectory openDirectory(Path path) throws IOException {
    directories.add(DataDirectory.open(disk, path, config.node(), eventLoop.getRandom()));
    return directories.getLast();
  }

  private void verifyNoDataFiles() throws IOException {
    for (Path directory : List.of(config.dataDirectory(), config.spillDirectory())) {
      Optional<Path> file = DataDirectory.findDataFile(disk, directory);
      if (file.isPresent()) {
        throw createMismatch(
            "it has no valid manifest, although %s exists".formatted(file.get()), DISCARD_REMEDY);
      }
    }
  }

  private void verifyDiskIds(DiskIds actual, DiskIds recorded) throws IOException {
    if (actual.dataDiskId() != recorded.dataDiskId()) {
      throw createMismatch(
          "it has diskId=%d, but its manifest records diskId=%d"
              .formatted(actual.dataDiskId(), recorded.dataDiskId()),
          DISCARD_REMEDY);
    }
    if (actual.spillDiskId() != recorded.spillDiskId()) {
      String cause =
          "spill_directory=%s has diskId=%d, but the manifest records diskId=%d"
              .formatted(config.spillDirectory(), actual.spillDiskId(), recorded.spillDiskId());
      if (SpillInventory.findFileAfter(disk, config.spillDirectory(), 0).isPresent()) {
        throw createMismatch(cause, "Its spill files belong to another data directory.");
      }
      requireAcceptance(cause);
    }
  }

  private void verifyNoNewerFiles(Manifest manifest) throws IOException {
    Optional<Path> file =
        SpillInventory.findFileAfter(disk, config.spillDirectory(), manifest.lastGeneration());
    if (file.isPresent()) {
      throw createMismatch(
          "it is an older copy, since %s is newer than the manifest".formatted(file.get()),
          DISCARD_REMEDY);
    }
  }

  private void verifyListedFiles(Manifest manifest) throws IOException {
    List<Path> missingFiles = new ArrayList<>();
    missingFiles.addAll(WalInventory.findMissingFiles(disk, config.dataDirectory(), manifest));
    missingFiles.addAll(SpillInventory.findMissingFiles(disk, config.spillDirectory(), manifest));
    if (!missingFiles.isEmpty()) {
      requireAcceptance(
          "%s is missing or incomplete (%d of the manifest's files in all)"
              .formatted(missingFiles.getFirst(), missingFiles.size()));
    }
  }

  private void requireAcceptance(String cause) throws IOException {
    if (!disk.exists(getAcceptanceFile())) {
      throw createMismatch(
          cause,
          "If the files are lost for good, create the file %s to start without them."
              .formatted(getAcceptanceFile()));
    }
    LOG.warn("Starting because {} exists, although {}", getAcceptanceFile(), cause);
  }

  private Path getAcceptanceFile() {
    return config.dataDirectory().resolve(ACCEPTANCE_FILE);
  }

  private static DirectoryMismatchException createMismatch(String cause, String alternative) {
    return new DirectoryMismatchException(
        "%s. Mount the volume, correct the setting or restore the files. %s"
            .formatted(cause, alternative));
  }

  /** A directory that keeps its disk id may have had entries, so its earlier run is damaged. */
  private static Manifest createEmptyManifest(DataDirectory data) {
    int runNumber = data.isNewlyFormatted() ? 0 : 1;
    return new Manifest(0, runNumber, runNumber, 0, List.of(), List.of());
  }
}
