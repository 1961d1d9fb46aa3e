package io.orderbus.broker.targets;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.message.Command.PingTarget;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Segment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends padded pings to some targets at a fixed rate, as an owner would send entries. It uses no
 * disk.
 */
final class ThroughputProbe {
  /** One round for each tick, so 1 s by default. */
  private static final int ROUND_COUNT = 40;

  private static final ByteBuf PADDING = Unpooled.wrappedBuffer(new byte[64 << 10]);

  private final Set<Target> timelyTargets;
  private final long bytesPerRound;
  private final long timeoutNanos;
  private int roundCount;
  private int pendingPingCount;

  /**
   * Prepares a probe.
   *
   * @param bytesPerRound what each of {@code targets} gets
   * @param timeoutNanos a target fails if one of its pings takes this long
   */
  ThroughputProbe(List<Target> targets, long bytesPerRound, long timeoutNanos) {
    this.timelyTargets = new LinkedHashSet<>(targets);
    this.bytesPerRound = bytesPerRound;
    this.timeoutNanos = timeoutNanos;
  }

  /** Sends the next round, if one is left. */
  void sendRound() {
    if (roundCount < ROUND_COUNT) {
      roundCount++;
      timelyTargets.removeIf(target -> !target.getBackgroundLink().isWritable());
      timelyTargets.forEach(this::sendPings);
    }
  }

  boolean hasFailed() {
    return timelyTargets.size() < Segment.QUORUM;
  }

  boolean isFinished() {
    return hasFailed() || (roundCount == ROUND_COUNT && pendingPingCount == 0);
  }

  private void sendPings(Target target) {
    for (long remainingBytes = bytesPerRound;
        remainingBytes > 0;
        remainingBytes -= PADDING.capacity()) {
      pendingPingCount++;
      var ping =
          new PingTarget(PADDING.slice(0, (int) Math.min(remainingBytes, PADDING.capacity())));
      target.getBackgroundLink().call(ping, timeoutNanos, result -> handleResult(target, result));
    }
  }

  private void handleResult(Target target, Result result) {
    pendingPingCount--;
    if (result instanceof Result.Failure) {
      timelyTargets.remove(target);
    }
  }
}
