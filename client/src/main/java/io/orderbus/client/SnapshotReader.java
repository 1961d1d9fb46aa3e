package io.orderbus.client;

import java.io.InputStream;
import java.util.concurrent.CompletableFuture;

/**
 * The content of one snapshot. It prefetches at most 32 MiB, and returns only verified bytes. For
 * one thread at a time. Close it to release its connection.
 *
 * <p>A read throws {@link OrderbusException}, and so does every later one: {@code UNAVAILABLE};
 * {@code UNREADABLE} or {@code CORRUPT_DATA}; or {@code EXPIRED}, from 2 minutes after the snapshot
 * was replaced or deleted.
 */
public abstract class SnapshotReader extends InputStream {
  protected SnapshotReader() {}

  public abstract SnapshotInfo getInfo();

  /**
   * Reads the remaining content into memory without blocking, and then closes this reader.
   *
   * @throws IllegalStateException if the content is too large for an array
   */
  public abstract CompletableFuture<byte[]> readAllBytesAsync();

  @Override
  public abstract int read(byte[] destination, int index, int length);

  /** Never blocks. Idempotent. */
  @Override
  public abstract void close();
}
