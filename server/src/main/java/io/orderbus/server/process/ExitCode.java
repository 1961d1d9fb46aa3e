package io.orderbus.server.process;

import io.orderbus.client.OrderbusException;

/** The exit codes of every command. Scripts depend on the values. */
public enum ExitCode {
  SUCCESS(0),
  FAILURE(1),
  /** An argument, a configuration file or the input is invalid. */
  INVALID_INPUT(2),
  /** The cluster refused the request, and it will never take effect. */
  REJECTED(3),
  /** A write may or may not commit. */
  UNKNOWN_OUTCOME(4),
  /** The cluster did not answer in time. */
  UNAVAILABLE(5),
  /** The cluster works, with less redundancy than it should have. */
  DEGRADED(6),
  /** The request has taken effect, and the work that it started continues. */
  IN_PROGRESS(7),
  /** The credentials are refused, or lack the right. */
  PERMISSION_DENIED(8),
  /** The stream had no new record for {@code consume --idle-timeout}, and was reachable. */
  IDLE(9),
  /** An object in the bucket is corrupt. */
  CORRUPT(10),
  /** The bucket lacks records of a stream, and no object is corrupt. */
  GAP(11),
  /** The records, or the outcome, are past the stream's retention. */
  EXPIRED(12),
  /** An operator has accepted a loss of records in the stream that was being read. */
  DATA_LOST(13),
  /** The named stream, node, zone or cluster does not exist. This says nothing about any write. */
  NOT_FOUND(14),
  /** The request would exceed a limit of the cluster. */
  LIMIT_EXCEEDED(15),
  /** Retained records are missing, corrupt or archived. */
  UNREADABLE(16),
  /** Of the records of {@code outcome --count}, the first are committed and the rest rejected. */
  PARTLY_COMMITTED(17);

  private final int value;

  ExitCode(int value) {
    this.value = value;
  }

  public static ExitCode of(OrderbusException failure) {
    return switch (failure.getCode()) {
      case UNAVAILABLE -> UNAVAILABLE;
      case INVALID_ARGUMENT -> INVALID_INPUT;
      case EXPIRED -> EXPIRED;
      case UNREADABLE -> UNREADABLE;
      case DATA_LOST -> DATA_LOST;
      case STREAM_NOT_FOUND, NODE_NOT_FOUND -> NOT_FOUND;
      case LIMIT_EXCEEDED -> LIMIT_EXCEEDED;
      case STREAM_EXISTS, PRECONDITION_FAILED, BACKPRESSURE -> REJECTED;
      case PERMISSION_DENIED -> PERMISSION_DENIED;
      case CORRUPT_DATA, CLOSED, INTERRUPTED -> FAILURE;
    };
  }

  public int getValue() {
    return value;
  }
}
