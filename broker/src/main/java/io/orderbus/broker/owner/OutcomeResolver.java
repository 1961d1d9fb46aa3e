package io.orderbus.broker.owner;

import io.orderbus.broker.log.Producer;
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
import io.orderbus.transport.Cancellable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Looks up the outcome of writes in the committed log. A search in cold history can outlast the
 * client's request, so a retry joins the running search, or finds its result.
 */
final class OutcomeResolver {
  private static final int MAX_RUNNING_COUNT = 64;
  private static final int MAX_RESULT_COUNT = 256;

  private final StreamContext stream;
  private final Map<QueryOutcome, Search> runningSearches = new LinkedHashMap<>();
  private final LinkedHashMap<QueryOutcome, Result> recentResults = new LinkedHashMap<>();

  OutcomeResolver(StreamContext stream) {
    this.stream = stream;
  }

  /** Answers {@code query}. Of concurrent equal queries, the earlier ones are told to retry. */
  void resolve(QueryOutcome query, Consumer<Result> callback) {
    Result result = recentResults.get(query);
    Search running = runningSearches.get(query);
    if (result != null) {
      callback.accept(result);
    } else if (running != null) {
      running.callback.accept(Failure.createUnavailable("the outcome search is still running"));
      running.callback = callback;
    } else if (runningSearches.size() == MAX_RUNNING_COUNT) {
      callback.accept(Failure.createUnavailable("too many outcome searches are running"));
    } else {
      Search search = new Search(query, callback);
      runningSearches.put(query, search);
      search.start();
    }
  }

  void close() {
    runningSearches.values().forEach(search -> search.step.cancel());
  }

  private final class Search {
    private final QueryOutcome query;
    private Consumer<Result> callback;
    private Cancellable step = Cancellable.NONE;

    Search(QueryOutcome query, Consumer<Result> callback) {
      this.query = query;
      this.callback = callback;
    }

    void start() {
      Producer producer = stream.log().getProducers().findByName(query.producerName());
      if (producer != null
          && producer.isOpen(query.producerEpoch())
          && producer.getLastSequence() < query.sequence()) {
        // The epoch was opened after the query was ordered, so the query has not ended it.
        finish(Failure.createUnavailable("the producer epoch is still open"));
        return;
      }
      EpochSearch search =
          new EpochSearch(stream.reader(), query.producerEpoch(), this::handleEpoch);
      step = search;
      search.start(producer);
    }

    private void handleEpoch(Optional<EpochSummary> found) {
      if (found.isEmpty() || query.sequence() < found.get().firstSequence()) {
        finish(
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
        finish(new WriteNotCommitted());
      } else {
        OffsetSearch search =
            new OffsetSearch(
                stream.reader(),
                found.get(),
                query.sequence(),
                offset -> finish(new WriteCommitted(offset)));
        step = search;
        search.start();
      }
    }

    private void finish(Result result) {
      runningSearches.remove(query);
      if (!(result instanceof Failure)) {
        recentResults.put(query, result);
        if (recentResults.size() > MAX_RESULT_COUNT) {
          recentResults.pollFirstEntry();
        }
      }
      callback.accept(result);
    }
  }
}
