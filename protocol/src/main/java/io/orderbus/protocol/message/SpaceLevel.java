package io.orderbus.protocol.message;

/** Which entries a storage target has space for, in order of decreasing space. */
public enum SpaceLevel {
  /** All entries. */
  AVAILABLE,
  /** Control entries, rolls, and the records that are already in flight. */
  LOW,
  /** Only checkpoints and takeovers, which offload needs in order to free space. */
  EXHAUSTED
}
