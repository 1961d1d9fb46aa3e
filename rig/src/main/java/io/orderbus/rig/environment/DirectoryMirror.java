package io.orderbus.rig.environment;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An incremental copy of a directory tree. An update copies only the files that changed since the
 * last one, and is exact if the source does not change while it runs. Not thread-safe.
 */
final class DirectoryMirror {
  /**
   * A write sets the modification time before it stores its data. So the copy of a file that was
   * modified this recently may be incomplete, and is made again by the next update.
   */
  private static final Duration MAX_WRITE_DURATION = Duration.ofSeconds(1);

  private record FileVersion(Object inode, long size, FileTime modificationTime) {}

  private final Path sourceDirectory;
  private final Path destinationDirectory;
  private final Map<Path, FileVersion> copiedVersions = new HashMap<>();

  DirectoryMirror(Path sourceDirectory, Path destinationDirectory) {
    this.sourceDirectory = sourceDirectory;
    this.destinationDirectory = destinationDirectory;
  }

  void updateCopy() {
    try {
      Files.walkFileTree(sourceDirectory, new CopyVisitor());
      deleteRemovedFiles();
    } catch (IOException e) {
      throw new EnvironmentException(
          "cannot copy " + sourceDirectory + " to " + destinationDirectory, e);
    }
  }

  private void deleteRemovedFiles() throws IOException {
    try (Stream<Path> copies = Files.walk(destinationDirectory)) {
      for (Path copy : copies.sorted(Comparator.reverseOrder()).toList()) {
        Path source = sourceDirectory.resolve(destinationDirectory.relativize(copy));
        if (Files.notExists(source)) {
          Files.delete(copy);
          copiedVersions.remove(source);
        }
      }
    }
  }

  private Path getCopyPath(Path source) {
    return destinationDirectory.resolve(sourceDirectory.relativize(source));
  }

  private final class CopyVisitor extends SimpleFileVisitor<Path> {
    @Override
    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
        throws IOException {
      Files.createDirectories(getCopyPath(directory));
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
      FileVersion version =
          new FileVersion(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
      if (version.equals(copiedVersions.get(file))) {
        return FileVisitResult.CONTINUE;
      }
      copiedVersions.remove(file);
      Instant copyTime = Instant.now();
      try {
        Files.copy(file, getCopyPath(file), REPLACE_EXISTING);
      } catch (NoSuchFileException e) {
        return visitFileFailed(file, e);
      }
      if (version.modificationTime().toInstant().plus(MAX_WRITE_DURATION).isBefore(copyTime)) {
        copiedVersions.put(file, version);
      }
      return FileVisitResult.CONTINUE;
    }

    /** The owner of the source directory may delete a file at any time. */
    @Override
    public FileVisitResult visitFileFailed(Path file, IOException exception) throws IOException {
      if (exception instanceof NoSuchFileException) {
        return FileVisitResult.CONTINUE;
      }
      throw exception;
    }
  }
}
