package io.orderbus.broker.role;

/** What a broker can do for the clients of a stream. */
public enum Availability {
  AVAILABLE,
  /** Reads and commands work, but new records must wait for the spill of a full WAL. */
  OVERLOADED,
  /** Reads and commands work, but fewer than two zones have space for new records. */
  NO_SPACE,
  /** The broker reaches no owner that has a quorum. */
  UNAVAILABLE;

  public static Availability of(boolean hasQuorum, boolean hasSpace, boolean waitsForSpill) {
    if (!hasQuorum) {
      return UNAVAILABLE;
    }
    return !hasSpace ? NO_SPACE : waitsForSpill ? OVERLOADED : AVAILABLE;
  }

  /** Returns whether a quorum is reachable and has space for new records. */
  public boolean hasSpace() {
    return this == AVAILABLE || this == OVERLOADED;
  }
}
