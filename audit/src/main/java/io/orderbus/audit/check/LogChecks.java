package io.orderbus.audit.check;

import io.orderbus.audit.check.Violation.Promise;
import io.orderbus.audit.history.Event;
import io.orderbus.audit.history.Event.Answered;
import io.orderbus.audit.history.Event.Queried;
import io.orderbus.audit.history.Event.Read;
import io.orderbus.audit.history.Event.Result;
import io.orderbus.audit.history.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares the final logs with the writes, their results and their queried outcomes. */
final class LogChecks {
  private LogChecks() {}

  static void checkLogs(History history) {
    Map<Long, Long> offsetsByWriteId = new HashMap<>();
    history.logs.forEach((stream, log) -> checkLog(history, stream, log, offsetsByWriteId));
    Set<Integer> stoppedProcesses =
        history.getEvents(Event.Stopped.class).stream()
            .map(Event.Stopped::processNumber)
            .collect(Collectors.toSet());
    history.writes.forEach(
        (writeId, write) -> {
          checkOutcome(history, write, offsetsByWriteId.getOrDefault(writeId, Event.NONE));
          // A killed process reports no final outcome, and neither does a closed matcher.
          boolean mustResolve =
              write.sent.cursor() == Event.NONE
                  && stoppedProcesses.contains(Event.getProcessNumber(writeId));
          checkAnswerSequence(history, write, mustResolve);
        });
  }

  private static void checkLog(
      History history, String stream, List<Read> log, Map<Long, Long> offsetsByWriteId) {
    for (int index = 0; index < log.size(); index++) {
      Read read = log.get(index);
      Write write = history.writes.get(read.writeId());
      if (write == null
          || !write.instance.stream().equals(stream)
          || read.recordIndex() >= write.sent.recordCount()) {
        history.checkPromise(Promise.INTEGRITY, false, "record was never sent", stream, read);
        continue;
      }
      if (read.recordIndex() == 0) {
        boolean isFirst = offsetsByWriteId.putIfAbsent(read.writeId(), read.offset()) == null;
        history.checkPromise(Promise.EXACTLY_ONCE, isFirst, "write is repeated", read, write);
      }
      boolean isLast = read.recordIndex() == write.sent.recordCount() - 1;
      history.checkPromise(
          Promise.ATOMIC_BATCH,
          (read.recordIndex() == 0 || hasNeighbor(log, index, -1))
              && (isLast || hasNeighbor(log, index, 1)),
          "batch is not contiguous and complete",
          read,
          write);
    }
  }

  private static boolean hasNeighbor(List<Read> log, int index, int distance) {
    int neighborIndex = index + distance;
    return neighborIndex >= 0
        && neighborIndex < log.size()
        && log.get(neighborIndex).writeId() == log.get(index).writeId()
        && log.get(neighborIndex).recordIndex() == log.get(index).recordIndex() + distance;
  }

  private static void checkOutcome(History history, Write write, long logOffset) {
    boolean isAbsent = logOffset == Event.NONE;
    history.checkPromise(
        Promise.REJECTION_IS_FINAL,
        isAbsent || (write.accepted && write.transmitted != null),
        "write that was not accepted or not transmitted is at offset",
        logOffset,
        write);
    for (Answered answer : write.answers) {
      if (answer.result() == Result.COMMITTED) {
        history.checkPromise(
            Promise.DURABILITY,
            !isAbsent && answer.offset() == logOffset,
            "acknowledged write is at offset",
            logOffset,
            write);
      } else if (answer.result() == Result.REJECTED) {
        history.checkPromise(
            Promise.REJECTION_IS_FINAL, isAbsent, "rejected write is at offset", logOffset, write);
      }
    }
    for (Queried query : write.queries) {
      history.checkPromise(
          Promise.OUTCOME,
          query.offset() == logOffset,
          "queried outcome differs from offset",
          logOffset,
          write);
    }
    history.checkPromise(
        Promise.COMPLETE_HISTORY,
        write.transmitted == null || !write.wasInDoubt() || !write.queries.isEmpty(),
        "write in doubt was never queried",
        write);
  }

  /** The legal sequences are a final result, and unknown followed by a final result. */
  private static void checkAnswerSequence(History history, Write write, boolean mustResolve) {
    List<Answered> answers = write.answers;
    if (answers.isEmpty()) {
      return;
    }
    boolean endsUnknown = answers.getLast().result() == Result.UNKNOWN;
    int expectedCount = write.wasInDoubt() && !endsUnknown ? 2 : 1;
    history.checkPromise(
        Promise.OUTCOME,
        write.accepted && answers.size() == expectedCount,
        "write has too many results",
        write);
    history.checkPromise(
        Promise.OUTCOME, !(endsUnknown && mustResolve), "write has no final outcome", write);
    history.checkPromise(
        Promise.OUTCOME,
        !write.wasInDoubt() || write.transmitted != null,
        "unknown write was never transmitted",
        write);
  }
}
