package io.orderbus.broker.follower;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.Command.PingBroker;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Link;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects that the link to another broker does not carry appends, even if its connections open. The
 * timeout limits the time without progress, not the latency: a saturated link delays every ping,
 * but still transfers {@link #PROGRESS_BYTES}. The other broker judges such a link itself.
 */
final class PeerMonitor {
  /** A link that answers no ping and carries less than this within the timeout is stalled. */
  private static final int PROGRESS_BYTES = 64 << 10;

  /** Exceeds a jumbo frame, so that a ping needs a packet of the full size. */
  private static final ByteBuf PADDING = Unpooled.wrappedBuffer(new byte[10 << 10]);

  /** Only bounds the pending calls. A late answer still counts as progress. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Link link;
  private final TickClock clock;
  private final LongSupplier timeoutNanos;
  private PathStatus pathStatus = PathStatus.IDLE;
  private int pendingPingCount;
  private long progressNanos;
  private long progressBytes;

  /** Whether the current connection has answered a ping. Its first one is padded. */
  private boolean verified;

  PeerMonitor(Link link, TickClock clock, LongSupplier timeoutNanos) {
    this.link = link;
    this.clock = clock;
    this.timeoutNanos = timeoutNanos;
    this.progressNanos = clock.getTimeNanos();
  }

  boolean isStalled() {
    return isWaiting() && clock.hasElapsed(timeoutNanos.getAsLong(), progressNanos);
  }

  boolean isVerified() {
    return verified;
  }

  /** Returns the other broker's state, as of its last answer. */
  PathStatus getPathStatus() {
    return pathStatus;
  }

  void restartTimeout() {
    progressNanos = clock.getTimeNanos();
  }

  /** Sends a padded ping, unless a ping is pending. It must be a connection's first message. */
  void sendProbe() {
    if (pendingPingCount == 0) {
      sendPing(PADDING.slice());
    }
  }

  /** Received entries count as progress too, because the answers to pings queue behind them. */
  void handleTick() {
    if (verified && link.getMeter().getTransferredBytes() - progressBytes >= PROGRESS_BYTES) {
      progressBytes = link.getMeter().getTransferredBytes();
      restartTimeout();
      // A loaded follower must learn of the owner's saturation sooner than from the next probe.
      sendPing(Unpooled.EMPTY_BUFFER);
    }
  }

  void handleDisconnect() {
    startWaiting();
    verified = false;
    progressBytes = 0;
  }

  private boolean isWaiting() {
    return !verified || pendingPingCount > 0;
  }

  private void startWaiting() {
    if (!isWaiting()) {
      restartTimeout();
    }
  }

  private void sendPing(ByteBuf padding) {
    if (link.isConnected()) {
      startWaiting();
      pendingPingCount++;
      link.call(new PingBroker(padding), CALL_TIMEOUT_NANOS, this::handleResult);
    }
  }

  private void handleResult(Result result) {
    pendingPingCount--;
    if (result instanceof Result.PathReported(PathStatus status)) {
      pathStatus = status;
      verified = true;
      restartTimeout();
    }
  }
}
