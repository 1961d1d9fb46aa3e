package io.orderbus.protocol.metadata;

/** A storage target in an ensemble, as it was when the segment was opened. */
public record Member(String targetId, String zone, long diskId, long bootId) {
  /** The {@code bootId} in a {@link Segment#isPartial partial} segment. No run has it. */
  static final long NO_BOOT_ID = -1;
}
