package io.orderbus.rig.history;

import java.util.ArrayList;
import java.util.List;

/**
 * The orders of one producer, indexed by their position in its schedule, with the answers to them.
 * One thread adds orders; any thread records answers; any process reads.
 */
public final class OrderLog {
  /** The time of an event that did not happen. */
  public static final long NEVER = Long.MAX_VALUE;

  /** An outcome is an offset, which means committed, or one of these negative values. */
  public static final long UNRESOLVED = -1;

  public static final long REFUSED = -2;

  /** The order fell due while its producer was down or paused, and was not sent. */
  public static final long SKIPPED = -3;

  private static final int SCHEDULED_NANOS = 0;
  private static final int OUTCOME = 1;
  private static final int OUTCOME_NANOS = 2;

  /** The send delay (high half) and the delay of <i>unknown</i>, in microseconds plus 1. */
  private static final int DELAYS = 3;

  private static final int WRITE_ID = 4;

  private static final long UNKNOWN_DELAY_MASK = 0xffff_ffffL;

  private final MappedTable orders;
  private final MappedTable repeatedOutcomes;

  /** A definite answer to an order that already had one. */
  public record RepeatedOutcome(long orderIndex, long outcome) {}

  OrderLog(LogLocation location, long expectedOrderCount) {
    orders = location.openTable(0, "orders", 5, expectedOrderCount);
    repeatedOutcomes = location.openTable(1, "repeated", 2, 0);
  }

  /** Takes the page faults of writing {@code orderCount} orders now. */
  public void makeResident(long orderCount) {
    orders.makeResident(orderCount);
  }

  /** Records an order before it is handed to the client library, and returns its index. */
  public long addSentOrder(long scheduledNanos, long sendNanos) {
    return addOrder(scheduledNanos, UNRESOLVED, encodeDelay(sendNanos - scheduledNanos) << 32);
  }

  public void addSkippedOrder(long scheduledNanos) {
    addOrder(scheduledNanos, SKIPPED, 0);
  }

  /** Records the non-zero identity under which the client library transmits an order. */
  public void recordWriteId(long index, long writeId) {
    orders.set(index, WRITE_ID, writeId);
  }

  /** Returns 0 for an order that never left its producer's process. */
  public long getWriteId(long index) {
    return orders.get(index, WRITE_ID);
  }

  /** Records the answer <i>unknown</i>, unless the order already has an answer. */
  public void recordUnknown(long index, long nowNanos) {
    long delays = orders.get(index, DELAYS);
    if ((delays & UNKNOWN_DELAY_MASK) == 0 && getOutcome(index) == UNRESOLVED) {
      orders.set(index, DELAYS, delays | encodeDelay(nowNanos - getScheduledNanos(index)));
    }
  }

  /** Records a definite answer: an offset or {@link #REFUSED}. Earlier ones are kept. */
  public void recordOutcome(long index, long outcome, long nowNanos) {
    // The time goes first, so that a kill between the two writes leaves the order unresolved.
    if (getOutcome(index) == UNRESOLVED) {
      orders.set(index, OUTCOME_NANOS, nowNanos);
    }
    if (!orders.compareAndSet(index, OUTCOME, UNRESOLVED, outcome)) {
      synchronized (repeatedOutcomes) {
        repeatedOutcomes.appendRow(index, outcome);
      }
    }
  }

  public long getOrderCount() {
    return orders.getRowCount();
  }

  public long getScheduledNanos(long index) {
    return orders.get(index, SCHEDULED_NANOS);
  }

  /** Returns how late the generator handed a sent order to the client library. */
  public long getSendDelayNanos(long index) {
    return decodeDelay(orders.get(index, DELAYS) >>> 32);
  }

  public long getOutcome(long index) {
    return orders.get(index, OUTCOME);
  }

  /** Returns the time of the first definite answer, or {@link #NEVER}. */
  public long getOutcomeNanos(long index) {
    long outcome = getOutcome(index);
    return outcome == UNRESOLVED || outcome == SKIPPED ? NEVER : orders.get(index, OUTCOME_NANOS);
  }

  /** Returns the time of the answer <i>unknown</i>, or {@link #NEVER}. */
  public long getUnknownNanos(long index) {
    long delay = orders.get(index, DELAYS) & UNKNOWN_DELAY_MASK;
    return delay == 0 ? NEVER : getScheduledNanos(index) + decodeDelay(delay);
  }

  /** Returns the time of the first answer of any kind, or {@link #NEVER}. */
  public long getAnswerNanos(long index) {
    return Math.min(getUnknownNanos(index), getOutcomeNanos(index));
  }

  public List<RepeatedOutcome> getRepeatedOutcomes() {
    List<RepeatedOutcome> outcomes = new ArrayList<>();
    for (long row = 0; row < repeatedOutcomes.getRowCount(); row++) {
      outcomes.add(new RepeatedOutcome(repeatedOutcomes.get(row, 0), repeatedOutcomes.get(row, 1)));
    }
    return outcomes;
  }

  /** Returns the offset after the last order acknowledged before {@code timeNanos}, or 0. */
  public long findAcknowledgedEndOffset(long timeNanos) {
    long low = 0;
    long high = getOrderCount();
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getScheduledNanos(middle) < timeNanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (long index = low - 1; index >= 0; index--) {
      if (getOutcome(index) >= 0 && getOutcomeNanos(index) < timeNanos) {
        return getOutcome(index) + 1;
      }
    }
    return 0;
  }

  List<CellRange> getUsedCells() {
    return List.of(orders.getUsedCells(), repeatedOutcomes.getUsedCells());
  }

  static String formatOutcome(long outcome) {
    if (outcome >= 0) {
      return "committed at offset " + outcome;
    }
    return outcome == REFUSED ? "refused" : outcome == SKIPPED ? "not sent" : "unresolved";
  }

  private long addOrder(long scheduledNanos, long outcome, long delays) {
    long index = orders.getRowCount();
    orders.set(index, SCHEDULED_NANOS, scheduledNanos);
    orders.set(index, OUTCOME, outcome);
    orders.set(index, DELAYS, delays);
    orders.set(index, WRITE_ID, 0);
    orders.commitRow(index);
    return index;
  }

  private static long encodeDelay(long delayNanos) {
    return Math.clamp(delayNanos / 1_000 + 1, 1, UNKNOWN_DELAY_MASK);
  }

  private static long decodeDelay(long encodedDelay) {
    return (encodedDelay - 1) * 1_000;
  }
}
