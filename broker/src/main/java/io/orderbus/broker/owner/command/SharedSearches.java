package io.orderbus.broker.owner.command;

import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.transport.Cancellable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The running searches of one stream's log. A search in cold history can outlast the client's
 * request, so a retry joins the running search, or finds its result.
 */
final class SharedSearches {
  /** One running search, whose successful result never changes. */
  final class Search {
    private final Record query;
    private Consumer<Result> callback;
    private Cancellable step = Cancellable.NONE;

    private Search(Record query, Consumer<Result> callback) {
      this.query = query;
      this.callback = callback;
    }

    /** Sets what {@link SharedSearches#close} cancels. Call it before starting {@code step}. */
    void setStep(Cancellable step) {
      this.step = step;
    }

    /**
     * Answers the newest request. Call it once, possibly within the call that starts the search.
     */
    void complete(Result result) {
      if (!(result instanceof Failure)) {
        recentResults.put(query, result);
        if (recentResults.size() > MAX_RESULT_COUNT) {
          recentResults.pollFirstEntry();
        }
      }
      Objects.requireNonNull(runningSearches.remove(query)).callback.accept(result);
    }
  }

  private static final int MAX_RUNNING_COUNT = 64;
  private static final int MAX_RESULT_COUNT = 256;

  private final Map<Record, Search> runningSearches = new LinkedHashMap<>();
  private final LinkedHashMap<Record, Result> recentResults = new LinkedHashMap<>();

  /**
   * Answers {@code query}, and calls {@code starter} only if it needs a new search. Of concurrent
   * equal queries, the earlier ones are told to retry.
   */
  void resolveQuery(Record query, Consumer<Search> starter, Consumer<Result> callback) {
    Result result = recentResults.get(query);
    Search runningSearch = runningSearches.get(query);
    if (result != null) {
      callback.accept(result);
    } else if (runningSearch != null) {
      runningSearch.callback.accept(Failure.createUnavailable("the search is still running"));
      runningSearch.callback = callback;
    } else if (runningSearches.size() == MAX_RUNNING_COUNT && !tryCancelSearch()) {
      callback.accept(createLimitFailure());
    } else {
      Search search = new Search(query, callback);
      runningSearches.put(query, search);
      starter.accept(search);
    }
  }

  void close() {
    runningSearches.values().forEach(search -> search.step.cancel());
  }

  /**
   * Cancels the oldest search of the newer half, so that searches which wait for the object store
   * cannot block a short one. The older half always completes.
   */
  private boolean tryCancelSearch() {
    Search cancelled =
        runningSearches.values().stream()
            .skip(MAX_RUNNING_COUNT / 2)
            .filter(search -> !search.step.equals(Cancellable.NONE))
            .findFirst()
            .orElse(null);
    if (cancelled != null) {
      cancelled.step.cancel();
      cancelled.complete(createLimitFailure());
    }
    return cancelled != null;
  }

  private static Failure createLimitFailure() {
    return Failure.createUnavailable("too many searches are running");
  }
}
