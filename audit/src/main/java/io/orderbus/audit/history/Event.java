package io.orderbus.audit.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * One observation. Times are {@link System#nanoTime()}, which all processes of a Linux machine
 * share. A request is timed before it is made, and a response after it arrives. The ids of
 * instances, writes and readers are unique in a run.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Event {
  /** The value of an absent offset or cursor. */
  long NONE = -1;

  /** An attempt to open a producer, which creates an instance if it succeeds. */
  record OpenRequested(long time, long instanceId, String zone, String stream, String producer)
      implements Event {}

  /** The position from opening or resuming an instance. */
  record Positioned(long time, long instanceId, long epoch, long lastSequence, long cursor)
      implements Event {}

  record Sent(long time, long writeId, long instanceId, int recordCount, long cursor)
      implements Event {}

  /** The producer did not accept the write. */
  record NotAccepted(long time, long writeId) implements Event {}

  record Transmitted(long time, long writeId, long epoch, long sequence) implements Event {}

  /** A call of the append listener. {@code reason} is empty unless the write is rejected. */
  record Answered(long time, long writeId, Result result, long offset, String reason)
      implements Event {}

  /** The answer to an outcome query. {@code offset} is {@link #NONE} for a rejected write. */
  record Queried(long time, long writeId, long offset) implements Event {}

  record ReaderOpened(long readerId, ReaderKind kind, String zone, String stream, long fromOffset)
      implements Event {}

  /** One record: number {@code recordIndex} of its write, from 0. */
  record Read(
      long time,
      long readerId,
      long offset,
      long timestampMicros,
      long writeId,
      int recordIndex,
      boolean intact)
      implements Event {}

  record EndOffset(long requestTime, long time, String stream, long offset) implements Event {}

  /** The process closes its client after a period without faults. */
  record Stopped(long time, int processNumber) implements Event {}

  /** A crash, an undocumented exception, or a cluster that did not recover. */
  record Failure(long time, String description) implements Event {}

  /** A sleeping thread woke this much too late: evidence of CPU starvation, never an excuse. */
  record SchedulingDelay(long time, String zone, long delayNanos) implements Event {}

  /** A condition of the clients in {@code zone}. */
  record Period(Condition condition, String zone, long startTime, long endTime) implements Event {}

  enum Result {
    COMMITTED,
    REJECTED,
    UNKNOWN
  }

  enum ReaderKind {
    TAIL,
    COLD,
    /** Reads the whole stream after the last fault. */
    FINAL
  }

  enum Condition {
    /** The load is running. */
    LOADED,
    /** No progress is promised: the zone is the faulty one, or several faults overlap. */
    UNAVAILABLE,
    /** The zone is cut off for the whole period. */
    ISOLATED,
    /** The client process is killed or paused. */
    INTERRUPTED
  }

  /** Returns the number of the client process that created {@code id}. */
  static int getProcessNumber(long id) {
    return (int) (id / getFirstId(1));
  }

  static long getFirstId(int processNumber) {
    return processNumber * 1_000_000_000L;
  }
}
