package io.orderbus.audit.check;

import io.orderbus.audit.check.Violation.Promise;
import io.orderbus.audit.history.Event;
import io.orderbus.audit.history.Event.Read;
import io.orderbus.audit.history.Event.ReaderOpened;
import io.orderbus.audit.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The indexed events of a run, and the violations that the checks have found in them. */
final class History {
  private final List<Event> events;
  final Map<Long, Write> writes;
  final Map<ReaderOpened, List<Read>> readsByReader = new LinkedHashMap<>();

  /** Each stream's contents after the last fault: the reference for every other observation. */
  final Map<String, List<Read>> logs = new TreeMap<>();

  final List<Violation> violations = new ArrayList<>();

  /** {@code events} has each process's events in the order in which it recorded them. */
  History(List<Event> events) {
    this.events = events;
    writes = Write.collectWrites(events);
    Map<Long, List<Read>> readsByReaderId = new HashMap<>();
    for (ReaderOpened reader : getEvents(ReaderOpened.class)) {
      List<Read> reads = new ArrayList<>();
      readsByReader.put(reader, reads);
      readsByReaderId.put(reader.readerId(), reads);
      if (reader.kind() == Event.ReaderKind.FINAL) {
        logs.put(reader.stream(), reads);
      }
    }
    for (Read read : getEvents(Read.class)) {
      Objects.requireNonNull(readsByReaderId.get(read.readerId())).add(read);
    }
  }

  <T extends Event> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<Read> getLog(String stream) {
    return logs.getOrDefault(stream, List.of());
  }

  /** Adds a violation unless {@code holds}. The evidence is printed only then. */
  void checkPromise(Promise promise, boolean holds, String problem, Object... evidence) {
    if (!holds) {
      violations.add(new Violation(promise, problem + ": " + List.of(evidence)));
    }
  }
}
