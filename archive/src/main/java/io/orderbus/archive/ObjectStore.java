package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.MalformedDataException;
import java.io.Serial;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Asynchronous requests to one bucket. Each is a single attempt with a timeout: exactly one of its
 * two callbacks runs, on the event loop and never within the call. The caller bounds the number of
 * requests in flight.
 *
 * <p>An encoder or decoder runs on a thread of the store, before the callback, so that checksums do
 * not delay the event loop. A {@link RuntimeException} from it fails the request.
 */
public interface ObjectStore {
  /**
   * The {@code maxKeyCount} of a caller that must not miss a key. The store selects the page size,
   * and may truncate the last nonempty page. Some servers need a slow request to confirm the end.
   */
  int ALL_KEYS = Integer.MAX_VALUE;

  /** The {@code maxKeyCount} of one full page. */
  int MAX_PAGE_KEY_COUNT = 1000;

  /** Returns the bucket's endpoint and name. A store that is within the process has neither. */
  default String getLocation() {
    return "in-memory";
  }

  /**
   * Stores an object durably. A request that failed may still take effect, at any later time.
   *
   * @param encoder returns the content, which the store releases
   */
  void put(
      String key,
      Supplier<ByteBuf> encoder,
      Runnable onStored,
      Consumer<RuntimeException> onFailure);

  /**
   * Reads a listed object, or only its first bytes if {@code object} names a smaller size. Fails
   * with {@link NoSuchObjectException} if it does not exist.
   *
   * @param decoder receives at most {@code object.sizeBytes()} bytes. They are released when it
   *     returns, unless it retains them.
   */
  <T> void get(
      Summary object,
      Function<ByteBuf, T> decoder,
      Consumer<T> onDecoded,
      Consumer<RuntimeException> onFailure);

  /**
   * Lists the first keys that have {@code prefix} and sort after {@code startAfter}, in order. It
   * may take long if it passes many delete markers, and delays no other request then.
   */
  void list(
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure);

  /**
   * Copies an object within one server. Fails with {@link NoSuchObjectException} if that server
   * lacks {@code sourceKey}.
   */
  void copy(String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure);

  /** Deletes an object if it exists. A request that failed may still take effect, at any time. */
  void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure);

  /**
   * In a versioned bucket, deletes the noncurrent versions of {@code key} that were stored at or
   * before {@code maxMillis}, except the oldest one. Sends no request to another bucket.
   */
  void deleteIntermediateVersions(
      String key, long maxMillis, Runnable onDeleted, Consumer<RuntimeException> onFailure);

  /** Returns whether a get has failed because of its object, although the store works. */
  static boolean isObjectFailure(RuntimeException failure) {
    return failure instanceof MalformedDataException
        || failure instanceof NoSuchObjectException
        || failure instanceof ArchiveTierException;
  }

  /**
   * One object of a listing.
   *
   * @param isArchived whether its storage class lets it be read only during a restore
   * @param modificationMillis the server's {@code LastModified}, or 0 if it is unknown
   * @param listingMillis the time of the listing, by the same clock
   */
  record Summary(
      String key, long sizeBytes, boolean isArchived, long modificationMillis, long listingMillis) {
    public Summary(String key, long sizeBytes, boolean isArchived) {
      this(key, sizeBytes, isArchived, /* modificationMillis= */ 0, /* listingMillis= */ 0);
    }

    public Summary(String key, long sizeBytes) {
      this(key, sizeBytes, /* isArchived= */ false);
    }

    public boolean hasModificationTime() {
      return modificationMillis != 0;
    }
  }

  /** The store answered that an object must be restored from an archive tier before it is read. */
  final class ArchiveTierException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    public ArchiveTierException(String key) {
      super("object is archived and not restored: key=" + key);
    }
  }

  /**
   * The result of a listing.
   *
   * @param isTruncated whether more keys follow; if so, {@code objects} is not empty
   */
  record Page(List<Summary> objects, boolean isTruncated) {}

  /** The store refused a write because of the rate of requests. */
  final class SlowDownException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    public SlowDownException(RuntimeException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** The store answered that an object does not exist. */
  final class NoSuchObjectException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    public NoSuchObjectException(String key) {
      super("object does not exist: key=" + key);
    }
  }
}
