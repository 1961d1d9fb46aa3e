package io.orderbus.broker.role;

import io.orderbus.node.TickClock;
import io.orderbus.transport.PermitQueue;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which a broker offloads its quiet streams. An object costs about six requests
 * whatever its size, so thousands of streams with a few records each would saturate the broker.
 * They get permits in the order of their requests. See journal/many-streams.md.
 */
public final class OffloadPacer {
  /** So many quiet streams can each end an object in every checkpoint interval. */
  private static final int PERMITS_PER_INTERVAL = 200;

  /** A stream with this fraction of a full object to offload needs no permit. */
  private static final int BUSY_SIZE_DIVISOR = 16;

  /** One stream's wait for a permit. */
  public final class Request {
    private final StreamTimer timer;
    private @Nullable PermitQueue queue;
    private long permitNanos;
    private boolean isQuiet;

    private Request(StreamTimer timer) {
      this.timer = timer;
    }

    /**
     * Returns whether {@code byteCount} may be offloaded now, and otherwise requests a tick for the
     * time at which they may. A permit stays valid until {@link #reset}.
     */
    public boolean tryAcquirePermit(long byteCount) {
      isQuiet = byteCount < busyBytes;
      if (!isQuiet) {
        return true;
      }
      if (queue == null || (queue == idleQueue && byteCount > 0)) {
        queue = byteCount > 0 ? quietQueue : idleQueue;
        permitNanos = clock.getTimeNanos() + queue.reservePermit(clock.getTimeNanos());
      }
      return timer.hasElapsed(permitNanos, /* sinceNanos= */ 0);
    }

    public boolean isWaiting() {
      return queue != null && clock.getTimeNanos() < permitNanos;
    }

    /** Returns whether the last {@link #tryAcquirePermit} was refused, and still would be. */
    public boolean isDeferred() {
      return isQuiet && isWaiting();
    }

    public void reset() {
      queue = null;
    }
  }

  private final TickClock clock;

  private final long busyBytes;
  private final PermitQueue quietQueue;

  /** For owners that start without a backlog. They store only markers, and delay no records. */
  private final PermitQueue idleQueue;

  public OffloadPacer(TickClock clock, BrokerTuning tuning) {
    this.clock = clock;
    long intervalNanos = tuning.checkpointInterval().toNanos() / PERMITS_PER_INTERVAL;
    this.quietQueue = new PermitQueue(intervalNanos, PERMITS_PER_INTERVAL, clock.getTimeNanos());
    this.idleQueue = new PermitQueue(intervalNanos, PERMITS_PER_INTERVAL, clock.getTimeNanos());
    this.busyBytes = tuning.checkpointBytes() / BUSY_SIZE_DIVISOR;
  }

  public Request createRequest(StreamTimer timer) {
    return new Request(timer);
  }
}
