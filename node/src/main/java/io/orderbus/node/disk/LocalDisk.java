package io.orderbus.node.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.orderbus.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The operating system's file systems. */
public final class LocalDisk implements Disk {
  private static final OpenOption DIRECT = getDirectOption();

  // Closing any descriptor of a file releases the process's POSIX lock on it, so a file that this
  // process has locked must not be opened again. The map also keeps the channel from being closed
  // by the garbage collector.
  private static final Map<Path, FileChannel> LOCKED_FILES = new ConcurrentHashMap<>();

  @Override
  public DiskFile open(Path file, Mode mode) throws IOException {
    FileChannel channel =
        switch (mode) {
          case READ -> FileChannel.open(file, READ);
          case DIRECT_READ -> FileChannel.open(file, READ, DIRECT);
          case READ_WRITE -> FileChannel.open(file, READ, WRITE, CREATE);
          case DIRECT_WRITE -> FileChannel.open(file, READ, WRITE, CREATE, DIRECT);
          case DIRECT_SYNC -> FileChannel.open(file, READ, WRITE, CREATE, DSYNC, DIRECT);
        };
    return new LocalFile(file, channel);
  }

  @Override
  public boolean exists(Path path) {
    // Unlike Files.exists, this does not report an inaccessible file as missing.
    return !Files.notExists(path);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    }
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    Path realPath = Files.createDirectories(directory).toRealPath();
    Object device = Files.getAttribute(realPath, "unix:dev");
    // An existing directory may be just as new: mkdir syncs nothing, and a process can be killed
    // here.
    for (Path parent = realPath.getParent();
        parent != null
            && Files.isReadable(parent)
            && device.equals(Files.getAttribute(parent, "unix:dev"));
        parent = parent.getParent()) {
      syncDirectory(parent);
    }
  }

  @Override
  public void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public long getFreeBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public long getTotalBytes(Path directory) {
    return directory.toFile().getTotalSpace();
  }

  @Override
  public Optional<Closeable> tryLock(Path file) throws IOException {
    Path key = file.resolveSibling("").toRealPath().resolve(String.valueOf(file.getFileName()));
    synchronized (LocalDisk.class) {
      if (LOCKED_FILES.containsKey(key)) {
        return Optional.empty();
      }
      FileChannel channel = FileChannel.open(file, WRITE, CREATE);
      if (channel.tryLock() == null) {
        channel.close();
        return Optional.empty();
      }
      LOCKED_FILES.put(key, channel);
      return Optional.of(
          () -> {
            channel.close();
            LOCKED_FILES.remove(key);
          });
    }
  }

  @Override
  public IoThread startThread(String name, EventLoop eventLoop) {
    return new LocalIoThread(name, eventLoop);
  }

  // A static reference to this JDK-specific option causes a warning that cannot be suppressed.
  private static OpenOption getDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no O_DIRECT option", e);
    }
  }

  private record LocalFile(Path path, FileChannel channel) implements DiskFile {
    @Override
    public int read(ByteBuffer destination, long position) throws IOException {
      int byteCount = 0;
      while (destination.hasRemaining()) {
        int readCount = channel.read(destination, position + byteCount);
        byteCount += Math.max(readCount, 0);
        // Direct I/O rejects another read at the unaligned end of a file.
        if (readCount < 0
            || (destination.hasRemaining() && position + byteCount >= channel.size())) {
          break;
        }
      }
      return byteCount;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      long nextPosition = position;
      while (source.hasRemaining()) {
        nextPosition += channel.write(source, nextPosition);
      }
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    @Override
    public String toString() {
      return path.toString();
    }
  }
}
