package io.orderbus.storage;

import io.orderbus.node.NodeConfig;
import io.orderbus.storage.wal.WalGeometry;
import java.nio.file.Path;

/**
 * The settings of a storage target.
 *
 * @param walBytes the space that the WAL's files use from the first start
 * @param spillLimitBytes the most space that spill uses, or {@link #NO_SPILL_LIMIT}
 * @param walFileBytes the size of each WAL file; an entry must fit in one
 * @param spillIndexBytes the most heap that the index of the spill files uses
 */
public record StorageConfig(
    NodeConfig node,
    Path dataDirectory,
    long walBytes,
    Path spillDirectory,
    long spillLimitBytes,
    int walFileBytes,
    long spillIndexBytes) {
  public static final long DEFAULT_WAL_BYTES = 2L << 30;
  public static final String DEFAULT_SPILL_DIRECTORY = "spill";
  public static final long NO_SPILL_LIMIT = Long.MAX_VALUE;

  private static final long MIN_WAL_MEBIBYTES = 64;

  /** The checkpoints of idle streams are never trimmed, and leave the WAL only through spill. */
  private static final long MIN_SPILL_LIMIT_MEBIBYTES = 1;

  /** Gives the index of the spill files half of the heap. */
  public StorageConfig(
      NodeConfig node,
      Path dataDirectory,
      long walBytes,
      Path spillDirectory,
      long spillLimitBytes,
      int walFileBytes) {
    this(
        node,
        dataDirectory,
        walBytes,
        spillDirectory,
        spillLimitBytes,
        walFileBytes,
        Runtime.getRuntime().maxMemory() / 2);
  }

  /** Checks the sizes, and derives {@code walFileBytes} from {@code walBytes}. */
  public StorageConfig(
      NodeConfig node,
      Path dataDirectory,
      long walBytes,
      Path spillDirectory,
      long spillLimitBytes) {
    this(
        node,
        dataDirectory,
        checkSize("wal_size", walBytes, MIN_WAL_MEBIBYTES),
        spillDirectory,
        checkSize("spill_limit", spillLimitBytes, MIN_SPILL_LIMIT_MEBIBYTES),
        WalGeometry.chooseFileBytes(walBytes));
  }

  /** Returns settings for a simulation: a WAL of a few small files, which spills early. */
  public static StorageConfig createScaled(
      NodeConfig node, Path dataDirectory, int walFileBytes, long spillLimitBytes) {
    return new StorageConfig(
        node,
        dataDirectory,
        (long) WalGeometry.MIN_FILE_COUNT * walFileBytes,
        dataDirectory.resolve(DEFAULT_SPILL_DIRECTORY),
        spillLimitBytes,
        walFileBytes);
  }

  private static long checkSize(String key, long byteCount, long minMebibytes) {
    if (byteCount < minMebibytes << 20) {
      throw new IllegalArgumentException(
          "%s=%d bytes is below %dMiB".formatted(key, byteCount, minMebibytes));
    }
    return byteCount;
  }
}
