package io.orderbus.client;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * A connection to a cluster. Thread-safe; one per process is usually enough.
 *
 * <pre>{@code
 * try (OrderbusClient client = OrderbusClient.builder().bootstrap("10.0.1.5:7100").build();
 *     Producer producer = client.openProducer("shard-7", "gateway-1")) {
 *   AppendResult result = producer.appendRecordAsync(order).join();
 * }
 * }</pre>
 *
 * <p>A client has one event loop thread. Listeners run on it, and futures complete on it, so their
 * callbacks must not block; a blocking method throws {@link IllegalStateException} there.
 *
 * <p>A request is retried across brokers until the request timeout. A blocking method throws {@link
 * OrderbusException}, and its {@code Async} variant fails its future with it. Both throw {@link
 * IllegalArgumentException} for an invalid name or offset.
 */
public interface OrderbusClient extends AutoCloseable {
  static ClientBuilder builder() {
    return new ClientBuilder();
  }

  /**
   * Opens the producer {@code producerName} of a stream, which fences its previous instance. The
   * producer has no listener, so it offers only the future-returning appends.
   */
  default Producer openProducer(String streamName, String producerName) {
    return openProducer(streamName, producerName, ProducerOptions.DEFAULT);
  }

  /** Opens a producer whose {@code try} appends report to {@code listener}. */
  default Producer openProducer(String streamName, String producerName, AppendListener listener) {
    return openProducer(streamName, producerName, ProducerOptions.DEFAULT.withListener(listener));
  }

  /** Opens a producer with a listener, a session timeout, or both. */
  Producer openProducer(String streamName, String producerName, ProducerOptions options);

  default CompletableFuture<Producer> openProducerAsync(String streamName, String producerName) {
    return openProducerAsync(streamName, producerName, ProducerOptions.DEFAULT);
  }

  default CompletableFuture<Producer> openProducerAsync(
      String streamName, String producerName, AppendListener listener) {
    return openProducerAsync(
        streamName, producerName, ProducerOptions.DEFAULT.withListener(listener));
  }

  CompletableFuture<Producer> openProducerAsync(
      String streamName, String producerName, ProducerOptions options);

  /** Opens a reader at {@code fromOffset}, inclusive. Beyond the end of the stream, it waits. */
  default StreamReader openReader(String streamName, long fromOffset) {
    return openReader(streamName, ReaderOptions.fromOffset(fromOffset));
  }

  /** Opens a reader. A start at a time or at the end needs a quorum. */
  StreamReader openReader(String streamName, ReaderOptions options);

  default CompletableFuture<StreamReader> openReaderAsync(String streamName, long fromOffset) {
    return openReaderAsync(streamName, ReaderOptions.fromOffset(fromOffset));
  }

  CompletableFuture<StreamReader> openReaderAsync(String streamName, ReaderOptions options);

  /** Returns an empty set, with which one thread polls many of this client's readers. */
  ReaderSet createReaderSet(ReaderSet.Order order);

  NamedReaders getNamedReaders();

  /** Returns the offset after the last record that was committed before this call. */
  long getEndOffset(String streamName);

  CompletableFuture<Long> getEndOffsetAsync(String streamName);

  /**
   * Returns the stream's first retained position, and where it has resumed after losses. Any right
   * on the stream suffices.
   */
  StreamHistory getStreamHistory(String streamName);

  CompletableFuture<StreamHistory> getStreamHistoryAsync(String streamName);

  /**
   * Returns the final outcome of a write, from any process with its producer's append right, while
   * the write is retained. Unless the write is committed, this ends its producer epoch, so that it
   * never will be. A later epoch of the producer is not affected. Fails with {@code
   * STREAM_NOT_FOUND} if the stream of {@link WriteId#streamId} was deleted.
   */
  AppendResult.Outcome getAppendOutcome(WriteId writeId);

  CompletableFuture<AppendResult.Outcome> getAppendOutcomeAsync(WriteId writeId);

  /**
   * Returns the offset of the producer's record with {@code sequence}, if the records of {@code
   * batch} were committed together from there on, in any epoch. Returns empty if other records have
   * those sequences. It compares their CRC32C, and needs the producer's append right. Fails with
   * {@code INVALID_ARGUMENT} unless the sequence is committed.
   */
  OptionalLong findBatchOffset(
      String streamName, String producerName, long sequence, RecordBatch batch);

  CompletableFuture<OptionalLong> findBatchOffsetAsync(
      String streamName, String producerName, long sequence, RecordBatch batch);

  /**
   * Returns whether {@code producerEpoch}, from {@link StreamReader#getCurrentProducerEpoch},
   * belongs to {@code producerName}. So a reader can tell who wrote a record. The answer never
   * changes.
   */
  boolean isEpochOfProducer(String streamName, String producerName, long producerEpoch);

  CompletableFuture<Boolean> isEpochOfProducerAsync(
      String streamName, String producerName, long producerEpoch);

  SnapshotStore getSnapshotStore();

  Admin getAdmin();

  ClientAdmin getClientAdmin();

  RightsAdmin getRightsAdmin();

  /**
   * Closes all producers as {@link Producer#close} does, then the readers and the connections.
   * Pending requests fail. On the event loop thread it starts this and returns. Idempotent.
   */
  @Override
  void close();

  CompletableFuture<Void> closeAsync();

  /** Returns a future that completes once the client has stopped, also by an internal error. */
  CompletableFuture<Void> getTermination();
}
