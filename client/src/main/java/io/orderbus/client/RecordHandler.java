package io.orderbus.client;

import java.nio.ByteBuffer;

/** Receives the records of a {@link StreamReader}. */
@FunctionalInterface
public interface RecordHandler {
  /**
   * Handles the record at {@code offset}.
   *
   * @param timestampMicros when the record was ordered, since 1970; decreases only at a reset of
   *     the timestamps
   * @param payload the bytes from its position to its limit; read-only, big-endian, and valid only
   *     until this method returns
   */
  void handleRecord(long offset, long timestampMicros, ByteBuffer payload);

  /** Handles an event of a reader {@link ReaderOptions#withProducerEvents with producer events}. */
  default void handleProducerEvent(ProducerEvent event) {}

  /**
   * Handles the failure of a reader, which has left its {@link ReaderSet}. By default, the set's
   * poll throws it.
   */
  default void handleFailure(OrderbusException failure) {
    throw failure;
  }
}
