package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.log.ProducerTable;
import io.orderbus.broker.owner.command.SharedSearches.Search;
import io.orderbus.broker.read.EpochSearch;
import io.orderbus.broker.read.RetainedTableRead;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.message.Command.CheckEpoch;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EpochChecked;
import io.orderbus.protocol.message.Result.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks up in the committed log whether an epoch belongs to a producer. */
final class EpochResolver {
  private final StreamContext stream;
  private final ProducerResolver producers;
  private final SharedSearches searches = new SharedSearches();

  EpochResolver(StreamContext stream, ProducerResolver producers) {
    this.stream = stream;
    this.producers = producers;
  }

  void checkEpoch(CheckEpoch query, Consumer<Result> callback) {
    if (!stream.hasReachedEpoch(query.producerEpoch())) {
      callback.accept(
          new Failure(
              ErrorCode.INVALID_ARGUMENT,
              "producerEpoch=%d does not exist yet".formatted(query.producerEpoch())));
    } else {
      searches.resolveQuery(
          query,
          search ->
              answerFromTable(
                  stream.log().getProducers(), query, search, () -> findRow(query, search)),
          callback);
    }
  }

  void close() {
    searches.close();
  }

  private static void answerFromTable(
      ProducerTable table, CheckEpoch query, Search search, Runnable onUnlisted) {
    table
        .findNameOfEpoch(query.producerEpoch())
        .ifPresentOrElse(
            name -> search.complete(new EpochChecked(name.equals(query.producerName()))),
            onUnlisted);
  }

  private void findRow(CheckEpoch query, Search search) {
    producers.findRow(
        query.producerName(), row -> startSearch(query, row.producer(), search), search::complete);
  }

  private void startSearch(CheckEpoch query, @Nullable Producer producer, Search search) {
    EpochSearch step =
        new EpochSearch(
            stream.reader(),
            query.producerEpoch(),
            found -> search.complete(new EpochChecked(found.isPresent())),
            () -> readRetainedStart(query, search),
            range -> reportUnreadable(search, range));
    search.setStep(step);
    step.start(producer);
  }

  /**
   * The search has met an expired open, so the queried epoch's open has expired too. If that epoch
   * has a retained record, it is open in the checkpoint at the retained start.
   */
  private void readRetainedStart(CheckEpoch query, Search search) {
    Runnable onUnlisted =
        () -> search.complete(stream.createExpiryFailure("the producer epoch has expired"));
    search.setStep(
        new RetainedTableRead(
            stream.reader(),
            table -> answerFromTable(table, query, search, onUnlisted),
            range -> reportUnreadable(search, range)));
  }

  private void reportUnreadable(Search search, UnreadableRange range) {
    search.complete(
        stream.createUnreadableFailure("the producer epoch cannot be looked up", range));
  }
}
