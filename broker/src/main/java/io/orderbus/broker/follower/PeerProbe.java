package io.orderbus.broker.follower;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.broker.targets.ProbeWindow;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.Command.PingBroker;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Link;
import java.util.concurrent.TimeUnit;

/**
 * Sends padding to another broker at a fixed rate, on a connection of its own so that no append
 * waits behind it. A path that catches up after a short delay passes. The padding shares the path
 * with the load, so it has a window, and stops as soon as the probe has failed.
 */
final class PeerProbe {
  /** One round for each tick, so 1 s by default. */
  private static final int ROUND_COUNT = 40;

  /** The probe fails if more rounds than this are due and have not arrived. */
  private static final int MAX_LAG_ROUND_COUNT = 12;

  private static final ByteBuf PADDING = Unpooled.wrappedBuffer(new byte[64 << 10]);

  /** The end of the probe closes the link, which ends the pending calls. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Link link;
  private final TickClock clock;
  private final ProbeWindow window;
  private final long roundNanos;
  private final long bytesPerRound;
  private boolean sampledRoundTrip;
  private boolean failed;
  private int roundCount;
  private long sentBytes;
  private long deliveredBytes;

  /** Takes ownership of {@code link}, and adds its first round-trip time to {@code window}. */
  PeerProbe(Link link, TickClock clock, ProbeWindow window, long roundNanos, long bytesPerSecond) {
    this.link = link;
    this.clock = clock;
    this.window = window;
    this.roundNanos = roundNanos;
    this.bytesPerRound = (long) (bytesPerSecond * (roundNanos / 1e9));
  }

  void sendRound() {
    if (isFinished()) {
      return;
    }
    failed = deliveredBytes < (roundCount - MAX_LAG_ROUND_COUNT) * bytesPerRound;
    roundCount++;
    if (!sampledRoundTrip && link.isWritable()) {
      sampleRoundTrip();
    }
    sendPadding();
  }

  boolean isFinished() {
    return failed || roundCount > ROUND_COUNT;
  }

  boolean hasFailed() {
    return failed;
  }

  /** Returns whether the rounds that have arrived outnumber those that {@code other} has sent. */
  boolean isAheadOf(PeerProbe other) {
    return deliveredBytes > other.roundCount * bytesPerRound;
  }

  void close() {
    link.close();
  }

  private void sampleRoundTrip() {
    sampledRoundTrip = true;
    long startNanos = clock.getTimeNanos();
    link.call(
        new PingBroker(Unpooled.EMPTY_BUFFER),
        CALL_TIMEOUT_NANOS,
        result -> {
          if (!(result instanceof Result.Failure)) {
            window.recordRoundTrip(clock.getTimeNanos() - startNanos);
          }
        });
  }

  private void sendPadding() {
    long sendLimit =
        Math.min(
            roundCount * bytesPerRound,
            deliveredBytes + window.getRoundCount(roundNanos) * bytesPerRound);
    while (!isFinished() && sentBytes < sendLimit && link.isWritable()) {
      int byteCount = (int) Math.min(sendLimit - sentBytes, PADDING.capacity());
      sentBytes += byteCount;
      link.call(
          new PingBroker(PADDING.slice(0, byteCount)),
          CALL_TIMEOUT_NANOS,
          result -> handleResult(byteCount, result));
    }
  }

  private void handleResult(int byteCount, Result result) {
    if (result instanceof Result.Failure) {
      sentBytes -= byteCount;
    } else {
      deliveredBytes += byteCount;
      sendPadding();
    }
  }
}
