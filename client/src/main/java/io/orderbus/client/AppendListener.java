package io.orderbus.client;

/**
 * Receives the results of a producer's {@code try} appends, on the client's event loop thread.
 * Methods must not block. An exception is logged and otherwise ignored.
 *
 * <p>First results arrive in send order. {@link #handleUnknown} is followed by the final outcome,
 * {@link #handleCommitted} or {@link #handleRejected}, unless the producer is closed first.
 *
 * <p>A final outcome normally precedes the commit of any later write. It can follow the results of
 * later writes, and the producer's fencing, if a broker is slow to read its offset from the log.
 * The offsets of committed writes are always in send order.
 *
 * <p>For a batch, {@code offset} and {@code sequence} are those of its first record.
 */
public interface AppendListener {
  /** The write is synced in two zones. */
  void handleCommitted(long correlationId, long offset);

  /** The write will never commit. */
  void handleRejected(long correlationId, RejectReason reason);

  /** The write was transmitted, and may or may not commit. */
  void handleUnknown(long correlationId, WriteId writeId);

  /**
   * An unknown write gets no final outcome, because it or an earlier unknown write is past the
   * stream's retention. {@link OrderbusClient#getAppendOutcome} tells what is still known.
   */
  default void handleExpired(long correlationId) {}

  /**
   * The write has been given its {@link WriteId}, and leaves the process after this call. Save the
   * id to query the outcome after a crash; a write that did not get this call cannot commit.
   */
  default void handleTransmit(long correlationId, long producerEpoch, long sequence) {}
}
