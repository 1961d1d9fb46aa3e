package io.orderbus.broker.role;

import io.orderbus.archive.bundle.BundleWriter;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.transport.PermitQueue;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which a broker offloads its quiet streams. An object costs about six requests
 * whatever its size, so thousands of streams with a few records each would saturate the broker.
 * They get permits in the order of their requests. See journal/many-streams.md.
 */
public final class OffloadPacer {
  /** A stream with this fraction of a full object to offload needs no permit. */
  private static final int BUSY_SIZE_DIVISOR = 16;

  /** One stream's wait for a permit. */
  public final class Request {
    private final StreamTimer timer;
    private @Nullable RequestQueue queue;
    private boolean isGranted;
    private boolean isQuiet;

    private Request(StreamTimer timer) {
      this.timer = timer;
    }

    /**
     * Returns whether {@code byteCount} may be offloaded now, and otherwise requests a tick for the
     * time at which they may. A permit stays valid until {@link #reset}.
     */
    public boolean tryAcquirePermit(long byteCount) {
      // Without bundles, a wait would increase the loss of a restore.
      isQuiet = byteCount < busyBytes && BundleWriter.isEnabled(metadata);
      if (!isQuiet) {
        return true;
      }
      if (queue == null || (queue == idleQueue && byteCount > 0)) {
        reset();
        queue = byteCount > 0 ? quietQueue : idleQueue;
        queue.addRequest(this);
      }
      return isGranted;
    }

    public boolean isWaiting() {
      return queue != null && !isGranted;
    }

    /** Returns whether the last {@link #tryAcquirePermit} was refused, and still would be. */
    public boolean isDeferred() {
      return isQuiet && isWaiting();
    }

    /** Gives up the permit, or the position in the queue. */
    public void reset() {
      if (queue != null) {
        queue.waitingRequests.remove(this);
      }
      queue = null;
      isGranted = false;
    }
  }

  /** Only a request that still waits uses a permit. */
  private final class RequestQueue {
    final PermitQueue permits;
    final SequencedSet<Request> waitingRequests = new LinkedHashSet<>();

    RequestQueue(BrokerTuning tuning) {
      long intervalNanos = tuning.quietObjectInterval().toNanos();
      int burstCount =
          Math.clamp(tuning.checkpointInterval().toNanos() / intervalNanos, 1, Integer.MAX_VALUE);
      this.permits = new PermitQueue(intervalNanos, burstCount, clock.getTimeNanos());
    }

    void addRequest(Request request) {
      request.isGranted =
          waitingRequests.isEmpty() && permits.tryAcquirePermit(clock.getTimeNanos());
      if (!request.isGranted) {
        waitingRequests.add(request);
      }
    }

    void grantPermits() {
      while (!waitingRequests.isEmpty() && permits.tryAcquirePermit(clock.getTimeNanos())) {
        Request request = waitingRequests.removeFirst();
        request.isGranted = true;
        request.timer.requestTick();
      }
    }
  }

  private final TickClock clock;
  private final ClusterMetadata metadata;
  private final long busyBytes;
  private final RequestQueue quietQueue;

  /** For owners that start without a backlog. They store only markers, and delay no records. */
  private final RequestQueue idleQueue;

  public OffloadPacer(TickClock clock, BrokerTuning tuning, ClusterMetadata metadata) {
    this.clock = clock;
    this.metadata = metadata;
    this.quietQueue = new RequestQueue(tuning);
    this.idleQueue = new RequestQueue(tuning);
    this.busyBytes = tuning.checkpointBytes() / BUSY_SIZE_DIVISOR;
  }

  public Request createRequest(StreamTimer timer) {
    return new Request(timer);
  }

  /** Call it at each tick, before those of the streams. */
  public void grantPermits() {
    quietQueue.grantPermits();
    idleQueue.grantPermits();
  }
}
