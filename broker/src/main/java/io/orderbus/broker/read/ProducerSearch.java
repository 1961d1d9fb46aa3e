package io.orderbus.broker.read;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.log.ProducerTable;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.protocol.log.ProducerPage;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.transport.Cancellable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the row of one producer name, in a producer table or its pages. Pages are immutable, and
 * the table is examined again after each read, so a result is true at the time of its callback.
 */
public final class ProducerSearch implements Cancellable {
  /**
   * A result.
   *
   * @param producer null if the name was never opened
   * @param page the page that holds the row, or null if it is not evicted
   */
  public record Row(@Nullable Producer producer, @Nullable ProducerPage page) {}

  private record Request(
      Supplier<ProducerTable> table, Consumer<Row> callback, Consumer<Failure> onFailure) {}

  /** A client's retries accumulate while a read waits for the object store. */
  private static final int MAX_REQUEST_COUNT = 64;

  private final StreamLog log;
  private final LogReader reader;
  private final String producerName;
  private final Map<Long, Optional<ProducerState>> rowsByPageId = new HashMap<>();
  private final Deque<Request> requests = new ArrayDeque<>();
  private @Nullable Cancellable read;

  public ProducerSearch(StreamLog log, LogReader reader, String producerName) {
    this.log = log;
    this.reader = reader;
    this.producerName = producerName;
  }

  /**
   * Finds the row as of {@code table}. Unless that needs a read, it calls back within this call.
   */
  public void findRow(
      Supplier<ProducerTable> table, Consumer<Row> callback, Consumer<Failure> onFailure) {
    advanceRequest(new Request(table, callback, onFailure));
    if (requests.size() > MAX_REQUEST_COUNT) {
      requests
          .removeFirst()
          .onFailure
          .accept(Failure.createUnavailable("the search is still running"));
    }
  }

  public boolean isReading() {
    return read != null;
  }

  @Override
  public void cancel() {
    if (read != null) {
      read.cancel();
    }
  }

  private void advanceRequest(Request request) {
    ProducerTable table = request.table.get();
    Producer resident = table.findByName(producerName);
    if (resident != null) {
      request.callback.accept(new Row(resident, null));
      return;
    }
    for (ProducerPage page : table.getPages().findCandidates(producerName)) {
      if (!log.isCommitted(page.position())) {
        // A cursor reads only committed entries. The others are in memory.
        recordRows(
            page,
            PageRead.decodeRows(Objects.requireNonNull(log.findEntry(page.position().index()))));
      }
      reader.getPageCache().findRows(page).ifPresent(rows -> recordRows(page, rows));
      if (!rowsByPageId.containsKey(page.pageId())) {
        requests.add(request);
        startRead(page);
        return;
      }
      Optional<ProducerState> row = rowsByPageId.get(page.pageId());
      if (row.isPresent()) {
        request.callback.accept(new Row(new Producer(row.get()), page));
        return;
      }
    }
    request.callback.accept(new Row(null, null));
  }

  private void startRead(ProducerPage page) {
    if (read == null) {
      read =
          reader
              .getPageCache()
              .readRows(
                  page,
                  rows -> {
                    recordRows(page, rows);
                    finishRead(this::advanceRequest);
                  },
                  failure -> finishRead(request -> handleReadFailure(request, page, failure)));
    }
  }

  /** A page is copied before its entry expires, which a read or a lagging table can have missed. */
  private void handleReadFailure(Request request, ProducerPage page, Failure failure) {
    if (!request.table.get().getPages().findCandidates(producerName).contains(page)) {
      advanceRequest(request);
    } else if (log.getCommitIndex() < reader.getRetainedStart().index()) {
      request.onFailure.accept(Failure.createUnavailable("the producer table is out of date"));
    } else {
      request.onFailure.accept(failure);
    }
  }

  private void recordRows(ProducerPage page, List<ProducerState> rows) {
    rowsByPageId.put(
        page.pageId(), rows.stream().filter(row -> row.name().equals(producerName)).findFirst());
  }

  private void finishRead(Consumer<Request> action) {
    read = null;
    List<Request> waitingRequests = List.copyOf(requests);
    requests.clear();
    waitingRequests.forEach(action);
  }
}
