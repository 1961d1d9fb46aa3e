package io.orderbus.broker.owner.command;

import io.orderbus.broker.owner.command.SharedSearches.Search;
import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.Command.FindProducerName;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.ProducerNamed;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds the name of a record's producer. If the producer table no longer lists the epoch, it reads
 * on from the record: either the entry that ends the epoch or the next checkpoint has the name.
 */
final class ProducerNameResolver {
  private final StreamContext stream;
  private final SharedSearches searches = new SharedSearches();
  private final EpochNames decodedNames;

  ProducerNameResolver(StreamContext stream) {
    this.stream = stream;
    this.decodedNames = new EpochNames(stream.broker().eventLoop());
  }

  void findName(FindProducerName query, Consumer<Result> callback) {
    Optional<String> name =
        decodedNames
            .findName(query.producerEpoch())
            .or(() -> stream.log().getProducers().findNameOfEpoch(query.producerEpoch()));
    if (name.isPresent()) {
      callback.accept(new ProducerNamed(name.get()));
    } else if (query.offset() >= stream.log().getCommitOffset()) {
      callback.accept(createMismatchFailure(query));
    } else {
      searches.resolveQuery(query, search -> new Scan(query, search).start(), callback);
    }
  }

  void close() {
    searches.close();
    decodedNames.clear();
  }

  private static Failure createMismatchFailure(FindProducerName query) {
    return new Failure(
        ErrorCode.INVALID_ARGUMENT,
        "producerEpoch=%d was not open at offset=%d"
            .formatted(query.producerEpoch(), query.offset()));
  }

  private final class Scan {
    private final FindProducerName query;
    private final Search search;
    private Cancellable cursor = Cancellable.NONE;

    Scan(FindProducerName query, Search search) {
      this.query = query;
      this.search = search;
    }

    void start() {
      LogCursor opened =
          stream
              .reader()
              .openCursor(
                  LogPosition.atOffset(query.offset()),
                  this::visitEntry,
                  () ->
                      complete(
                          stream.createExpiryFailure(
                              "offset %d has expired".formatted(query.offset()))),
                  range ->
                      complete(
                          stream.createUnreadableFailure(
                              "the producer's name cannot be looked up", range)));
      cursor = opened;
      search.setStep(opened);
      opened.resumeLater();
    }

    private boolean visitEntry(Entry entry) {
      Optional<String> name = findNameIn(entry);
      if (name.isPresent()) {
        complete(new ProducerNamed(name.get()));
      } else if (entry.getType() == EntryType.CHECKPOINT
          || entry.getIndex() == stream.log().getCommitIndex()) {
        complete(createMismatchFailure(query));
      } else {
        return true;
      }
      return false;
    }

    private Optional<String> findNameIn(Entry entry) {
      // Another search may have decoded the row meanwhile.
      if (decodedNames.findName(query.producerEpoch()).isEmpty()) {
        switch (entry.getType()) {
          case PRODUCER_OPENED, PRODUCER_CLOSED ->
              decodedNames.addRows(List.of(ProducerState.CODEC.decode(entry.getBody())));
          case CHECKPOINT -> decodedNames.addRows(Checkpoint.decodeEntry(entry).producers());
          default -> {}
        }
      }
      return decodedNames.findName(query.producerEpoch());
    }

    private void complete(Result result) {
      cursor.cancel();
      search.complete(result);
    }
  }
}
