package io.orderbus.audit.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  @Test
  void readsEveryEventBeforeTruncatedLine(@TempDir Path directory) throws IOException {
    List<Event> events =
        List.of(
            new Event.Answered(1, 2, Event.Result.REJECTED, Event.NONE, "FENCED"),
            new Event.Read(3, 4, 5, 6, 7, 8, true),
            new Event.Failure(9, "two\nlines"));
    events.forEach(new HistoryFile(directory, 1)::appendEvent);
    Files.writeString(directory.resolve("history-1.jsonl"), "{\"@ty", StandardOpenOption.APPEND);

    assertThat(HistoryFile.readEvents(directory, 1)).isEqualTo(events);
  }
}
