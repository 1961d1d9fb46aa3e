package io.orderbus.rig.bus;

/** Receives the answers to one producer's writes, on a thread of the client library. */
public interface AnswerListener {
  /** The write is committed; {@code offset} is that of its first record. */
  void handleCommitted(long correlationId, long offset);

  /** The write will never commit. */
  default void handleRefused(long correlationId) {}

  /** The write may or may not commit. The adapter queries it, and reports the outcome later. */
  default void handleUnknown(long correlationId) {}

  /**
   * The write is about to leave the process; without this call it cannot commit.
   *
   * @param writeId not 0; identifies the write in {@link BusClient#queryOutcome}
   */
  default void handleTransmit(long correlationId, long writeId) {}
}
