package io.orderbus.transport.tls;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded from files, and again whenever their content changes. While the files are
 * invalid, the last valid value stays. Polling also sees a replaced directory or symbolic link.
 */
public final class FileWatcher<T> implements AutoCloseable {
  /** Reads the files. An exception's message must be fit for the log. */
  @FunctionalInterface
  public interface Loader<T> {
    T load() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(FileWatcher.class);
  private static final long POLL_INTERVAL_MILLIS = 500;

  private final String description;
  private final List<Path> files;
  private final Loader<T> loader;
  private final ScheduledExecutorService thread;
  private volatile T value;
  private Consumer<T> listener = unused -> {};
  private List<ByteBuffer> loadedContents;
  private List<ByteBuffer> polledContents;
  private volatile String lastError = "";

  /**
   * Loads the value, and starts a daemon thread.
   *
   * @param description names the value in the log
   */
  public FileWatcher(String description, List<Path> files, Loader<T> loader) throws IOException {
    this.description = description;
    this.files = List.copyOf(files);
    this.loader = loader;
    loadedContents = readFiles();
    polledContents = loadedContents;
    value = loader.load();
    thread = Executors.newSingleThreadScheduledExecutor(FileWatcher::createThread);
    thread.scheduleWithFixedDelay(
        this::pollFiles, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  public T getValue() {
    return value;
  }

  /** Returns why the files' current content is not in force, if it is invalid. */
  public Optional<String> findError() {
    return Optional.of(lastError).filter(error -> !error.isEmpty());
  }

  /** Passes the current value to {@code newListener}, and each later one on the daemon thread. */
  public synchronized void setListener(Consumer<T> newListener) {
    listener = newListener;
    newListener.accept(value);
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private synchronized void pollFiles() {
    try {
      reloadIfChanged();
    } catch (IOException | RuntimeException | Error e) {
      // Retried at each poll: the cause can be the time or a file mode, which can change alone.
      // The executor would silently end all polls after anything that escapes.
      String error = Objects.requireNonNullElse(e.getMessage(), e.getClass().getSimpleName());
      if (!error.equals(lastError)) {
        LOG.warn("Keeping the previous {}: {}", description, error);
      }
      lastError = error;
    }
  }

  private void reloadIfChanged() throws IOException {
    List<ByteBuffer> previousContents = polledContents;
    polledContents = readFiles();
    if (polledContents.equals(loadedContents)) {
      lastError = "";
      return;
    }
    // Content that differs between two polls is still being written.
    if (!polledContents.equals(previousContents)) {
      return;
    }
    T loadedValue = loader.load();
    if (!polledContents.equals(readFiles())) {
      return; // The loader may have seen other content than polledContents.
    }
    value = loadedValue;
    loadedContents = List.of(); // Until the listener has the value, any content needs a reload.
    listener.accept(value);
    loadedContents = polledContents;
    lastError = "";
    LOG.info("Reloaded the {}", description);
  }

  private List<ByteBuffer> readFiles() {
    List<ByteBuffer> contents = new ArrayList<>();
    for (Path file : files) {
      try {
        contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
      } catch (IOException e) {
        contents.add(ByteBuffer.allocate(0)); // The loader reports the cause.
      }
    }
    return contents;
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "orderbus-file-watcher");
    thread.setDaemon(true);
    return thread;
  }
}
