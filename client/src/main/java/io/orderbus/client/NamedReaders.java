package io.orderbus.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Inspects and changes the stored positions of {@linkplain ReaderOptions#withName named readers}. A
 * listing needs any right on the stream, and a change the right {@code read}. Thread-safe.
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

  /** Returns whether the name existed. A running instance can no longer commit. */
  boolean deleteReader(String streamName, String readerName);

  CompletableFuture<Boolean> deleteReaderAsync(String streamName, String readerName);
}
