package io.orderbus.client;

import java.io.Serial;

/** A request or a reader failed. The message names the cause. */
public final class OrderbusException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  /** The kind of failure. */
  public enum Code {
    /** No answer came within the request timeout. The request may have taken effect. */
    UNAVAILABLE,
    INVALID_ARGUMENT,
    STREAM_NOT_FOUND,
    STREAM_EXISTS,
    NODE_NOT_FOUND,
    /** The cluster's state does not permit the request. */
    PRECONDITION_FAILED,
    /**
     * After a restore or an accepted loss of records, the stream's offsets may have been reused.
     * Also for a saved position of another stream or cluster, and for the outcome of a write that a
     * promoted standby lacks.
     */
    DATA_LOST,
    LIMIT_EXCEEDED,
    /** The client lacks the right, or it and every broker refuse each other's credentials. */
    PERMISSION_DENIED,
    /** The producer's queue stayed full, so the write was not accepted. */
    BACKPRESSURE,
    /** A broker sent data that has a wrong checksum or offset, or an unexpected result. */
    CORRUPT_DATA,
    /** The client, producer or reader is closed. */
    CLOSED,
    /** The waiting thread was interrupted, and its interrupt status is set. */
    INTERRUPTED,
    /**
     * The records are past the retention of their stream. The message names the first retained
     * offset, and so does {@link StreamHistory#start}.
     */
    EXPIRED,
    /**
     * Retained records are missing, corrupt or archived. The message names their offsets. A retry
     * fails until an operator has repaired them.
     */
    UNREADABLE
  }

  private final Code code;

  public OrderbusException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
