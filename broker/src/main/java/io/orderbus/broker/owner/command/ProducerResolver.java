package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.ProducerTable;
import io.orderbus.broker.read.ProducerSearch;
import io.orderbus.broker.read.ProducerSearch.Row;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.message.Result.Failure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds producers' rows for an owner's commands. The commands of one name share a search, so a
 * retry joins a running read, and an open does not repeat the reads of the request before it.
 */
final class ProducerResolver {
  private static final int MAX_SEARCH_COUNT = 256;

  private final StreamContext stream;
  private final Map<String, ProducerSearch> searchesByName = new LinkedHashMap<>();

  ProducerResolver(StreamContext stream) {
    this.stream = stream;
  }

  /** Finds the committed row of {@code producerName}. */
  void findRow(String producerName, Consumer<Row> callback, Consumer<Failure> onFailure) {
    findRow(producerName, stream.log()::getProducers, callback, onFailure);
  }

  /** See {@link ProducerSearch#findRow}. */
  void findRow(
      String producerName,
      Supplier<ProducerTable> table,
      Consumer<Row> callback,
      Consumer<Failure> onFailure) {
    ProducerSearch existing = searchesByName.get(producerName);
    if (existing != null) {
      existing.findRow(table, callback, onFailure);
      return;
    }
    var search = new ProducerSearch(stream.log(), stream.reader(), producerName);
    search.findRow(table, callback, onFailure);
    if (search.isReading() && !tryAddSearch(producerName, search)) {
      search.cancel();
      onFailure.accept(Failure.createUnavailable("too many searches are running"));
    }
  }

  void close() {
    searchesByName.values().forEach(ProducerSearch::cancel);
  }

  private boolean tryAddSearch(String producerName, ProducerSearch search) {
    if (searchesByName.size() == MAX_SEARCH_COUNT
        && !searchesByName.values().removeIf(other -> !other.isReading())) {
      return false;
    }
    searchesByName.put(producerName, search);
    return true;
  }
}
