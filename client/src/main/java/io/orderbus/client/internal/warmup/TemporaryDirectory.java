package io.orderbus.client.internal.warmup;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory that only its owner can read. If a process is killed before it closes one, a later
 * process of the same user removes it.
 */
public final class TemporaryDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TemporaryDirectory.class);
  private static final String PREFIX = "orderbus-warm-up-";

  /** Exceeds the timeout of every warm-up. */
  private static final Duration STALE_AGE = Duration.ofMinutes(2);

  private final Path path;
  private final Thread shutdownHook = new Thread(this::deleteAtShutdown, "orderbus-cleanup");

  /** Creates a directory in {@code java.io.tmpdir}. */
  public TemporaryDirectory() throws IOException {
    this(Path.of(System.getProperty("java.io.tmpdir")));
  }

  TemporaryDirectory(Path parent) throws IOException {
    path = Files.createTempDirectory(parent, PREFIX);
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent, PREFIX + "*")) {
      siblings.forEach(this::deleteIfStale);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    deleteTree(path);
  }

  private void deleteAtShutdown() {
    try {
      deleteTree(path);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("cannot remove {}, which is still in use", path, e);
    }
  }

  private void deleteIfStale(Path sibling) {
    try {
      Instant modified = Files.getLastModifiedTime(sibling, LinkOption.NOFOLLOW_LINKS).toInstant();
      if (modified.isBefore(Instant.now().minus(STALE_AGE))
          && Files.getOwner(sibling, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
        deleteTree(sibling);
      }
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("cannot remove {}, which another process may be removing", sibling, e);
    }
  }

  private static void deleteTree(Path root) throws IOException {
    List<Path> paths;
    try (Stream<Path> tree = Files.walk(root)) {
      paths = tree.sorted(Comparator.reverseOrder()).toList();
    }
    for (Path child : paths) {
      Files.deleteIfExists(child);
    }
  }
}
