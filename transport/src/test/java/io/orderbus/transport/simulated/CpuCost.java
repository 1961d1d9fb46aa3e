package io.orderbus.transport.simulated;

import io.orderbus.transport.ReadLimits;

/**
 * The simulated time that an event loop spends on network input and output.
 *
 * @param nanosPerByte for each byte that it sends or receives
 * @param nanosPerMessage for each message that it sends or receives
 * @param nanosPerSocketCall for each connection that an iteration reads, and each that it writes
 * @param maxReadBytes an iteration takes no further message from a connection after this many
 *     bytes. It stands for {@link ReadLimits#DEFAULT_BYTES}, and the other limits scale with it.
 */
public record CpuCost(
    double nanosPerByte, long nanosPerMessage, long nanosPerSocketCall, int maxReadBytes) {
  /** A server's loop with TLS, as measured in journal/simulated-cpu.md. */
  public static final CpuCost MEASURED = new CpuCost(0.75, 2_000, 10_000, ReadLimits.DEFAULT_BYTES);

  /**
   * Returns the cost at which one byte stands for {@code factor} bytes. Time is not scaled, so the
   * fixed costs of an iteration stay.
   */
  public CpuCost scaleBytes(int factor) {
    return new CpuCost(
        nanosPerByte * factor, nanosPerMessage, nanosPerSocketCall, maxReadBytes / factor);
  }

  long computeMessageNanos(int byteCount) {
    return nanosPerMessage + (long) (byteCount * nanosPerByte);
  }
}
