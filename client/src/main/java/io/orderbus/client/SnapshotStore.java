package io.orderbus.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps an application's state beside its stream, so that a restart replays only the later records.
 * A producer name has at most one snapshot in a stream: the one that it committed last. The records
 * from its offset on do not expire. Thread-safe.
 *
 * <pre>{@code
 * snapshots.storeSnapshot(producer, reader.getNextOffset(), output -> book.writeTo(output));
 *
 * try (SnapshotReader input = snapshots.openSnapshot("shard-7", "matcher").orElseThrow()) {
 *   book = OrderBook.readFrom(input);
 *   reader = client.openReader("shard-7", input.getInfo().offset());
 * }
 * }</pre>
 *
 * <p>A transfer has its own connection, and continues through another broker after a failure. It
 * fails with {@code UNAVAILABLE} if one of its steps takes the request timeout plus 20 s.
 */
public interface SnapshotStore {
  long MAX_SNAPSHOT_BYTES = io.orderbus.protocol.Limits.MAX_SNAPSHOT_BYTES;

  /** Produces the content of a snapshot. */
  @FunctionalInterface
  interface ContentWriter {
    /** Writes the whole content. {@code output} is buffered, and closing it has no effect. */
    void writeContent(OutputStream output) throws IOException;
  }

  /**
   * Calls {@code content} once on this thread, and then atomically replaces the snapshot of the
   * producer's name. Holds at most 18 MiB of the content. After any failure but {@code
   * UNAVAILABLE}, {@code INTERRUPTED} and {@code CLOSED}, the new snapshot is not the latest, and
   * never will be.
   *
   * @param producer opened by this client
   * @param offset the content reflects exactly the records below this offset
   * @throws IOException from {@code content}
   * @throws OrderbusException {@code PRECONDITION_FAILED} if the producer is fenced, has begun a
   *     later snapshot, or had its snapshot deleted meanwhile; {@code INVALID_ARGUMENT} or {@code
   *     EXPIRED} if {@code offset} is outside the stream
   */
  SnapshotInfo storeSnapshot(Producer producer, long offset, ContentWriter content)
      throws IOException;

  /**
   * The same for the remaining bytes of {@code content}, which must not change until the future is
   * done.
   */
  CompletableFuture<SnapshotInfo> storeSnapshotAsync(
      Producer producer, long offset, ByteBuffer content);

  /**
   * Checks a store before its producer is opened, which fences a running instance. It reserves
   * nothing.
   *
   * @throws OrderbusException {@code EXPIRED} if {@code offset} has expired; {@code LIMIT_EXCEEDED}
   *     if the stream has its limit of other producer names with a snapshot
   */
  void checkSnapshot(String streamName, String producerName, long offset);

  CompletableFuture<Void> checkSnapshotAsync(String streamName, String producerName, long offset);

  /**
   * Opens the last snapshot that {@code producerName} committed, or returns empty if it has none.
   */
  Optional<SnapshotReader> openSnapshot(String streamName, String producerName);

  CompletableFuture<Optional<SnapshotReader>> openSnapshotAsync(
      String streamName, String producerName);

  /** Returns the snapshot of each producer name that has one. */
  List<SnapshotInfo> listSnapshots(String streamName);

  CompletableFuture<List<SnapshotInfo>> listSnapshotsAsync(String streamName);

  /** Deletes the snapshot of {@code producerName}, and returns whether it had one. */
  boolean deleteSnapshot(String streamName, String producerName);

  CompletableFuture<Boolean> deleteSnapshotAsync(String streamName, String producerName);
}
