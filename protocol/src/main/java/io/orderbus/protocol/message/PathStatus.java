package io.orderbus.protocol.message;

/**
 * The state of a broker's path to the targets: its event loop and its network, without their disks.
 *
 * @param loopSaturated whether its event loop is too busy for more load
 * @param congested whether a ping to two members of its ensemble takes half the failure timeout
 * @param failedTest whether its last throughput test has failed
 * @param outperformed whether, during this congestion, another broker has passed a test at twice
 *     its rate
 * @param sentBytesPerSecond what it sends to all nodes and clients
 */
public record PathStatus(
    boolean loopSaturated,
    boolean congested,
    boolean failedTest,
    boolean outperformed,
    long sentBytesPerSecond) {
  /** Every broker is expected to carry this rate. */
  public static final long REFERENCE_BYTES_PER_SECOND = 3_000_000;

  public static final PathStatus IDLE = new PathStatus(false, false, false, false, 0);

  public boolean isWorking() {
    return !congested && !failedTest;
  }
}
