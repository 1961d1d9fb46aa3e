package io.orderbus.audit.check;

import io.orderbus.audit.check.Violation.Promise;
import io.orderbus.audit.history.Event;
import io.orderbus.audit.history.Event.Answered;
import io.orderbus.audit.history.Event.EndOffset;
import io.orderbus.audit.history.Event.Read;
import io.orderbus.audit.history.Event.ReaderOpened;
import io.orderbus.audit.history.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Compares every read and every end offset with the final logs. */
final class ReadChecks {
  /** At {@code time}, some client knew that the stream had reached {@code endOffset}. */
  private record LowerBound(long time, long endOffset) {}

  private ReadChecks() {}

  static void checkReads(History history) {
    history.readsByReader.forEach((reader, reads) -> checkReader(history, reader, reads));
    for (String stream : history.logs.keySet()) {
      checkEndOffsets(history, stream);
    }
  }

  private static void checkReader(History history, ReaderOpened reader, List<Read> reads) {
    List<Read> log = history.getLog(reader.stream());
    long expectedOffset = reader.fromOffset();
    long lastTimestampMicros = 0;
    for (Read read : reads) {
      history.checkPromise(Promise.INTEGRITY, read.intact(), "payload is corrupt", reader, read);
      history.checkPromise(
          Promise.READER_PREFIX,
          read.offset() == expectedOffset,
          "offset is skipped or repeated",
          reader,
          read);
      history.checkPromise(
          Promise.READER_PREFIX,
          read.offset() < log.size() && isSameRecord(read, log.get((int) read.offset())),
          "record differs from the final log",
          reader,
          read);
      history.checkPromise(
          Promise.TIMESTAMP_ORDER,
          read.timestampMicros() >= lastTimestampMicros,
          "timestamp decreases",
          reader,
          read);
      expectedOffset = read.offset() + 1;
      lastTimestampMicros = read.timestampMicros();
    }
  }

  private static boolean isSameRecord(Read first, Read second) {
    return first.writeId() == second.writeId()
        && first.recordIndex() == second.recordIndex()
        && first.timestampMicros() == second.timestampMicros();
  }

  private static void checkEndOffsets(History history, String stream) {
    List<Read> log = history.getLog(stream);
    List<EndOffset> queries =
        history.getEvents(EndOffset.class).stream()
            .filter(query -> query.stream().equals(stream))
            .sorted(Comparator.comparingLong(EndOffset::requestTime))
            .toList();
    List<LowerBound> bounds = collectLowerBounds(history, stream, queries);
    int boundIndex = 0;
    long minOffset = 0;
    for (EndOffset query : queries) {
      while (boundIndex < bounds.size() && bounds.get(boundIndex).time() < query.requestTime()) {
        minOffset = Math.max(minOffset, bounds.get(boundIndex++).endOffset());
      }
      history.checkPromise(
          Promise.END_OFFSET,
          query.offset() >= minOffset,
          "end offset is below what a client knew before the request",
          query,
          minOffset);
      Write lastWrite =
          query.offset() > 0 && query.offset() <= log.size()
              ? history.writes.get(log.get((int) query.offset() - 1).writeId())
              : null;
      history.checkPromise(
          Promise.END_OFFSET,
          query.offset() == 0 || (lastWrite != null && lastWrite.sent.time() < query.time()),
          "end offset includes a record that did not exist",
          query);
    }
  }

  private static List<LowerBound> collectLowerBounds(
      History history, String stream, List<EndOffset> queries) {
    List<LowerBound> bounds = new ArrayList<>();
    queries.forEach(query -> bounds.add(new LowerBound(query.time(), query.offset())));
    history.readsByReader.forEach(
        (reader, reads) -> {
          if (reader.stream().equals(stream)) {
            reads.forEach(read -> bounds.add(new LowerBound(read.time(), read.offset() + 1)));
          }
        });
    for (Write write : history.writes.values()) {
      for (Answered answer : write.answers) {
        if (answer.result() == Event.Result.COMMITTED && write.instance.stream().equals(stream)) {
          bounds.add(new LowerBound(answer.time(), answer.offset() + write.sent.recordCount()));
        }
      }
    }
    bounds.sort(Comparator.comparingLong(LowerBound::time));
    return bounds;
  }
}
