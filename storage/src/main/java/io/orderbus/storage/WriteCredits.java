package io.orderbus.storage;

import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.TargetMessage.GrantWriteCredit;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.transport.Connection;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * The flow control of the brokers' entries. An entry uses credit until the WAL's queue takes it. So
 * while that queue is full or waits for spill, each broker has at most its window here, and keeps
 * the rest. A waiting entry is not accepted yet: for fences and probes it is still in the network.
 */
final class WriteCredits {
  /** A connection that has sent entries. */
  private static final class Sender {
    private final Connection connection;
    private final Queue<StoreEntry> waitingEntries = new ArrayDeque<>();

    /** The credit that was granted, less the entries that have left {@code waitingEntries}. */
    private long creditBytes = GrantWriteCredit.INITIAL_BYTES;

    private long waitingBytes;
    private long bytesSinceGrant;

    Sender(Connection connection) {
      this.connection = connection;
    }
  }

  /** Covers 25 ms of the fastest stream, so that only a full queue stops a broker. */
  static final int MAX_WINDOW_BYTES = 16 << 20;

  /** For the last entry, which may exceed the credit, and for repairs, which do not wait for it. */
  static final int MAX_OVERDRAFT_BYTES = 64 << 20;

  /** The senders share this equally, but each gets at least the initial credit. */
  private static final int TOTAL_WINDOW_BYTES = 256 << 20;

  /** A broker that has sent less keeps the initial credit. */
  private static final int GRANT_INTERVAL_BYTES = GrantWriteCredit.INITIAL_BYTES / 2;

  private final EventLoop eventLoop;
  private final BooleanSupplier isQueueBlocked;
  private final BiConsumer<Connection, StoreEntry> handler;
  private final DeferredTask passTask;
  private final Map<Connection, Sender> senders = new HashMap<>();

  /** The senders with waiting entries, which take turns. */
  private final Queue<Sender> waitingSenders = new ArrayDeque<>();

  WriteCredits(
      EventLoop eventLoop,
      BooleanSupplier isQueueBlocked,
      BiConsumer<Connection, StoreEntry> handler) {
    this.eventLoop = eventLoop;
    this.isQueueBlocked = isQueueBlocked;
    this.handler = handler;
    this.passTask = new DeferredTask(eventLoop, this::passWaitingEntries);
  }

  /** Returns whether a new entry would have to wait. */
  boolean isBlocked() {
    return !waitingSenders.isEmpty() || isQueueBlocked.getAsBoolean();
  }

  /** Passes {@code request} to the handler, after the connection's earlier entries. */
  void submitEntry(Connection connection, StoreEntry request) {
    Sender sender = senders.computeIfAbsent(connection, Sender::new);
    if (!isBlocked()) {
      passEntry(sender, request);
      return;
    }
    if (sender.waitingBytes - sender.creditBytes > MAX_OVERDRAFT_BYTES) {
      throw new MalformedDataException(
          "waitingBytes=%d is far above creditBytes=%d"
              .formatted(sender.waitingBytes, sender.creditBytes));
    }
    if (sender.waitingEntries.isEmpty()) {
      waitingSenders.add(sender);
    }
    sender.waitingEntries.add(request.withEntry(request.entry().copy(eventLoop.getAllocator())));
    sender.waitingBytes += request.entry().getLength();
  }

  /** Call it whenever the WAL's queue may take entries again. */
  void handleQueueChange() {
    if (!waitingSenders.isEmpty()) {
      passTask.request();
    }
  }

  /** Drops the entries of a closed connection. Their owner sends them again on its next one. */
  void removeSender(Connection connection) {
    Sender sender = senders.remove(connection);
    if (sender != null) {
      waitingSenders.remove(sender);
      sender.waitingEntries.forEach(request -> request.entry().bytes().release());
    }
  }

  private void passWaitingEntries() {
    while (!waitingSenders.isEmpty() && !isQueueBlocked.getAsBoolean()) {
      Sender sender = waitingSenders.remove();
      StoreEntry request = sender.waitingEntries.remove();
      sender.waitingBytes -= request.entry().getLength();
      passEntry(sender, request);
      request.entry().bytes().release();
      if (!sender.waitingEntries.isEmpty()) {
        waitingSenders.add(sender);
      }
    }
  }

  private void passEntry(Sender sender, StoreEntry request) {
    sender.creditBytes -= request.entry().getLength();
    sender.bytesSinceGrant += request.entry().getLength();
    handler.accept(sender.connection, request);
    if (sender.bytesSinceGrant >= GRANT_INTERVAL_BYTES) {
      restoreWindow(sender);
    }
  }

  private void restoreWindow(Sender sender) {
    long windowBytes =
        Math.clamp(
            TOTAL_WINDOW_BYTES / senders.size(), GrantWriteCredit.INITIAL_BYTES, MAX_WINDOW_BYTES);
    if (windowBytes > sender.creditBytes) {
      sender.connection.send(new GrantWriteCredit(windowBytes - sender.creditBytes));
      sender.creditBytes = windowBytes;
      sender.bytesSinceGrant = 0;
    }
  }
}
