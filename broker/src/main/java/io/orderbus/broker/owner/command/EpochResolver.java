package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.owner.command.SharedSearches.Search;
import io.orderbus.broker.read.EpochSearch;
import io.orderbus.broker.role.StreamContext;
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
    if (!stream.log().hasReachedEpoch(query.producerEpoch())) {
      callback.accept(
          new Failure(
              ErrorCode.INVALID_ARGUMENT,
              "producerEpoch=%d does not exist yet".formatted(query.producerEpoch())));
    } else {
      searches.resolveQuery(
          query,
          search ->
              producers.findRow(
                  query.producerName(),
                  row -> startSearch(query, row.producer(), search),
                  search::complete),
          callback);
    }
  }

  void close() {
    searches.close();
  }

  private void startSearch(CheckEpoch query, @Nullable Producer producer, Search search) {
    EpochSearch step =
        new EpochSearch(
            stream.reader(),
            query.producerEpoch(),
            found -> search.complete(new EpochChecked(found.isPresent())),
            () -> search.complete(stream.createExpiryFailure("the producer epoch has expired")),
            range ->
                search.complete(
                    stream.createUnreadableFailure(
                        "the producer epoch cannot be looked up", range)));
    search.setStep(step);
    step.start(producer);
  }
}
