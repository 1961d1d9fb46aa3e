package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.Since;

/**
 * The state of a broker's paths: its event loop and its network, without the targets' disks.
 *
 * @param loopSaturated whether its event loop is too busy for more load
 * @param backlogged whether that loop cannot keep up with its present load
 * @param congested whether the round trip to two members of its ensemble takes half the failure
 *     timeout
 * @param failedTest whether its path to the targets has failed its last test
 * @param outperformed whether another broker has passed that test, or the route itself is late
 * @param slowToReceive whether its links from the other zones have failed a test that another
 *     broker has passed
 * @param sentBytesPerSecond what it sends to all nodes and clients
 * @param lateRoutes where even its connections without entries are late, during a congestion
 */
public record PathStatus(
    boolean loopSaturated,
    boolean backlogged,
    boolean congested,
    boolean failedTest,
    boolean outperformed,
    boolean slowToReceive,
    long sentBytesPerSecond,
    @Since(value = 5, fallback = "NONE") LateRoutes lateRoutes) {
  /** The routes of a broker that delay every packet. */
  public enum LateRoutes {
    NONE,
    /** Those to two members of its ensemble. */
    TO_QUORUM,
    /** Also those to its zone's member and to two brokers, and so probably to its clients. */
    ALL
  }

  /** Every broker is expected to carry this rate. */
  public static final long REFERENCE_BYTES_PER_SECOND = 3_000_000;

  public static final PathStatus IDLE = new PathStatus(false, false, false, false, false, false, 0);

  /** Creates a status without a late route. */
  public PathStatus(
      boolean loopSaturated,
      boolean backlogged,
      boolean congested,
      boolean failedTest,
      boolean outperformed,
      boolean slowToReceive,
      long sentBytesPerSecond) {
    this(
        loopSaturated,
        backlogged,
        congested,
        failedTest,
        outperformed,
        slowToReceive,
        sentBytesPerSecond,
        LateRoutes.NONE);
  }

  /** Returns whether traffic saturates the broker. Without it, the machine is only slow. */
  public boolean isOverloaded() {
    return loopSaturated && sentBytesPerSecond >= REFERENCE_BYTES_PER_SECOND;
  }

  public boolean hasLateRoutes() {
    return lateRoutes != LateRoutes.NONE;
  }

  public boolean isWorking() {
    return !congested && !failedTest;
  }
}
