package io.orderbus.protocol.message;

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
 */
public record PathStatus(
    boolean loopSaturated,
    boolean backlogged,
    boolean congested,
    boolean failedTest,
    boolean outperformed,
    boolean slowToReceive,
    long sentBytesPerSecond) {
  /** Every broker is expected to carry this rate. */
  public static final long REFERENCE_BYTES_PER_SECOND = 3_000_000;

  public static final PathStatus IDLE = new PathStatus(false, false, false, false, false, false, 0);

  /** Returns whether traffic saturates the broker. Without it, the machine is only slow. */
  public boolean isOverloaded() {
    return loopSaturated && sentBytesPerSecond >= REFERENCE_BYTES_PER_SECOND;
  }

  public boolean isWorking() {
    return !congested && !failedTest;
  }
}
