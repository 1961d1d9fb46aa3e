package io.orderbus.broker.follower;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.broker.targets.ProbeWindow;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.Command.PingBroker;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Link;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects that the link to another broker does not carry appends, even if its connections open.
 *
 * <p>Pings share the connection with the appends, so each answer proves that the earlier appends
 * have arrived. The timeout limits the time without progress, not the latency: a saturated link
 * delays every ping, but still completes one for each {@link #PROGRESS_BYTES}. {@link
 * PeerComparison} judges such a link.
 */
final class PeerMonitor {
  /** A link that carries less than this within the timeout is stalled. */
  private static final int PROGRESS_BYTES = 64 << 10;

  /** Exceeds a jumbo frame, so that a ping needs a packet of the full size. */
  private static final int MIN_PADDING_BYTES = 10 << 10;

  private static final ByteBuf PADDING = Unpooled.wrappedBuffer(new byte[PROGRESS_BYTES]);

  /** Only bounds the pending calls. A late answer still counts as progress. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Link link;
  private final TickClock clock;
  private final LongSupplier timeoutNanos;
  private final ProbeWindow probeWindow;

  /** The send times of the pending pings, which are answered in order. */
  private final Queue<Long> pingStartNanos = new ArrayDeque<>();

  private long roundTripNanos;
  private long sentBytes;
  private long forwardedBytes;
  private PathStatus pathStatus = PathStatus.IDLE;
  private long receivedBytes;
  private long progressNanos;

  /** Whether the current connection has answered a ping. Its first one is padded. */
  private boolean verified;

  /** Whether the last answer ended a stall. The next probe then tests the throughput too. */
  private boolean recovering;

  PeerMonitor(Link link, TickClock clock, LongSupplier timeoutNanos) {
    this.link = link;
    this.clock = clock;
    this.timeoutNanos = timeoutNanos;
    this.probeWindow = new ProbeWindow(clock);
    this.progressNanos = clock.getTimeNanos();
  }

  boolean isStalled() {
    return isWaiting() && clock.hasElapsed(timeoutNanos.getAsLong(), progressNanos);
  }

  /** Returns the time of the last round trip, or the age of a pending one if that is longer. */
  long getDelayNanos() {
    return pingStartNanos.isEmpty()
        ? roundTripNanos
        : Math.max(roundTripNanos, clock.getTimeNanos() - pingStartNanos.element());
  }

  ProbeWindow getProbeWindow() {
    return probeWindow;
  }

  /** Returns whether the link has a recent fault, so that it must not be in standby. */
  boolean isSuspect() {
    return !verified || recovering;
  }

  /** Returns the length of all forwarded appends. */
  long getForwardedBytes() {
    return forwardedBytes;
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
    if (pingStartNanos.isEmpty()) {
      sendPing(recovering ? PROGRESS_BYTES : MIN_PADDING_BYTES);
    }
  }

  void recordSentBytes(int byteCount) {
    forwardedBytes += byteCount;
    sentBytes += byteCount;
    if (sentBytes >= PROGRESS_BYTES) {
      sendPing(/* paddingBytes= */ 0);
    }
  }

  /** Counts received entries as progress, because the answers to pings queue behind them. */
  void recordReceivedBytes(int byteCount) {
    receivedBytes += byteCount;
    if (receivedBytes >= PROGRESS_BYTES) {
      receivedBytes = 0;
      restartTimeout();
    }
  }

  void handleDisconnect() {
    startWaiting();
    verified = false;
  }

  private boolean isWaiting() {
    return !verified || !pingStartNanos.isEmpty();
  }

  private void startWaiting() {
    if (!isWaiting()) {
      restartTimeout();
    }
  }

  private void sendPing(int paddingBytes) {
    if (link.isConnected()) {
      startWaiting();
      sentBytes = 0;
      pingStartNanos.add(clock.getTimeNanos());
      link.call(
          new PingBroker(PADDING.slice(0, paddingBytes)), CALL_TIMEOUT_NANOS, this::handleResult);
    }
  }

  private void handleResult(Result result) {
    if (result instanceof Result.PathReported(PathStatus status)) {
      pathStatus = status;
      roundTripNanos = clock.getTimeNanos() - pingStartNanos.element();
      probeWindow.recordRoundTrip(roundTripNanos);
      recovering = isStalled();
      verified = true;
      restartTimeout();
    }
    pingStartNanos.remove();
  }
}
