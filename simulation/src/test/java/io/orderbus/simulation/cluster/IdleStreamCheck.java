package io.orderbus.simulation.cluster;

import io.orderbus.broker.BrokerNode;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.time.Duration;

/**
 * Checks that a broker's streams request every tick that they need. It runs the ticks of the other
 * streams, and fails if one sends a message or starts a task, a timer or a request.
 */
final class IdleStreamCheck {
  /** Is no divisor of a product's interval, and long enough for a missed tick to have an effect. */
  private static final Duration INTERVAL = Duration.ofMillis(330);

  private IdleStreamCheck() {}

  static BrokerNode startChecks(BrokerNode broker, SimulatedEventLoop eventLoop) {
    eventLoop.scheduleRepeating(
        INTERVAL.toNanos(),
        () -> broker.scanIdleStreams((tick, streamId) -> checkTick(eventLoop, tick, streamId)));
    return broker;
  }

  private static void checkTick(SimulatedEventLoop eventLoop, Runnable tick, int streamId) {
    long operationCount = eventLoop.getOperationCount();
    tick.run();
    if (eventLoop.getOperationCount() != operationCount) {
      throw new InvariantViolationError(
          "streamId=%d had work, but had requested no tick: see StreamTimer".formatted(streamId));
    }
  }
}
