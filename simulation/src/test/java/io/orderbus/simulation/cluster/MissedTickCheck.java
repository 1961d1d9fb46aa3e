package io.orderbus.simulation.cluster;

import io.orderbus.broker.BrokerNode;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;

/**
 * Checks that a broker's streams request every tick that they need. It runs the ticks of the other
 * streams, and fails if one sends a message or starts a task, a timer or a request.
 */
final class MissedTickCheck {
  /** Is no divisor of a product's interval, and long enough for a missed tick to have an effect. */
  private static final Duration INTERVAL = Duration.ofMillis(330);

  private MissedTickCheck() {}

  static void startChecks(BrokerNode broker, EventLoop eventLoop, Simulator simulator) {
    eventLoop.scheduleRepeating(
        INTERVAL.toNanos(),
        () ->
            broker.scanIdleStreams(
                (tick, streamId) -> simulator.observeEffects(tick, () -> reportWork(streamId))));
  }

  /** The stack trace shows the work. */
  private static void reportWork(int streamId) {
    throw new InvariantViolationError(
        "streamId=%d had work, but had requested no tick: see StreamTimer".formatted(streamId));
  }
}
