package io.orderbus.rig.history;

/**
 * All breaches of one rule in one stream.
 *
 * @param firstExample describes the first of the {@code count} breaches
 */
public record Violation(Rule rule, int stream, long count, String firstExample) {

  /** The ways to break the "Always checked" section of {@code workloads/FORMAT.md}. */
  public enum Rule {
    /** 1: a committed order is not at the offset that its producer was given. */
    LOST_ORDER,
    /** 1: an order is in the stream at a second offset. */
    DUPLICATED_ORDER,
    /** 1: a reader received a payload that no client sent. */
    CORRUPT_RECORD,
    /** 2: a refused order is in the stream. */
    REFUSED_ORDER_PRESENT,
    /** 2: two definite answers to one order differ. */
    CHANGED_OUTCOME,
    /** 3: a reader's offsets are not consecutive. */
    OFFSET_GAP,
    /** 3: a producer's orders are not in send order. */
    REORDERED_ORDER,
    /** 4: two readers received different records at one offset. */
    DIVERGENT_READER,
    /** 5: outputs are missing, repeated, out of sequence or not where they were acknowledged. */
    WRONG_OUTPUTS,
    /** An order had no definite outcome within the drain timeout. */
    UNRESOLVED_ORDER,
    /** A reader did not reach the end of its stream in time. */
    INCOMPLETE_READ
  }
}
