package io.orderbus.transport.netty;

import io.orderbus.transport.AdaptiveTimeout;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long a connection has received nothing. It counts timer ticks, so a pause of
 * this process counts as one tick at most. Confined to the event loop.
 */
final class SilenceMeter {
  static final long TICK_NANOS = Network.KEEPALIVE_INTERVAL_NANOS * 2 / 5;
  static final int KEEPALIVE_TICKS = 2;

  private final AdaptiveTimeout timeout;
  private final Identity identity;
  private int tickCount;

  /** Whether the socket's thread may have input that it has not passed to the loop yet. */
  private boolean socketPollPending;

  SilenceMeter(AdaptiveTimeout timeout, Identity identity) {
    this.timeout = timeout;
    this.identity = identity;
  }

  /** Starts the silence again, {@code delayNanos} from now. */
  void restart(long delayNanos) {
    tickCount = (int) -(delayNanos / TICK_NANOS);
  }

  void recordInput(@Nullable Identity peer) {
    if (peer != null && tickCount > KEEPALIVE_TICKS) {
      timeout.recordSilence(peer, tickCount * TICK_NANOS);
    }
    tickCount = 0;
  }

  /** The first tick comes at any time after the read, so it does not count. */
  long getSilenceNanos() {
    return (tickCount - 1) * TICK_NANOS;
  }

  boolean isHalfOfTimeoutExceeded() {
    return timeout.isHalfExceededBy(getSilenceNanos());
  }

  /** Returns the silence if it exceeds the idle timeout. */
  OptionalLong countTick(@Nullable NettySocket socket, @Nullable Identity peer) {
    if (socketPollPending) {
      return OptionalLong.empty();
    }
    if (++tickCount > KEEPALIVE_TICKS && socket != null) {
      // Like a pause of this loop, one of the socket's thread is no silence of the peer.
      socketPollPending = true;
      socket.runAfterInput(() -> socketPollPending = false);
    }
    boolean connected = socket != null && socket.getChannel().isActive();
    return timeout.isExceededBy(getSilenceNanos(), connected, identity, peer)
        ? OptionalLong.of(getSilenceNanos())
        : OptionalLong.empty();
  }
}
