package io.orderbus.protocol.message;

/** How failed reads affect a target's copy of a segment. Each state ends if the reads recover. */
public enum Readability {
  /** No read of a needed entry is known to fail. */
  READABLE,
  /** The copy's last index is known, but the read of some entry fails. */
  ENTRY_UNREADABLE,
  /** A range that the start could not read may hold later entries than the known ones. */
  END_UNKNOWN
}
