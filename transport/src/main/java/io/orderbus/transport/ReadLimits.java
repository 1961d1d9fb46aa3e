package io.orderbus.transport;

import io.orderbus.protocol.metadata.Role;

/**
 * How much an event loop reads from one connection in one iteration. The limits bound how long a
 * connection delays the others, and they divide a saturated loop among its connections.
 *
 * <p>A broker finishes accepted work before it takes new work. New appends arrive on the
 * connections that it accepts. The entries of other owners arrive on those that it dials, at about
 * twice that rate, and no producer waits for them to be read. With equal limits, a saturated broker
 * would fall behind on those entries without bound. See journal/collapse.md.
 */
public final class ReadLimits {
  /** The limit of every process but a broker. */
  public static final int DEFAULT_BYTES = 1 << 20;

  private static final int BROKER_INBOUND_BYTES = 256 << 10;

  /** This lets the busiest broker of a group keep up with owners whose iterations are shorter. */
  private static final int BROKER_OUTBOUND_BYTES = 16 << 20;

  private ReadLimits() {}

  /** Returns the limit of a connection that a process of {@code role} has dialed or accepted. */
  public static int getLimitBytes(Role role, boolean outbound) {
    if (role != Role.BROKER) {
      return DEFAULT_BYTES;
    }
    return outbound ? BROKER_OUTBOUND_BYTES : BROKER_INBOUND_BYTES;
  }
}
