package io.orderbus.storage;

import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Holds back the entries that arrive while the WAL's write queue is full, or the WAL waits for
 * spill. They are not accepted yet, so for fences and probes they are still in the network.
 *
 * <p>The flow control is a broker's limit on its uncommitted bytes. Only a target that is far
 * behind the quorum gets more than that from one broker.
 */
final class DeferredEntries {
  private record Item(Connection connection, StoreEntry request) {}

  /** A broker's 64 MiB of uncommitted entries, for both segments of a roll. */
  private static final long MAX_CONNECTION_BYTES = 128 << 20;

  private static final long MAX_TOTAL_BYTES = 1 << 30;
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final BooleanSupplier mustDefer;
  private final BiConsumer<Connection, StoreEntry> handler;
  private final Queue<Item> items = new ArrayDeque<>();
  private final Map<Connection, Long> bytesByConnection = new HashMap<>();
  private long totalBytes;
  private Cancellable retryTimer = Cancellable.NONE;

  DeferredEntries(
      EventLoop eventLoop, BooleanSupplier mustDefer, BiConsumer<Connection, StoreEntry> handler) {
    this.eventLoop = eventLoop;
    this.mustDefer = mustDefer;
    this.handler = handler;
  }

  /** Passes {@code request} to the handler, after all earlier ones, once the WAL has room. */
  void submitEntry(Connection connection, StoreEntry request) {
    if (items.isEmpty() && !mustDefer.getAsBoolean()) {
      handler.accept(connection, request);
      return;
    }
    int length = request.entry().getLength();
    if (bytesByConnection.getOrDefault(connection, 0L) + length > MAX_CONNECTION_BYTES
        || totalBytes + length > MAX_TOTAL_BYTES) {
      connection.close(
          "the target's disk is too slow: %d bytes wait for its write queue".formatted(totalBytes));
      return;
    }
    if (items.isEmpty()) {
      retryTimer.cancel();
      retryTimer = eventLoop.scheduleRepeating(RETRY_INTERVAL_NANOS, this::passEntries);
    }
    items.add(new Item(connection, copyRequest(request)));
    addBytes(connection, length);
  }

  /** Drops the entries of a closed connection. Their owner sends them again on its next one. */
  void dropEntries(Connection connection) {
    items.stream().filter(item -> item.connection().equals(connection)).forEach(this::releaseItem);
    items.removeIf(item -> item.connection().equals(connection));
    bytesByConnection.remove(connection);
  }

  private void passEntries() {
    while (!items.isEmpty() && !mustDefer.getAsBoolean()) {
      Item item = items.remove();
      handler.accept(item.connection(), item.request());
      releaseItem(item);
    }
    if (items.isEmpty()) {
      retryTimer.cancel();
    }
  }

  private void releaseItem(Item item) {
    addBytes(item.connection(), -item.request().entry().getLength());
    item.request().entry().bytes().release();
  }

  private void addBytes(Connection connection, long byteCount) {
    bytesByConnection.merge(connection, byteCount, Long::sum);
    totalBytes += byteCount;
  }

  private StoreEntry copyRequest(StoreEntry request) {
    return new StoreEntry(
        request.streamId(),
        request.segmentId(),
        request.targetBootId(),
        request.firstIndex(),
        request.commitIndex(),
        request.checkpointIndex(),
        request.soleSegment(),
        request.entry().copy(eventLoop.getAllocator()));
  }
}
