package io.orderbus.audit.check;

import io.orderbus.audit.check.Violation.Promise;
import io.orderbus.audit.history.Event;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs every check on the events of a run. */
public final class Checker {
  private Checker() {}

  /** The {@code statistics} show how much was checked, and how near the time limits were. */
  public record Verdict(List<Violation> violations, Map<String, Long> statistics) {}

  public static Verdict checkEvents(List<Event> events) {
    History history = new History(events);
    Map<String, Long> statistics = new TreeMap<>();
    for (Event event : events) {
      String name =
          event instanceof Event.Answered answer
              ? (answer.result() + " " + answer.reason()).strip()
              : event.getClass().getSimpleName();
      statistics.merge("events: " + name, 1L, Long::sum);
    }
    for (Event.Failure failure : history.getEvents(Event.Failure.class)) {
      history.checkPromise(Promise.NO_FAILURE, false, "failure", failure);
    }
    history.checkPromise(
        Promise.COMPLETE_HISTORY, !history.writes.isEmpty(), "no write was recorded");
    LogChecks.checkLogs(history);
    ProducerChecks.checkProducers(history);
    ReadChecks.checkReads(history);
    new TimingChecks(history, statistics).checkTiming();
    return new Verdict(history.violations, statistics);
  }
}
