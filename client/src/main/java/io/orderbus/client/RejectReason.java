package io.orderbus.client;

/** Why a write will never commit. */
public enum RejectReason {
  /** No broker with a quorum was reachable within the write timeout. */
  UNAVAILABLE,
  /** The stream did not take the write within the write timeout, because of its load. */
  OVERLOADED,
  /** Fewer than two zones have storage space. */
  NO_SPACE,
  /** The client has lost the right to append as this producer. */
  PERMISSION_DENIED,
  /** An earlier write was rejected or unknown. */
  EARLIER_WRITE_FAILED,
  /**
   * An outcome query or a session timeout ended the write's producer epoch before the write was
   * committed. It is also the only reason that an outcome query gives.
   */
  EPOCH_ENDED,
  /** Another instance has opened the producer's name. Every later write is rejected too. */
  FENCED,
  /** The stream was deleted, or an operator accepted a loss of its records. The producer closes. */
  STREAM_ENDED,
  /** The client stopped after an internal error, before it transmitted the write. */
  CLOSED
}
