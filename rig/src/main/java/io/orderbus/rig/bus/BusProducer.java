package io.orderbus.rig.bus;

import java.nio.ByteBuffer;
import java.util.OptionalLong;

/** One instance of a named producer. It copies each payload. For use by one thread. */
public interface BusProducer {
  /** Returns false if the library does not accept the record, which then gets no answer. */
  boolean tryAppendRecord(ByteBuffer payload, long correlationId);

  /** Adds a record to the batch of the next {@link #tryAppendBatch}. */
  void addBatchRecord(ByteBuffer payload);

  /**
   * Appends the added records and {@code cursor} atomically, and clears the batch whether or not it
   * is accepted. After a batch fails, no later one commits until {@link #tryResume}.
   */
  boolean tryAppendBatch(long cursor, long correlationId);

  /** Returns the last cursor that an earlier instance committed, or 0. */
  long getInitialCursor();

  /** Returns the committed cursor, or 0, once after each recovery from a failed batch. */
  OptionalLong tryResume();

  /** Returns whether the bus has rejected this instance because another one was opened. */
  boolean isFenced();

  /** Starts to release the producer. */
  void close();
}
