package io.orderbus.transport;

import io.orderbus.protocol.metadata.Role;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The idle timeout of one process's connections. It grows while several nodes are late, because the
 * cause is then an overloaded network or machine, and each false failover would add load. One late
 * node has no effect, so it is replaced as fast as ever. See journal/adaptive-timeouts.md.
 */
public final class AdaptiveTimeout {
  /** Keeps the slowest failover within the promised 5 s. */
  private static final double MAX_FACTOR = 4;

  /** The timeout is this many times the lateness that two nodes have reached. */
  private static final double LATENESS_MULTIPLE = 8;

  /** Two nodes count as late together within this time. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** How long the factor takes to fall by 1. */
  private static final long DECAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final long configuredNanos;
  private final LongSupplier timeSource;

  private String lateNodeId = "";
  private double lateNodeFactor;
  private long lateNodeTimeNanos;
  private double peakFactor = 1;
  private long peakTimeNanos;

  public AdaptiveTimeout(long configuredNanos, LongSupplier timeSource) {
    this.configuredNanos = configuredNanos;
    this.timeSource = timeSource;
    this.lateNodeTimeNanos = timeSource.getAsLong();
    this.peakTimeNanos = lateNodeTimeNanos;
  }

  /** Returns the multiple of the configured timeout that applies now; at least 1. */
  public double getFactor() {
    return Math.max(
        1, peakFactor - (double) (timeSource.getAsLong() - peakTimeNanos) / DECAY_NANOS);
  }

  /**
   * Returns whether a connection that has received nothing for {@code silenceNanos} is dead.
   *
   * <p>The timeout is not extended until {@code connected}, since a kernel answers however late its
   * processes are. Nor is it between controllers: a restarted one votes only once both others have
   * redialed it.
   *
   * @param peer null until its handshake has arrived
   */
  public boolean isExceededBy(
      long silenceNanos, boolean connected, Identity local, @Nullable Identity peer) {
    boolean isExtended =
        peer == null
            ? connected
            : local.role() != Role.CONTROLLER || peer.role() != Role.CONTROLLER;
    return silenceNanos >= configuredNanos
        && (!isExtended || silenceNanos >= configuredNanos * getFactor());
  }

  public boolean isHalfExceededBy(long silenceNanos) {
    return 2 * silenceNanos >= configuredNanos
        && 2.0 * silenceNanos >= configuredNanos * getFactor();
  }

  /** Records that {@code peer} has sent something after {@code silenceNanos}. */
  public void recordSilence(Identity peer, long silenceNanos) {
    double factor =
        LATENESS_MULTIPLE * (silenceNanos - Network.KEEPALIVE_INTERVAL_NANOS) / configuredNanos;
    if (factor <= 1 || peer.role() == Role.CLIENT) {
      return;
    }
    long nowNanos = timeSource.getAsLong();
    if (nowNanos - lateNodeTimeNanos > WINDOW_NANOS) {
      lateNodeFactor = 0;
    }
    if (!peer.nodeId().equals(lateNodeId)) {
      peakFactor = Math.max(getFactor(), Math.min(MAX_FACTOR, Math.min(factor, lateNodeFactor)));
      peakTimeNanos = nowNanos;
    }
    if (factor >= lateNodeFactor) {
      lateNodeId = peer.nodeId();
      lateNodeFactor = factor;
      lateNodeTimeNanos = nowNanos;
    }
  }
}
