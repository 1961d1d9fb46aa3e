package io.orderbus.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Inspects and changes the stored positions of {@linkplain ReaderOptions#withName named readers}. A
 * listing needs the right {@code read} or {@code monitor}. A change needs {@code read}, and for a
 * name of another client also {@code administer}. One that fails with {@code UNAVAILABLE} may have
 * taken effect. Thread-safe.
 */
public interface NamedReaders {
  /** Returns the named readers of a stream, ordered by name. */
  List<NamedReader> listReaders(String streamName);

  CompletableFuture<List<NamedReader>> listReadersAsync(String streamName);

  /**
   * Makes the reader's next instance start at {@code offset}, and creates the name if needed. A
   * running instance can no longer commit.
   */
  void setPosition(String streamName, String readerName, long offset);

  CompletableFuture<Void> setPositionAsync(String streamName, String readerName, long offset);

  /**
   * The same for the offset of {@code position}. It fails with {@code DATA_LOST} unless the stream
   * still has that history.
   */
  void setPosition(String streamName, String readerName, ReaderPosition position);

  CompletableFuture<Void> setPositionAsync(
      String streamName, String readerName, ReaderPosition position);

  /**
   * The same, but only if the name is still as {@link #listReaders} has shown it, or still absent.
   * So a delayed change cannot replace a later one. Returns the new {@link NamedReader#commitTime},
   * or empty if the name was not as {@code expected}.
   */
  Optional<Instant> compareAndSetPosition(
      String streamName,
      String readerName,
      Optional<NamedReader> expected,
      ReaderPosition position);

  CompletableFuture<Optional<Instant>> compareAndSetPositionAsync(
      String streamName,
      String readerName,
      Optional<NamedReader> expected,
      ReaderPosition position);

  /** Returns whether the name existed. A running instance can no longer commit. */
  boolean deleteReader(String streamName, String readerName);

  CompletableFuture<Boolean> deleteReaderAsync(String streamName, String readerName);

  /**
   * For a Kafka endpoint, which needs the right {@code monitor}: returns a view that changes only
   * the groups of the Kafka client {@code clientName}.
   */
  NamedReaders forKafkaClient(String clientName);
}
