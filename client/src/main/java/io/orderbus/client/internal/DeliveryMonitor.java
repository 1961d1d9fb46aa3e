package io.orderbus.client.internal;

import io.netty.buffer.Unpooled;
import io.orderbus.protocol.message.Command.PingBroker;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import java.util.concurrent.TimeUnit;

/**
 * Detects a long queue on the connection from a broker, which is neither silent nor unavailable
 * then. While entries arrive, it sends pings, whose answers queue behind them.
 */
final class DeliveryMonitor {
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private final EventLoop eventLoop;
  private final Link link;

  private boolean pingDue = true;
  private boolean pinging;
  private long pingStartNanos;
  private boolean lastPingTimely;

  DeliveryMonitor(EventLoop eventLoop, Link link) {
    this.eventLoop = eventLoop;
    this.link = link;
  }

  void handleDelivery() {
    if (pingDue) {
      pingDue = false;
      pinging = true;
      pingStartNanos = eventLoop.getTimeNanos();
      link.call(
          new PingBroker(Unpooled.EMPTY_BUFFER), TimeUnit.HOURS.toNanos(1), result -> finishPing());
    }
  }

  boolean isDelayed() {
    return pinging && eventLoop.getTimeNanos() - pingStartNanos > MAX_DELAY_NANOS;
  }

  /** Returns whether the last ping was timely. It is false before the first one. */
  boolean isTimely() {
    return lastPingTimely && !isDelayed();
  }

  private void finishPing() {
    lastPingTimely = !isDelayed();
    pinging = false;
    eventLoop.schedule(PING_INTERVAL_NANOS, () -> pingDue = true);
  }
}
