package io.orderbus.broker.role;

/** What a broker can do for the clients of a stream. */
public enum Availability {
  AVAILABLE,
  /** Reads and commands work, but fewer than two zones have space for new records. */
  NO_SPACE,
  /** The broker reaches no owner that has a quorum. */
  UNAVAILABLE;

  public static Availability of(boolean hasQuorum, boolean hasSpace) {
    return !hasQuorum ? UNAVAILABLE : hasSpace ? AVAILABLE : NO_SPACE;
  }
}
