package io.orderbus.protocol.log;

import java.util.List;
import java.util.stream.Stream;

/**
 * The positions at which an operator has made a stream's timestamps decrease, oldest first. They
 * divide the offsets into ranges in which timestamps never decrease. See journal/cluster-time.md.
 */
public record TimestampResets(List<Reset> resets) {
  /** The timestamps restart at {@code timestampMicros} with the record at {@code offset}. */
  public record Reset(long offset, long timestampMicros) {}

  public static final TimestampResets NONE = new TimestampResets(List.of());

  /** Bounds the size of a checkpoint. */
  public static final int MAX_COUNT = 16;

  public boolean isFull() {
    return resets.size() >= MAX_COUNT;
  }

  /** Returns the resets after {@code entry}, whose predecessor has {@code previousMicros}. */
  public TimestampResets applyEntry(Entry entry, long previousMicros) {
    if (entry.getTimestampMicros() >= previousMicros) {
      return this;
    }
    Reset reset = new Reset(entry.getBaseOffset(), entry.getTimestampMicros());
    return new TimestampResets(Stream.concat(resets.stream(), Stream.of(reset)).toList());
  }

  /** Returns an offset below which every record was ordered before {@code timestampMicros}. */
  public long getRangeStart(long timestampMicros) {
    int count = countResetsBefore(timestampMicros);
    return count == 0 ? 0 : resets.get(count - 1).offset();
  }

  /** Returns the exclusive end of the range at {@link #getRangeStart}. */
  public long getRangeEnd(long timestampMicros, long endOffset) {
    int count = countResetsBefore(timestampMicros);
    return count == resets.size() ? endOffset : resets.get(count).offset();
  }

  private int countResetsBefore(long timestampMicros) {
    int count = resets.size();
    while (count > 0 && resets.get(count - 1).timestampMicros() >= timestampMicros) {
      count--;
    }
    return count;
  }
}
