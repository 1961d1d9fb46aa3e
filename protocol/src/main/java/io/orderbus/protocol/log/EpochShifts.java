package io.orderbus.protocol.log;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Relates producer epochs to indexes. An epoch is the index of the entry that opened it, plus a
 * random shift. A stream draws one at its first open, and at the first after each origin. So two
 * logs that share a stream id and indexes, in different clusters, share no write id.
 *
 * @param shifts in log order. The epochs before the first are from releases that added no shift.
 */
public record EpochShifts(List<Shift> shifts) {
  public static final EpochShifts NONE = new EpochShifts(List.of());

  /** Far below the indexes that an origin skips, so epochs increase across it. */
  private static final long MAX_AMOUNT = 1L << 30;

  /** The entries from {@code startIndex} on open the epoch {@code index + amount}. */
  public record Shift(long startIndex, long amount) {}

  /**
   * Returns the epoch that a new entry at {@code index} opens.
   *
   * @param generationStartIndex the first index after the stream's last origin, if it has one
   */
  public long createEpoch(long index, long generationStartIndex, RandomGenerator random) {
    if (hasShift(generationStartIndex)) {
      return toEpoch(index);
    }
    long producerEpoch = index + random.nextLong(MAX_AMOUNT);
    // applyOpen records only an amount that differs from the previous one.
    return producerEpoch == toEpoch(index) ? producerEpoch + 1 : producerEpoch;
  }

  /** Returns the shifts after the entry at {@code index} has opened {@code producerEpoch}. */
  public EpochShifts applyOpen(long index, long producerEpoch) {
    if (producerEpoch == toEpoch(index)) {
      return this;
    }
    List<Shift> extended = new ArrayList<>(shifts);
    extended.add(new Shift(index, producerEpoch - index));
    return new EpochShifts(List.copyOf(extended));
  }

  /**
   * Returns whether a log that ends at {@code lastIndex} has opened {@code producerEpoch}, or never
   * will. Until a generation's first open, the previous shift says nothing about its epochs.
   */
  public boolean hasReachedEpoch(long producerEpoch, long lastIndex, long generationStartIndex) {
    boolean awaitsShift = lastIndex + 1 >= generationStartIndex && !hasShift(generationStartIndex);
    return producerEpoch <= (awaitsShift ? lastIndex : toEpoch(lastIndex));
  }

  private boolean hasShift(long generationStartIndex) {
    return !shifts.isEmpty() && shifts.get(shifts.size() - 1).startIndex >= generationStartIndex;
  }

  /** Returns the epoch that the last shift gives the entry at {@code lastIndex}. */
  private long toEpoch(long lastIndex) {
    return shifts.isEmpty() ? lastIndex : lastIndex + shifts.get(shifts.size() - 1).amount;
  }

  /** Returns the index of the entry that has opened {@code producerEpoch}. */
  public long toIndex(long producerEpoch) {
    long amount = 0;
    for (Shift shift : shifts) {
      if (shift.startIndex + shift.amount <= producerEpoch) {
        amount = shift.amount;
      }
    }
    return producerEpoch - amount;
  }
}
