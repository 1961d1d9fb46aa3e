package io.orderbus.protocol.message;

/** Which entries a storage target has space for, in order of decreasing space. */
public enum SpaceLevel {
  /** All entries. */
  AVAILABLE,
  /** The same as {@code LOW}, but only until a slow spill has freed a file. Spill has space. */
  SPILLING,
  /** Control entries, rolls, and the records that are already in flight. */
  LOW,
  /** Only checkpoints and takeovers, which offload needs in order to free space. */
  EXHAUSTED;

  /** Returns whether the WAL or spill has space for new records. */
  public boolean hasSpace() {
    return this == AVAILABLE || this == SPILLING;
  }
}
