package io.orderbus.client.internal;

import io.netty.buffer.Unpooled;
import io.orderbus.protocol.message.Command.PingBroker;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import java.util.concurrent.TimeUnit;

/**
 * Dials a link to a broker on demand, and puts it in {@linkplain Link#setStandby standby} while
 * nothing uses it. So an idle client costs the brokers almost nothing.
 *
 * <p>A connection in standby may have been dead for seconds. A write that it carried would be
 * unknown instead of rejected, so the broker must first confirm it by answering a ping.
 */
final class LinkActivity {
  /** An idle reader activates its link in each of its ticks, which must suffice. */
  private static final long STANDBY_DELAY_NANOS = 2 * TickSchedule.IDLE_INTERVAL_NANOS;

  /** A first connection normally opens within this time, so it is waited for. */
  private static final long STARTUP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop eventLoop;
  private final Link link;
  private final Runnable onActive;
  private final Runnable onConfirmed;
  private boolean dialed;
  private long firstDialNanos;
  private boolean active;
  private boolean usedSinceTick;
  private long standbyStartNanos;
  private boolean confirmed;

  /** Takes a {@code link} that has not dialed. */
  LinkActivity(EventLoop eventLoop, Link link, Runnable onActive, Runnable onConfirmed) {
    this.eventLoop = eventLoop;
    this.link = link;
    this.onActive = onActive;
    this.onConfirmed = onConfirmed;
    this.standbyStartNanos = eventLoop.getTimeNanos();
  }

  /** Keeps the link connected from now on, so that its first use waits for no handshake. */
  void connect() {
    if (!dialed) {
      dialed = true;
      firstDialNanos = eventLoop.getTimeNanos();
      link.setDialing(Link.Dialing.SLOWLY);
    }
  }

  /** Detects failures and redials promptly, until {@link #STANDBY_DELAY_NANOS} from now. */
  void activate() {
    usedSinceTick = true;
    activateUntilConfirmed();
  }

  /** The same, but only until the broker has shown that the connection works. */
  void activateUntilConfirmed() {
    if (!active) {
      connect();
      active = true;
      onActive.run();
      link.setDialing(Link.Dialing.PROMPTLY);
      link.setStandby(false);
      if (link.isConnected()) {
        link.call(
            new PingBroker(Unpooled.EMPTY_BUFFER),
            TimeUnit.HOURS.toNanos(1),
            result -> handlePingEnd());
      }
    }
  }

  boolean isActive() {
    return active;
  }

  boolean isConfirmed() {
    return confirmed;
  }

  boolean hasJustStartedDialing(long nowNanos) {
    return dialed && nowNanos - firstDialNanos < STARTUP_NANOS;
  }

  void handleConnect() {
    confirmed = active;
    link.setStandby(!active);
  }

  /** Keeps a link that is in use active for {@code durationNanos}, even if that use ends. */
  void extendActivity(long durationNanos) {
    if (active && (usedSinceTick || standbyStartNanos - eventLoop.getTimeNanos() > 0)) {
      standbyStartNanos = eventLoop.getTimeNanos() + durationNanos;
    }
  }

  void handleTick(long nowNanos) {
    if (usedSinceTick) {
      usedSinceTick = false;
      if (standbyStartNanos - nowNanos < STANDBY_DELAY_NANOS) {
        standbyStartNanos = nowNanos + STANDBY_DELAY_NANOS;
      }
    } else if (active && (confirmed || !link.isConnected()) && nowNanos - standbyStartNanos >= 0) {
      active = false;
      confirmed = false;
      link.setDialing(Link.Dialing.SLOWLY);
      link.setStandby(true);
    }
  }

  /** A call also ends when its connection closes. */
  private void handlePingEnd() {
    if (link.isConnected()) {
      confirmed = true;
      onConfirmed.run();
    }
  }
}
