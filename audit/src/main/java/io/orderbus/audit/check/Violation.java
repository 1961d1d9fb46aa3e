package io.orderbus.audit.check;

/** A broken promise, with its evidence. */
public record Violation(Promise promise, String evidence) {
  /** The promises of docs/audit.md. */
  public enum Promise {
    DURABILITY,
    EXACTLY_ONCE,
    INTEGRITY,
    SEND_ORDER,
    ATOMIC_BATCH,
    READER_PREFIX,
    TIMESTAMP_ORDER,
    REJECTION_IS_FINAL,
    OUTCOME,
    RESULT_ORDER,
    FENCING,
    POSITION,
    CURSOR,
    END_OFFSET,
    ANSWER_TIME,
    MINORITY_REFUSAL,
    WRITE_PROGRESS,
    READ_PROGRESS,
    NO_FAILURE,
    /** The history lacks the evidence that a check needs. */
    COMPLETE_HISTORY
  }
}
