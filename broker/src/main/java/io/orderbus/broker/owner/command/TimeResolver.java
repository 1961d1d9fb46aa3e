package io.orderbus.broker.owner.command;

import io.orderbus.broker.owner.command.SharedSearches.Search;
import io.orderbus.broker.read.TimeSearch;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.TimestampResets;
import io.orderbus.protocol.message.Command.FindOffset;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.OffsetFound;
import java.util.function.Consumer;

/** Looks up offsets by time in the committed log. */
final class TimeResolver {
  /** A reset can change the answer for a time, and then changes {@code startOffset} too. */
  private record Query(long timestampMicros, long startOffset) {}

  private final StreamContext stream;
  private final SharedSearches searches = new SharedSearches();

  TimeResolver(StreamContext stream) {
    this.stream = stream;
  }

  void findOffset(FindOffset query, Consumer<Result> callback) {
    if (stream.log().getCommitTimestampMicros() < query.timestampMicros()) {
      // A later record can still precede the time, so this answer must not be kept.
      callback.accept(new OffsetFound(stream.log().getCommitOffset()));
    } else {
      TimestampResets resets = stream.log().getTimestampResets();
      Query key = new Query(query.timestampMicros(), resets.getRangeStart(query.timestampMicros()));
      long endOffset = resets.getRangeEnd(query.timestampMicros(), stream.log().getCommitOffset());
      searches.resolveQuery(key, search -> startSearch(key, endOffset, search), callback);
    }
  }

  void close() {
    searches.close();
  }

  private void startSearch(Query query, long endOffset, Search search) {
    TimeSearch step =
        new TimeSearch(
            stream.reader(),
            query.timestampMicros(),
            query.startOffset(),
            endOffset,
            offset -> search.complete(new OffsetFound(offset)),
            () ->
                search.complete(
                    stream.createExpiryFailure("records from that time on have expired")),
            range ->
                search.complete(
                    stream.createUnreadableFailure(
                        "the offset of that time cannot be determined", range)));
    search.setStep(step);
    step.start();
  }
}
