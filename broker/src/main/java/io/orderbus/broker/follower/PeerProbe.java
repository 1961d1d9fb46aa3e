package io.orderbus.broker.follower;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.message.Command.PingBroker;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Link;
import java.util.concurrent.TimeUnit;

/**
 * Sends padding to another broker at a fixed rate, on a connection of its own so that no append
 * waits behind it. Only the total counts: a path that catches up after a short delay passes.
 */
final class PeerProbe {
  /** One round for each tick, so 1 s by default. */
  private static final int ROUND_COUNT = 40;

  /** The fraction of the padding that must have arrived at the end. */
  private static final double MIN_DELIVERED_FRACTION = 0.7;

  private static final ByteBuf PADDING = Unpooled.wrappedBuffer(new byte[64 << 10]);

  /** The end of the probe closes the link, which ends the pending calls. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Link link;
  private final long bytesPerRound;
  private final long totalBytes;
  private int roundCount;
  private long sentBytes;
  private long deliveredBytes;

  /** Takes ownership of {@code link}. */
  PeerProbe(Link link, long bytesPerRound) {
    this.link = link;
    this.bytesPerRound = bytesPerRound;
    this.totalBytes = ROUND_COUNT * bytesPerRound;
  }

  void sendRound() {
    roundCount++;
    sendPadding();
  }

  boolean isFinished() {
    return roundCount > ROUND_COUNT;
  }

  boolean hasPassed() {
    return deliveredBytes >= MIN_DELIVERED_FRACTION * totalBytes;
  }

  void close() {
    link.close();
  }

  /** Limits the bytes in flight, which a slow path would still carry after the probe's end. */
  private void sendPadding() {
    long dueBytes = Math.min(totalBytes, roundCount * bytesPerRound);
    while (sentBytes < dueBytes
        && sentBytes - deliveredBytes < (1 - MIN_DELIVERED_FRACTION) * totalBytes
        && link.isWritable()) {
      int byteCount = (int) Math.min(dueBytes - sentBytes, PADDING.capacity());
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
