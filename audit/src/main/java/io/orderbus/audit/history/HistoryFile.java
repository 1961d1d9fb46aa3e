package io.orderbus.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.json.JsonMapper;

/** The events of one process, as JSON lines. Unbuffered, so SIGKILL loses none. Thread-safe. */
public final class HistoryFile {
  private static final JsonMapper MAPPER = new JsonMapper();

  private final FileOutputStream output;
  private final AtomicLong nextId;

  public HistoryFile(Path directory, int processNumber) {
    nextId = new AtomicLong(Event.getFirstId(processNumber));
    try {
      output = new FileOutputStream(getPath(directory, processNumber).toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an id that is unique in the run, and higher than this process's earlier ones. */
  public long createId() {
    return nextId.getAndIncrement();
  }

  public void appendEvent(Event event) {
    byte[] line = (MAPPER.writeValueAsString(event) + "\n").getBytes(UTF_8);
    try {
      output.write(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a process's events, without a last line that SIGKILL truncated. */
  public static List<Event> readEvents(Path directory, int processNumber) {
    Path file = getPath(directory, processNumber);
    List<Event> events = new ArrayList<>();
    try {
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      int lineStart = 0;
      for (int index = 0; index < bytes.length; index++) {
        if (bytes[index] == '\n') {
          events.add(MAPPER.readValue(bytes, lineStart, index - lineStart, Event.class));
          lineStart = index + 1;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return events;
  }

  private static Path getPath(Path directory, int processNumber) {
    return directory.resolve("history-" + processNumber + ".jsonl");
  }
}
