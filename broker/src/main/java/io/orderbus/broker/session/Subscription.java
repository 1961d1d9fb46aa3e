package io.orderbus.broker.session;

import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.role.Availability;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.protocol.message.ClientMessage.SubscriptionStatus;
import io.orderbus.transport.Connection;

/** Delivers one stream's committed data entries to one reader, as far as its credit allows. */
final class Subscription {
  private final Connection connection;
  private final StreamClients clients;
  private final int subscriptionId;
  private final LogCursor cursor;
  private long creditBytes;

  Subscription(Connection connection, ServedStream stream, Subscribe subscribe) {
    this.connection = connection;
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

  void sendStatus() {
    connection.send(
        new SubscriptionStatus(
            subscriptionId, clients.getAvailability() != Availability.UNAVAILABLE));
  }

  void close() {
    cursor.cancel();
    clients.removeSubscription(this);
  }

  private boolean sendEntry(Entry entry) {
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
