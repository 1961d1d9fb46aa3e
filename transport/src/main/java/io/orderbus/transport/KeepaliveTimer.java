package io.orderbus.transport;

/**
 * The ticks in which a connection counts its keepalive interval and its idle timeout. In
 * {@linkplain Connection#setStandby standby} they are slower, which extends both alike.
 */
public final class KeepaliveTimer implements Cancellable {
  private static final int STANDBY_FACTOR = 100;

  private final EventLoop eventLoop;
  private final long tickNanos;
  private final Runnable onTick;
  private Cancellable timer;
  private boolean standby;
  private boolean cancelled;

  public KeepaliveTimer(EventLoop eventLoop, long tickNanos, Runnable onTick) {
    this.eventLoop = eventLoop;
    this.tickNanos = tickNanos;
    this.onTick = onTick;
    this.timer = eventLoop.scheduleRepeating(tickNanos, onTick);
  }

  public boolean isStandby() {
    return standby;
  }

  public void setStandby(boolean newStandby) {
    if (standby != newStandby && !cancelled) {
      standby = newStandby;
      timer.cancel();
      timer = eventLoop.scheduleRepeating(standby ? STANDBY_FACTOR * tickNanos : tickNanos, onTick);
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    timer.cancel();
  }
}
