package io.orderbus.client.internal;

import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.function.LongSupplier;

/**
 * Runs the client's tick, and skips the ticks that would find no work, so that its thread sleeps.
 */
final class TickTimer {
  private final EventLoop eventLoop;
  private final LongSupplier tick;
  private Cancellable timer;
  private long lastTickNanos;
  private boolean skipping;
  private boolean stopped;

  /**
   * {@code tick} returns the time until the next tick has work, unless {@link #resume} is called.
   */
  TickTimer(EventLoop eventLoop, LongSupplier tick) {
    this.eventLoop = eventLoop;
    this.tick = tick;
    this.timer = eventLoop.scheduleRepeating(ClientContext.TICK_NANOS, this::handleTick);
  }

  /** Runs every tick again, from the next one on. */
  void resume() {
    if (skipping && !stopped) {
      skipping = false;
      long elapsedNanos = eventLoop.getTimeNanos() - lastTickNanos;
      skipTicks(ClientContext.TICK_NANOS - elapsedNanos % ClientContext.TICK_NANOS);
    }
  }

  void stop() {
    stopped = true;
    timer.cancel();
  }

  private void handleTick() {
    long idleTickCount = tick.getAsLong() / ClientContext.TICK_NANOS;
    if (idleTickCount > 1 && !stopped) {
      skipping = true;
      lastTickNanos = eventLoop.getTimeNanos();
      skipTicks(idleTickCount * ClientContext.TICK_NANOS);
    }
  }

  private void skipTicks(long delayNanos) {
    timer.cancel();
    timer =
        eventLoop.schedule(
            delayNanos,
            () -> {
              skipping = false;
              timer = eventLoop.scheduleRepeating(ClientContext.TICK_NANOS, this::handleTick);
              handleTick();
            });
  }
}
