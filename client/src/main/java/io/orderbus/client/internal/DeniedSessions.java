package io.orderbus.client.internal;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Restarts the sessions that brokers have denied. A denial ends the session on the broker, which
 * therefore does not report that the right has returned.
 */
final class DeniedSessions {
  /** The interval between restarts while nothing has a deadline. */
  static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BrokerSelector selector;
  private final BrokerSelector.Sessions owner;
  private final Set<BrokerLink> brokers = new HashSet<>();
  private long restartNanos;

  DeniedSessions(BrokerSelector selector, BrokerSelector.Sessions owner, long nowNanos) {
    this.selector = selector;
    this.owner = owner;
    this.restartNanos = nowNanos;
  }

  void addSession(BrokerLink broker) {
    brokers.add(broker);
  }

  void removeSession(BrokerLink broker) {
    brokers.remove(broker);
  }

  /** Restarts the denied sessions that the selector still wants, once per {@code intervalNanos}. */
  void restartIfDue(long nowNanos, long intervalNanos) {
    if (!brokers.isEmpty() && nowNanos - restartNanos >= intervalNanos) {
      restartNanos = nowNanos;
      selector.forEachAttached(
          broker -> {
            if (brokers.remove(broker)) {
              owner.attach(broker);
            }
          });
      brokers.clear();
    }
  }

  /** Returns whether no broker has denied a session in the last {@code durationNanos}. */
  boolean hasNoDenialWithin(long nowNanos, long durationNanos) {
    return brokers.isEmpty() && nowNanos - restartNanos >= durationNanos;
  }
}
