package io.orderbus.server.warmup;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.IoThread;
import io.orderbus.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Files on the heap, for one node that never restarts. All I/O runs on that node's event loop. */
public final class MemoryDisk implements Disk {
  private final Map<Path, MemoryFile> files = new HashMap<>();

  @Override
  public DiskFile open(Path file, Mode mode) {
    return files.computeIfAbsent(file, _ -> new MemoryFile());
  }

  @Override
  public boolean exists(Path path) {
    return files.containsKey(path);
  }

  @Override
  public List<String> listNames(Path directory) {
    return files.keySet().stream()
        .filter(file -> directory.equals(file.getParent()))
        .map(file -> String.valueOf(file.getFileName()))
        .sorted()
        .toList();
  }

  @Override
  public void createDirectories(Path directory) {}

  @Override
  public void delete(Path file) {
    files.remove(file);
  }

  @Override
  public void rename(Path source, Path target) {
    files.put(target, Objects.requireNonNull(files.remove(source)));
  }

  @Override
  public void syncDirectory(Path directory) {}

  @Override
  public long getFreeBytes(Path directory) {
    return Integer.MAX_VALUE;
  }

  @Override
  public long getTotalBytes(Path directory) {
    return Long.MAX_VALUE;
  }

  @Override
  public Optional<Closeable> tryLock(Path file) {
    return Optional.of(() -> {});
  }

  @Override
  public IoThread startThread(String name, EventLoop eventLoop) {
    return new IoThread() {
      @Override
      public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
        eventLoop.execute(
            () -> {
              try {
                onSuccess.accept(task.run());
              } catch (IOException e) {
                onFailure.accept(e);
              }
            });
      }

      @Override
      public void close() {}
    };
  }

  private static final class MemoryFile implements DiskFile {
    private byte[] contents = new byte[0];

    @Override
    public int read(ByteBuffer destination, long position) {
      int start = (int) Math.min(position, contents.length);
      int length = Math.min(destination.remaining(), contents.length - start);
      destination.put(contents, start, length);
      return length;
    }

    @Override
    public void write(ByteBuffer source, long position) {
      int end = Math.toIntExact(position + source.remaining());
      if (end > contents.length) {
        contents = Arrays.copyOf(contents, end);
      }
      source.get(contents, (int) position, source.remaining());
    }

    @Override
    public void sync() {}

    @Override
    public long getSize() {
      return contents.length;
    }

    @Override
    public void truncate(long size) {
      contents = Arrays.copyOf(contents, (int) Math.min(size, contents.length));
    }

    @Override
    public void close() {}
  }
}
