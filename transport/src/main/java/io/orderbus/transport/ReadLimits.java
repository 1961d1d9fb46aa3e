package io.orderbus.transport;

import io.orderbus.protocol.metadata.Role;

/**
 * How much an event loop reads from one connection in one iteration. The limits bound how long a
 * connection delays the others, and they divide a saturated loop among its connections.
 *
 * <p>A broker finishes accepted work before it takes new work. New appends arrive on the
 * connections that it accepts. The entries of other owners arrive at about twice that rate on its
 * {@linkplain Connection#prioritizeInput prioritized} connections, and their senders do not wait
 * for it. With equal limits, a saturated broker would fall behind on those entries without bound.
 * See journal/collapse.md.
 */
public final class ReadLimits {
  public static final int DEFAULT_BYTES = 1 << 20;

  /** This lets the busiest broker of a group keep up with owners whose iterations are shorter. */
  public static final int PRIORITIZED_BYTES = 16 << 20;

  /**
   * An iteration also stops reading a connection after this time. A limit's worth of entries of
   * thousands of streams takes longer than the timeout of the process's heartbeats.
   */
  public static final long MAX_READ_NANOS = 15_000_000;

  private static final int BROKER_INBOUND_BYTES = 256 << 10;

  private ReadLimits() {}

  /** Returns the limit of a new connection that a process of {@code role} dials or accepts. */
  public static int getInitialLimitBytes(Role role, boolean outbound) {
    return role == Role.BROKER && !outbound ? BROKER_INBOUND_BYTES : DEFAULT_BYTES;
  }
}
