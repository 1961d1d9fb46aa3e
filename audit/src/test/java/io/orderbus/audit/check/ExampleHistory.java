package io.orderbus.audit.check;

import static io.orderbus.audit.history.Event.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.audit.history.Event;
import io.orderbus.audit.history.Event.Answered;
import io.orderbus.audit.history.Event.Condition;
import io.orderbus.audit.history.Event.EndOffset;
import io.orderbus.audit.history.Event.OpenRequested;
import io.orderbus.audit.history.Event.Period;
import io.orderbus.audit.history.Event.Positioned;
import io.orderbus.audit.history.Event.Queried;
import io.orderbus.audit.history.Event.Read;
import io.orderbus.audit.history.Event.ReaderKind;
import io.orderbus.audit.history.Event.ReaderOpened;
import io.orderbus.audit.history.Event.Result;
import io.orderbus.audit.history.Event.Sent;
import io.orderbus.audit.history.Event.Stopped;
import io.orderbus.audit.history.Event.Transmitted;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A correct history that tests modify. The gateway commits write 1 (two records) and write 2, and
 * its write 3 is unknown and then rejected. One matcher instance commits write 4, a second commits
 * write 5, and the first then has write 6 rejected.
 */
final class ExampleHistory {
  static final String STREAM = "orders";
  static final long SECOND = 1_000_000_000L;
  static final long GATEWAY = 101;
  static final long OLD_MATCHER = 102;
  static final long NEW_MATCHER = 103;
  static final long TAIL_READER = 201;
  static final long FINAL_READER = 202;

  final List<Event> events =
      new ArrayList<>(
          List.of(
              new OpenRequested(1, GATEWAY, "a", STREAM, "gateway"),
              new Positioned(2, GATEWAY, 1, 0, NONE),
              new Sent(10, 1, GATEWAY, 2, NONE),
              new Transmitted(11, 1, 1, 1),
              new Answered(12, 1, Result.COMMITTED, 0, ""),
              new Sent(20, 2, GATEWAY, 1, NONE),
              new Transmitted(21, 2, 1, 3),
              new Answered(22, 2, Result.COMMITTED, 2, ""),
              new EndOffset(23, 24, STREAM, 3),
              new Sent(30, 3, GATEWAY, 1, NONE),
              new Transmitted(31, 3, 1, 4),
              new Answered(32, 3, Result.UNKNOWN, NONE, ""),
              new Answered(33, 3, Result.REJECTED, NONE, "EPOCH_ENDED"),
              new Queried(34, 3, NONE),
              new OpenRequested(35, OLD_MATCHER, "b", STREAM, "matcher"),
              new Positioned(36, OLD_MATCHER, 5, 0, NONE),
              new Sent(40, 4, OLD_MATCHER, 1, 1),
              new Transmitted(41, 4, 5, 1),
              new Answered(42, 4, Result.COMMITTED, 3, ""),
              new OpenRequested(45, NEW_MATCHER, "c", STREAM, "matcher"),
              new Positioned(46, NEW_MATCHER, 7, 1, 1),
              new Sent(50, 5, NEW_MATCHER, 1, 2),
              new Transmitted(51, 5, 7, 2),
              new Answered(52, 5, Result.COMMITTED, 4, ""),
              new Sent(60, 6, OLD_MATCHER, 1, 2),
              new Answered(62, 6, Result.REJECTED, NONE, "FENCED"),
              new ReaderOpened(TAIL_READER, ReaderKind.TAIL, "a", STREAM, 2),
              new Read(70, TAIL_READER, 2, 1000, 2, 0, true),
              new Period(Condition.LOADED, "a", 0, 5 * SECOND),
              new Stopped(80, 0),
              new ReaderOpened(FINAL_READER, ReaderKind.FINAL, "", STREAM, 0)));

  ExampleHistory() {
    setFinalLog("1.0 1.1 2.0 4.0 5.0");
  }

  /** Sets the final log to records of the form {@code WRITE_ID.RECORD_INDEX}. */
  void setFinalLog(String records) {
    events.removeIf(event -> event instanceof Read read && read.readerId() == FINAL_READER);
    long offset = 0;
    for (String record : records.split(" ")) {
      String[] parts = record.split("\\.");
      long writeId = Long.parseLong(parts[0]);
      events.add(
          new Read(90, FINAL_READER, offset++, 1000, writeId, Integer.parseInt(parts[1]), true));
    }
  }

  /** Replaces the one event that {@code selector} accepts. */
  void replaceEvent(Predicate<Event> selector, Event replacement) {
    List<Event> matches = events.stream().filter(selector).toList();
    assertThat(matches).hasSize(1);
    events.set(events.indexOf(matches.getFirst()), replacement);
  }

  void addEvents(Event... addedEvents) {
    events.addAll(List.of(addedEvents));
  }
}
