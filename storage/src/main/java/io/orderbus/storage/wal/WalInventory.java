package io.orderbus.storage.wal;

import io.orderbus.node.disk.Disk;
import io.orderbus.storage.file.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Compares the WAL files of a directory with a manifest. Blocking and read-only. */
public final class WalInventory {
  private WalInventory() {}

  /** Returns the WAL files of {@code manifest} that {@code directory} lacks. */
  public static List<Path> findMissingFiles(Disk disk, Path directory, Manifest manifest)
      throws IOException {
    List<Path> existingFiles = disk.listNames(directory).stream().map(directory::resolve).toList();
    return manifest.walFiles().stream()
        .map(record -> WalFile.resolvePath(directory, record.fileNumber()))
        .filter(file -> !existingFiles.contains(file))
        .toList();
  }
}
