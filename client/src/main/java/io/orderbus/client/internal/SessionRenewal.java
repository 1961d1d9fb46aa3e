package io.orderbus.client.internal;

import io.orderbus.protocol.message.Command.RenewSession;
import io.orderbus.protocol.message.Result;

/**
 * Verifies that a producer's heartbeats reach the owner, and otherwise renews its session through
 * the other brokers. Heartbeats have no answer, and a broker can report a session as ready for
 * longer than the session timeout after its own path to the owner has stalled.
 */
final class SessionRenewal {
  /** After this many heartbeats without a confirmation, the selected broker is asked for one. */
  private static final int MAX_UNCONFIRMED_COUNT = 2;

  private final Route route;
  private final String producerName;
  private final long timeoutNanos;

  private long unconfirmedCount;

  SessionRenewal(Route route, String producerName, long timeoutNanos) {
    this.route = route;
    this.producerName = producerName;
    this.timeoutNanos = timeoutNanos;
  }

  /** Records that the owner has got a batch or a renewal. */
  void recordConfirmation() {
    unconfirmedCount = 0;
  }

  /** Handles a heartbeat of {@code producerEpoch} that was sent only to {@code selected}. */
  void handleHeartbeat(BrokerLink selected, long producerEpoch) {
    unconfirmedCount++;
    if (unconfirmedCount == MAX_UNCONFIRMED_COUNT) {
      sendRenewal(selected, producerEpoch);
    } else if (unconfirmedCount % (MAX_UNCONFIRMED_COUNT + 1) == 0) {
      route.getBrokers().stream()
          .limit(BrokerSelector.PREFERRED_BROKER_COUNT)
          .forEach(broker -> sendRenewal(broker, producerEpoch));
    }
  }

  private void sendRenewal(BrokerLink broker, long producerEpoch) {
    broker.call(
        new RenewSession(route.getStreamId(), producerName, producerEpoch),
        timeoutNanos,
        result -> {
          if (result instanceof Result.Done) {
            recordConfirmation();
          }
        });
  }
}
