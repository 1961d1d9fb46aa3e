package io.orderbus.protocol.message;

/** Why a broker takes no batches from a producer for now. */
public enum SuspendReason {
  /** The broker reaches no owner that has a quorum, or is stopping. Another broker may do. */
  UNAVAILABLE,
  /**
   * The stream has too many uncommitted bytes, and this producer has had its share. Or the client
   * has exceeded its quota.
   */
  OVERLOADED,
  /** Fewer than two zones have storage space. */
  NO_SPACE,
  /** The broker is reading the object store for acknowledgements that the session lacks. */
  SEARCHING,
  /** The client may not append as this producer. The session has ended, or never started. */
  PERMISSION_DENIED
}
