package io.orderbus.broker.targets;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.message.Command.PingTarget;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Sends padded pings to some targets at a fixed rate, as an owner would send entries. It uses no
 * disk.
 */
final class ThroughputProbe {
  private static final class TargetProgress {
    final Target target;
    final long maxPendingBytes;
    long sentBytes;
    long deliveredBytes;

    TargetProgress(Target target, long maxPendingBytes) {
      this.target = target;
      this.maxPendingBytes = maxPendingBytes;
    }
  }

  /** One round for each tick, so 1 s by default. */
  static final int ROUND_COUNT = 40;

  /** A target fails if more rounds than this wait for answers to earlier ones. */
  private static final int MAX_UNSENT_ROUND_COUNT = 12;

  private static final ByteBuf PADDING = Unpooled.wrappedBuffer(new byte[64 << 10]);

  private final List<TargetProgress> timelyTargets = new ArrayList<>();
  private final long bytesPerRound;
  private final long timeoutNanos;
  private int roundCount;

  /**
   * Prepares a probe.
   *
   * @param bytesPerRound what each of {@code targets} gets
   * @param getMaxPendingRoundCount limits the unanswered padding of each target
   * @param timeoutNanos a target fails if one of its pings takes this long
   */
  ThroughputProbe(
      List<Target> targets,
      long bytesPerRound,
      ToLongFunction<Target> getMaxPendingRoundCount,
      long timeoutNanos) {
    for (Target target : targets) {
      long maxPendingBytes = getMaxPendingRoundCount.applyAsLong(target) * bytesPerRound;
      timelyTargets.add(new TargetProgress(target, maxPendingBytes));
    }
    this.bytesPerRound = bytesPerRound;
    this.timeoutNanos = timeoutNanos;
  }

  /** Sends the next round, if one is left. */
  void sendRound() {
    if (roundCount < ROUND_COUNT) {
      roundCount++;
      timelyTargets.removeIf(
          progress ->
              !progress.target.getBackgroundLink().isWritable()
                  || getUnsentBytes(progress) > MAX_UNSENT_ROUND_COUNT * bytesPerRound);
      timelyTargets.forEach(this::sendPings);
    }
  }

  boolean hasFailed() {
    return timelyTargets.size() < Segment.QUORUM;
  }

  boolean isFinished() {
    return hasFailed()
        || (roundCount == ROUND_COUNT
            && timelyTargets.stream()
                .allMatch(progress -> progress.deliveredBytes == ROUND_COUNT * bytesPerRound));
  }

  private long getUnsentBytes(TargetProgress progress) {
    return roundCount * bytesPerRound - progress.sentBytes;
  }

  private void sendPings(TargetProgress progress) {
    long sendLimit =
        Math.min(roundCount * bytesPerRound, progress.deliveredBytes + progress.maxPendingBytes);
    while (progress.sentBytes < sendLimit) {
      int byteCount = (int) Math.min(sendLimit - progress.sentBytes, PADDING.capacity());
      progress.sentBytes += byteCount;
      progress
          .target
          .getBackgroundLink()
          .call(
              new PingTarget(PADDING.slice(0, byteCount)),
              timeoutNanos,
              result -> handleResult(progress, byteCount, result));
    }
  }

  private void handleResult(TargetProgress progress, int byteCount, Result result) {
    if (result instanceof Result.Failure) {
      timelyTargets.remove(progress);
    } else if (!hasFailed() && timelyTargets.contains(progress)) {
      progress.deliveredBytes += byteCount;
      sendPings(progress);
    }
  }
}
