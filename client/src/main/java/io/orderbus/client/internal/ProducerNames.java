package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.RecordReader;
import io.orderbus.protocol.message.Command.FindProducerName;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds one reader's entries, in order, until it has the names of their producers. A record has
 * only its producer's epoch, so each new epoch takes one request to the stream's owner.
 */
final class ProducerNames {
  private static final int MAX_CACHED_COUNT = 20_000;
  private static final int MAX_REQUEST_COUNT = 16;

  /** A request is started again after this time, without limit. */
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Lookup {
    final FindProducerName command;
    @Nullable Result result;

    Lookup(FindProducerName command) {
      this.command = command;
    }
  }

  private record HeldEntry(Entry entry, List<Lookup> lookups) {}

  private final EventLoop eventLoop;
  private final Route route;
  private final Consumer<Delivery> output;
  private final Consumer<OrderbusException> onFailure;
  private final RecordReader records = new RecordReader();
  private final Queue<HeldEntry> heldEntries = new ArrayDeque<>();
  private final Queue<Lookup> unsentLookups = new ArrayDeque<>();
  private final Map<Lookup, Cancellable> requests = new HashMap<>();

  /** In the order of access. */
  private final Map<Long, Lookup> lookupsByEpoch = new LinkedHashMap<>(16, 0.75f, true);

  private @Nullable Runnable finalTask;

  ProducerNames(
      EventLoop eventLoop,
      Route route,
      Consumer<Delivery> output,
      Consumer<OrderbusException> onFailure) {
    this.eventLoop = eventLoop;
    this.route = route;
    this.output = output;
    this.onFailure = onFailure;
  }

  /** Takes ownership of a verified {@code entry}. */
  void addEntry(Entry entry) {
    List<Lookup> lookups = new ArrayList<>();
    long previousEpoch = 0;
    for (records.reset(entry); records.nextRecord(); ) {
      if (records.getProducerEpoch() != previousEpoch) {
        previousEpoch = records.getProducerEpoch();
        lookups.add(getOrCreateLookup(previousEpoch, records.getOffset()));
      }
    }
    heldEntries.add(new HeldEntry(entry, lookups));
    sendRequests();
    releaseNamedEntries();
  }

  /** Runs {@code task} once all held entries are passed on, unless a lookup fails first. */
  void runAfterEntries(Runnable task) {
    finalTask = task;
    releaseNamedEntries();
  }

  /** Discards the held entries. */
  void close() {
    finalTask = null;
    requests.values().forEach(Cancellable::cancel);
    requests.clear();
    unsentLookups.clear();
    heldEntries.forEach(held -> held.entry.bytes().release());
    heldEntries.clear();
  }

  private Lookup getOrCreateLookup(long producerEpoch, long offset) {
    Lookup lookup = lookupsByEpoch.get(producerEpoch);
    if (lookup == null) {
      lookup = new Lookup(new FindProducerName(route.getStreamId(), producerEpoch, offset));
      lookupsByEpoch.put(producerEpoch, lookup);
      unsentLookups.add(lookup);
      if (lookupsByEpoch.size() > MAX_CACHED_COUNT) {
        lookupsByEpoch.remove(lookupsByEpoch.keySet().iterator().next());
      }
    }
    return lookup;
  }

  private void sendRequests() {
    while (requests.size() < MAX_REQUEST_COUNT && !unsentLookups.isEmpty()) {
      sendRequest(unsentLookups.remove());
    }
  }

  private void sendRequest(Lookup lookup) {
    requests.put(
        lookup,
        RetriedRequest.start(
            eventLoop,
            route::getBrokers,
            lookup.command,
            eventLoop.getTimeNanos() + REQUEST_TIMEOUT_NANOS,
            result -> handleResult(lookup, result)));
  }

  private void handleResult(Lookup lookup, Result result) {
    if (result instanceof Result.Failure failure && failure.code() == ErrorCode.UNAVAILABLE) {
      sendRequest(lookup);
      return;
    }
    lookup.result = result;
    requests.remove(lookup);
    sendRequests();
    releaseNamedEntries();
  }

  private void releaseNamedEntries() {
    while (!heldEntries.isEmpty()
        && heldEntries.element().lookups.stream().allMatch(lookup -> lookup.result != null)) {
      List<String> names = new ArrayList<>();
      for (Lookup lookup : heldEntries.element().lookups) {
        if (lookup.result instanceof Result.ProducerNamed named) {
          names.add(named.producerName());
        } else {
          OrderbusException cause = Operation.toException(Objects.requireNonNull(lookup.result));
          long offset = heldEntries.element().entry.getBaseOffset();
          close();
          onFailure.accept(
              new OrderbusException(
                  cause.getCode(),
                  "the records of stream \"%s\" from offset %d on cannot be delivered with their metadata: %s"
                      .formatted(route.getStreamName(), offset, cause.getMessage())));
          return;
        }
      }
      output.accept(Delivery.create(heldEntries.remove().entry, names));
    }
    Runnable task = finalTask;
    if (task != null && heldEntries.isEmpty()) {
      finalTask = null;
      task.run();
    }
  }
}
