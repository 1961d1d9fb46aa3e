package io.orderbus.broker.session;

import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.TickClock;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.protocol.message.ClientMessage.SubscriptionStatus;
import io.orderbus.transport.Connection;
import java.util.concurrent.TimeUnit;

/** Delivers one stream's committed data entries to one reader, as far as its credit allows. */
final class Subscription {
  /** A fetch that takes longer makes the subscription unavailable. */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Connection connection;
  private final TickClock clock;
  private final StreamClients clients;
  private final int subscriptionId;
  private final LogCursor cursor;
  private long creditBytes;
  private boolean available;

  /**
   * When the current fetch is overdue. The first one is overdue at once, so that a reader does not
   * return to this broker before it has read something.
   */
  private long fetchDeadlineNanos;

  Subscription(Connection connection, ServedStream stream, Subscribe subscribe) {
    this.connection = connection;
    this.clock = stream.getContext().broker().clock();
    this.fetchDeadlineNanos = clock.getTimeNanos();
    this.clients = stream.getClients();
    this.subscriptionId = subscribe.subscriptionId();
    this.creditBytes = subscribe.creditBytes();
    this.cursor =
        stream
            .getContext()
            .reader()
            .openCursor(LogPosition.atOffset(subscribe.fromOffset()), this::sendEntry);
    clients.addSubscription(this);
  }

  void addCredit(int bytes) {
    creditBytes += bytes;
    deliver();
  }

  void deliver() {
    if (canSend()) {
      cursor.resume();
    }
  }

  /** Tells the reader if the availability has changed. A subscription starts as unavailable. */
  void updateStatus() {
    boolean isStalled = cursor.isFetching() && clock.getTimeNanos() >= fetchDeadlineNanos;
    if (available != (clients.getAvailability() != Availability.UNAVAILABLE && !isStalled)) {
      available = !available;
      connection.send(new SubscriptionStatus(subscriptionId, available));
    }
  }

  void close() {
    cursor.cancel();
    clients.removeSubscription(this);
  }

  private boolean sendEntry(Entry entry) {
    fetchDeadlineNanos = clock.getTimeNanos() + FETCH_TIMEOUT_NANOS;
    if (entry.getType() == EntryType.DATA) {
      connection.send(new Deliver(subscriptionId, entry));
      creditBytes -= entry.getLength();
    }
    return canSend();
  }

  private boolean canSend() {
    return creditBytes > 0 && connection.isWritable();
  }
}
