package io.orderbus.rig.bus;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** One client of the system under test. Thread-safe. The caller retries a failed future. */
public interface BusClient extends AutoCloseable {
  /** Opens a named producer, which fences its previous instance. */
  CompletableFuture<BusProducer> openProducer(
      String streamName, String producerName, AnswerListener listener);

  CompletableFuture<BusReader> openReader(String streamName, long fromOffset);

  /** Returns the offset after the last record that was committed before this call. */
  CompletableFuture<Long> getEndOffset(String streamName);

  /**
   * Returns the definite outcome of a write of any instance of a producer: its offset if it is
   * committed, and empty if it never will be.
   *
   * @param writeId from {@link AnswerListener#handleTransmit}
   */
  CompletableFuture<OptionalLong> queryOutcome(
      String streamName, String producerName, long writeId);

  @Override
  void close();
}
