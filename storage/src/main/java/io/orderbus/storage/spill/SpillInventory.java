package io.orderbus.storage.spill;

import io.orderbus.node.disk.Disk;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest;
import io.orderbus.storage.file.Manifest.SpillRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Compares the spill files of a directory with a manifest. Blocking and read-only. */
public final class SpillInventory {
  private SpillInventory() {}

  /** Returns the spill files of {@code manifest} that are missing or too short. */
  public static List<Path> findMissingFiles(Disk disk, Path directory, Manifest manifest)
      throws IOException {
    FileWindow window = new FileWindow(disk);
    List<Path> missingFiles = new ArrayList<>();
    for (SpillRecord record : manifest.spillFiles()) {
      SpillFile file = new SpillFile(directory, record);
      try (FileWindow.Reader reader = window.openReader(file.getReadAccess())) {
        if (reader.getSize() < record.sizeBytes()) {
          missingFiles.add(file.getPath());
        }
      }
    }
    return missingFiles;
  }

  /** Returns a spill file of {@code directory} whose generation exceeds {@code generation}. */
  public static Optional<Path> findFileAfter(Disk disk, Path directory, long generation)
      throws IOException {
    return disk.listNames(directory).stream()
        .filter(name -> SpillFile.parseName(name).orElse(0L) > generation)
        .findFirst()
        .map(directory::resolve);
  }
}
