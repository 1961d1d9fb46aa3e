package io.orderbus.protocol.log;

/** Why an entry ended a producer epoch. Stored by ordinal, so constants may only be appended. */
public enum CloseReason {
  /** The entry opened an epoch, and no earlier one was open. */
  NONE,

  /** The application closed the producer. */
  CLOSED,

  /** The entry opened an epoch while the previous one was open, or its session was interrupted. */
  FENCED,

  /** The owner got no heartbeat or batch within the epoch's session timeout. */
  SESSION_TIMEOUT,

  /** A write missed its deadline, and the producer ended the epoch to decide it. */
  WRITE_TIMEOUT,

  /** An outcome query named a write of the epoch that was not committed. */
  OUTCOME_QUERY,
  /** The stream continued after a restore or an accepted loss. */
  RESTORE,

  /** The producer table was full, and the epoch was among those idle for longest. */
  EVICTED
}
