package io.orderbus.protocol.message;

/** The session to which a newly opened producer epoch belongs. */
public enum SessionStart {
  /** A new session, which ends with the epoch. */
  SINGLE_EPOCH,
  /** A new session, which outlasts an epoch that ends only to decide a write. */
  CONTINUOUS,
  /** The sender's continuous session, or a new one if that has ended. */
  RESUMED
}
