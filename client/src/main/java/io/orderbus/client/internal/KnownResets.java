package io.orderbus.client.internal;

import java.util.Arrays;

/**
 * The entries at which a reader has seen its stream's timestamps decrease. A record before such an
 * entry can have a timestamp far in the future, for which a merge must not wait.
 *
 * <p>The event loop adds them, and the polling thread reads them. A reset adds at most two, and a
 * stream has a bounded number of resets.
 */
final class KnownResets {
  private record Reset(long index, long timestampMicros) {}

  private volatile Reset[] resets = {};

  // The latest entry that the reader has received. Confined to the event loop.
  private long lastIndex;
  private long lastMicros = Long.MIN_VALUE;

  void addEntry(long index, long timestampMicros) {
    addIfLower(index, timestampMicros);
    lastIndex = index;
    lastMicros = timestampMicros;
  }

  /** Adds the stream's last entry, which the reader need not have received. */
  void addEnd(long endIndex, long timestampMicros) {
    addIfLower(endIndex - 1, timestampMicros);
  }

  /** Returns {@code watermarkMicros}, or the lowest known timestamp after {@code index}. */
  long limitWatermark(long index, long watermarkMicros) {
    long lowestMicros = watermarkMicros;
    for (Reset reset : resets) {
      if (reset.index > index) {
        lowestMicros = Math.min(lowestMicros, reset.timestampMicros);
      }
    }
    return lowestMicros;
  }

  private void addIfLower(long index, long timestampMicros) {
    if (index > lastIndex && timestampMicros < limitWatermark(lastIndex, lastMicros)) {
      Reset[] extended = Arrays.copyOf(resets, resets.length + 1);
      extended[extended.length - 1] = new Reset(index, timestampMicros);
      resets = extended;
    }
  }
}
