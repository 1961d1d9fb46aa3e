package io.orderbus.protocol.metadata;

import java.util.concurrent.TimeUnit;

/**
 * The rates that all clients with one name may use together, in the whole cluster. A removed quota
 * stays in the metadata, with both rates {@code NONE}.
 *
 * @param appendBytesPerSecond limits the records that they append, or is 0
 * @param replayBytesPerSecond limits the old entries that they read, or is 0
 * @param version the metadata version of its last change
 */
public record ClientQuota(
    String clientName, long appendBytesPerSecond, long replayBytesPerSecond, long version) {
  /** The rate that sets no limit. */
  public static final long NONE = 0;

  /** An unused quota accumulates for this long. It exceeds the stall that a write survives. */
  public static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(2);

  public boolean isRemoved() {
    return appendBytesPerSecond == NONE && replayBytesPerSecond == NONE;
  }
}
