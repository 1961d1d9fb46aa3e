package io.orderbus.rig.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * Objects as files in one directory, with a sorted index in memory. An object appears atomically
 * and survives the death of the process. Nothing is synced: no fault drops this store's page cache,
 * and syncs would compete with the disks under test. Thread-safe.
 */
final class Bucket {
  /** Writes the content of one object. */
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private static final String OBJECT_PREFIX = "object-";
  private static final int MAX_FILE_NAME_LENGTH = 255;

  private final Path directory;
  private final NavigableMap<String, Long> sizesByKey = new ConcurrentSkipListMap<>();

  /** Opens or creates the bucket, and deletes the uploads that were incomplete at a crash. */
  Bucket(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.startsWith(OBJECT_PREFIX)) {
          String key = URLDecoder.decode(name.substring(OBJECT_PREFIX.length()), UTF_8);
          sizesByKey.put(key, Files.size(file));
        } else {
          Files.delete(file);
        }
      }
    }
  }

  void putObject(String key, boolean requireAbsent, ContentWriter writer) throws IOException {
    Path file = getFile(key);
    Path upload = Files.createTempFile(directory, "upload-", "");
    try {
      try (OutputStream output = Files.newOutputStream(upload)) {
        writer.writeContent(output);
      }
      synchronized (this) {
        if (requireAbsent && sizesByKey.containsKey(key)) {
          throw new S3Error(412, "PreconditionFailed", "key=" + key + " exists");
        }
        Files.move(upload, file, ATOMIC_MOVE);
        sizesByKey.put(key, Files.size(file));
      }
    } finally {
      Files.deleteIfExists(upload);
    }
  }

  synchronized void deleteObject(String key) throws IOException {
    sizesByKey.remove(key);
    Files.deleteIfExists(getFile(key));
  }

  FileChannel openObject(String key) throws IOException {
    if (!sizesByKey.containsKey(key)) {
      throw new S3Error(404, "NoSuchKey", "key=" + key + " does not exist");
    }
    return FileChannel.open(getFile(key));
  }

  /** Returns the first {@code maxCount} keys above {@code startAfter}, with their sizes. */
  List<Map.Entry<String, Long>> listObjects(String prefix, String startAfter, int maxCount) {
    NavigableMap<String, Long> candidates =
        startAfter.compareTo(prefix) < 0
            ? sizesByKey.tailMap(prefix, true)
            : sizesByKey.tailMap(startAfter, false);
    return candidates.entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .limit(maxCount)
        .toList();
  }

  private Path getFile(String key) {
    String name = OBJECT_PREFIX + URLEncoder.encode(key, UTF_8);
    if (name.length() > MAX_FILE_NAME_LENGTH) {
      throw new S3Error(400, "KeyTooLongError", "key=" + key + " does not fit in a file name");
    }
    return directory.resolve(name);
  }
}
