package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.Since;

/** Why a command failed. */
public enum ErrorCode {
  /** No answer is possible now, and the command may have taken effect. Retry it. */
  UNAVAILABLE,
  INVALID_ARGUMENT,
  STREAM_NOT_FOUND,
  STREAM_EXISTS,
  /** The producer's or named reader's newest epoch is not the expected one. */
  PRODUCER_FENCED,
  LIMIT_EXCEEDED,
  ENTRY_NOT_FOUND,
  NODE_NOT_FOUND,
  /** The cluster's state does not permit the command. */
  PRECONDITION_FAILED,
  /** The client lacks the right that the command requires. */
  PERMISSION_DENIED,
  /** The answer needs entries that are past the retention of their stream. */
  EXPIRED,
  /** The answer needs retained entries that are missing, corrupt or archived. */
  UNREADABLE,

  /**
   * The command names a position from before a restore or an accepted loss, or a write that a
   * promoted standby lacks.
   */
  @Since(value = 4, fallback = "PRECONDITION_FAILED")
  DATA_LOST
}
