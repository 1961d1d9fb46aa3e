package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.owner.command.SharedSearches.Search;
import io.orderbus.broker.read.EpochSearch;
import io.orderbus.broker.read.OffsetSearch;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.message.Command.QueryOutcome;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.WriteCommitted;
import io.orderbus.protocol.message.Result.WriteNotCommitted;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks up the outcome of writes in the committed log. */
final class OutcomeResolver {
  private final StreamContext stream;
  private final ProducerResolver producers;
  private final SharedSearches searches = new SharedSearches();

  OutcomeResolver(StreamContext stream, ProducerResolver producers) {
    this.stream = stream;
    this.producers = producers;
  }

  void resolve(QueryOutcome query, Consumer<Result> callback) {
    searches.resolveQuery(
        query,
        search ->
            producers.findRow(
                query.producerName(),
                row -> startSearch(query, row.producer(), search),
                search::complete),
        callback);
  }

  void close() {
    searches.close();
  }

  private void startSearch(QueryOutcome query, @Nullable Producer producer, Search search) {
    if (producer != null
        && producer.isOpen(query.producerEpoch())
        && producer.getLastSequence() < query.sequence()) {
      // The epoch was opened after the query was ordered, so the query has not ended it.
      search.complete(Failure.createUnavailable("the producer epoch is still open"));
      return;
    }
    EpochSearch step =
        new EpochSearch(
            stream.reader(),
            query.producerEpoch(),
            found -> handleEpoch(query, found, search),
            () ->
                search.complete(
                    stream.createExpiryFailure(
                        "the producer epoch has expired, so the outcome cannot be determined")),
            range ->
                search.complete(
                    stream.createUnreadableFailure("the outcome cannot be determined", range)));
    search.setStep(step);
    step.start(producer);
  }

  /**
   * Returns whether a history that an origin has ended may have committed the write, which this log
   * lacks. A producer epoch is at least its index, so those of this generation are above its start.
   */
  private boolean mayBeLost(QueryOutcome query, Optional<EpochSummary> found) {
    StreamMetadata metadata = stream.getMetadata();
    return !metadata.getOrigins().isEmpty()
        && (found.isEmpty()
            || (query.producerEpoch() < metadata.getGenerationStartIndex()
                && query.sequence() > found.get().lastSequence()));
  }

  private void handleEpoch(QueryOutcome query, Optional<EpochSummary> found, Search search) {
    if (mayBeLost(query, found)) {
      search.complete(
          new Failure(
              ErrorCode.DATA_LOST,
              "the write is not in stream %s, but may have been committed before the promotion, restore or accepted loss"
                  .formatted(stream.getMetadata().name())));
    } else if (found.isEmpty() || query.sequence() < found.get().firstSequence()) {
      search.complete(
          new Failure(
              ErrorCode.INVALID_ARGUMENT,
              "producer %s cannot have written sequence=%d in producerEpoch=%d: %s"
                  .formatted(
                      query.producerName(),
                      query.sequence(),
                      query.producerEpoch(),
                      found
                          .map(epoch -> "that epoch starts at sequence " + epoch.firstSequence())
                          .orElse("it has no such epoch"))));
    } else if (query.sequence() > found.get().lastSequence()) {
      search.complete(new WriteNotCommitted());
    } else {
      OffsetSearch step =
          new OffsetSearch(
              stream.reader(),
              found.get(),
              query.sequence(),
              offset -> search.complete(new WriteCommitted(offset)),
              () ->
                  search.complete(
                      stream.createExpiryFailure("the write was committed, and has expired")),
              range ->
                  search.complete(
                      stream.createUnreadableFailure(
                          "the write was committed, and its offset cannot be determined", range)));
      search.setStep(step);
      step.start();
    }
  }
}
