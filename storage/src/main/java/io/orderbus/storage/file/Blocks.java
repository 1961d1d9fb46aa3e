package io.orderbus.storage.file;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

/** Sizes for direct I/O. */
public final class Blocks {
  /** The most that background work transfers in one system call, so that appends interleave. */
  public static final int MAX_TRANSFER_BYTES = 1 << 20;

  private Blocks() {}

  /** Rounds {@code byteCount} up to whole blocks. */
  public static int roundUp(int byteCount) {
    return Math.ceilDiv(byteCount, BLOCK_BYTES) * BLOCK_BYTES;
  }
}
