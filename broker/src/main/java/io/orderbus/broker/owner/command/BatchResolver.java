package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.owner.command.SharedSearches.Search;
import io.orderbus.broker.read.EpochSearch;
import io.orderbus.broker.read.OffsetSearch;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.message.Command.FindBatch;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks up in the committed log whether a producer's sequences hold given records, and where. */
final class BatchResolver {
  private final StreamContext stream;
  private final ProducerResolver producers;
  private final SharedSearches searches = new SharedSearches();

  BatchResolver(StreamContext stream, ProducerResolver producers) {
    this.stream = stream;
    this.producers = producers;
  }

  void findBatch(FindBatch query, Consumer<Result> callback) {
    searches.resolveQuery(
        query,
        search ->
            producers.findRow(
                query.producerName(),
                row -> findEpoch(query, row.producer(), search),
                search::complete),
        callback);
  }

  void close() {
    searches.close();
  }

  private void findEpoch(FindBatch query, @Nullable Producer producer, Search search) {
    if (producer == null || query.sequence() < 1 || query.sequence() > producer.getLastSequence()) {
      reportUncommitted(query, search);
      return;
    }
    EpochSearch step =
        EpochSearch.createForSequence(
            stream.reader(),
            query.sequence(),
            found ->
                found.ifPresentOrElse(
                    epoch -> findOffset(query, epoch, search),
                    () -> reportUncommitted(query, search)),
            () -> reportExpiry(search),
            range -> reportUnreadable(search, range));
    search.setStep(step);
    step.start(producer);
  }

  private void findOffset(FindBatch query, EpochSummary epoch, Search search) {
    OffsetSearch step =
        new OffsetSearch(
            stream.reader(),
            epoch,
            query.sequence(),
            (offset, batch) ->
                search.complete(
                    hasRecords(batch, query)
                        ? new Result.WriteCommitted(offset)
                        : new Result.WriteNotCommitted()),
            () -> reportExpiry(search),
            range -> reportUnreadable(search, range));
    search.setStep(step);
    step.start();
  }

  private static boolean hasRecords(BatchReader batch, FindBatch query) {
    return batch
        .computeRecordChecksum(
            (int) (query.sequence() - batch.getBaseSequence()), query.recordCount())
        .equals(OptionalInt.of(query.checksum()));
  }

  private static void reportUncommitted(FindBatch query, Search search) {
    search.complete(
        new Failure(
            ErrorCode.INVALID_ARGUMENT,
            "producer %s has not committed sequence=%d"
                .formatted(query.producerName(), query.sequence())));
  }

  private void reportExpiry(Search search) {
    search.complete(stream.createExpiryFailure("the sequence was committed, and has expired"));
  }

  private void reportUnreadable(Search search, UnreadableRange range) {
    search.complete(
        stream.createUnreadableFailure(
            "the sequence was committed, and its offset cannot be determined", range));
  }
}
