package io.orderbus.rig.plan;

/**
 * One reader of one stream, which may be the input side of a matcher.
 *
 * @param name unique within the stream
 * @param maxRecordsPerSecond infinite if unlimited
 * @param hasOwnClient whether it shares its client, and so its connections, with no other reader
 */
public record ReaderPlan(
    String name,
    long startNanos,
    long lagNanos,
    double maxRecordsPerSecond,
    boolean hasOwnClient,
    WorkerPlan worker) {

  /** Returns whether read latency limits apply to this reader. */
  public boolean isTailReader() {
    return lagNanos == 0 && Double.isInfinite(maxRecordsPerSecond);
  }
}
