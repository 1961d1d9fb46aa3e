package io.orderbus.rig.load;

import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.bus.BusReader;
import io.orderbus.rig.history.DeliveryLog;
import io.orderbus.rig.plan.ReaderPlan;
import io.orderbus.rig.plan.StreamPlan;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A tail, slow, stuck, catch-up or final reader. It verifies each payload and records the delivery.
 * After a restart it continues where its log ends.
 */
final class ReaderTask implements Task, BusReader.Handler {
  private static final int MAX_RECORDS_PER_POLL = 512;

  /** A slow reader that was starved takes at most this much time's worth of records at once. */
  private static final double MAX_CREDIT_SECONDS = 0.1;

  private final WorkerContext context;
  private final StreamPlan stream;
  private final ReaderPlan plan;
  private final DeliveryLog deliveries;
  private final Phase lastPhase;
  private final RetriedRequest<BusReader> openRequest;
  private final RetriedRequest<Long> endOffsetRequest;
  private @Nullable BusReader reader;
  private double creditRecords;
  private long creditNanos;

  ReaderTask(
      WorkerContext context, Supplier<BusClient> client, StreamPlan stream, ReaderPlan plan) {
    this.context = context;
    this.stream = stream;
    this.plan = plan;
    deliveries = context.files().openDeliveryLog(stream, plan);
    lastPhase = plan.equals(stream.finalReader()) ? Phase.FINAL_READ : Phase.CATCH_UP;
    if (context.control().getPhase() == Phase.CONNECT && lastPhase != Phase.FINAL_READ) {
      deliveries.makeResident(stream.getMaxRecordCount());
    }
    creditNanos = plan.startNanos();
    String name = plan.name() + " of " + stream.getName();
    openRequest =
        new RetriedRequest<>(
            "open of " + name, () -> client.get().openReader(stream.getName(), findResumeOffset()));
    endOffsetRequest =
        new RetriedRequest<>(
            "end offset for " + name, () -> client.get().getEndOffset(stream.getName()));
  }

  DeliveryLog getDeliveries() {
    return deliveries;
  }

  @Override
  public boolean pollWork(Phase phase) {
    if (phase == lastPhase && deliveries.getEndOffset() == DeliveryLog.NO_OFFSET) {
      Long endOffset = endOffsetRequest.pollResult();
      if (endOffset != null) {
        deliveries.recordEndOffset(endOffset);
      }
    }
    if (reader == null) {
      reader = hasStarted(phase) ? openRequest.pollResult() : null;
      return false;
    }
    int maxRecordCount = computeMaxRecordCount();
    int recordCount = maxRecordCount == 0 ? 0 : reader.pollRecords(this, maxRecordCount);
    if (recordCount == 0) {
      return false;
    }
    deliveries.completeRun(context.control().getNowNanos());
    creditRecords -= recordCount;
    return true;
  }

  @Override
  public void handleRecord(long offset, ByteBuffer payload) {
    if (!deliveries.continuesRun(offset)) {
      deliveries.completeRun(context.control().getNowNanos());
    }
    deliveries.addRecord(offset, stream.payloads().verifyPayload(payload));
  }

  @Override
  public boolean hasCompleted(Phase phase) {
    if (phase == Phase.CONNECT) {
      return reader != null || !hasStarted(phase);
    }
    long endOffset = deliveries.getEndOffset();
    return phase != lastPhase
        || (endOffset != DeliveryLog.NO_OFFSET && deliveries.getNextOffset() >= endOffset);
  }

  private boolean hasStarted(Phase phase) {
    return lastPhase == Phase.FINAL_READ
        ? phase == Phase.FINAL_READ
        : context.control().getNowNanos() >= plan.startNanos();
  }

  /** The producers' logs translate a time to an offset, so the bus needs no such lookup. */
  private long findResumeOffset() {
    if (deliveries.getStartOffset() == DeliveryLog.NO_OFFSET) {
      long fromNanos = plan.startNanos() - plan.lagNanos();
      deliveries.recordStartOffset(
          lastPhase == Phase.FINAL_READ
              ? 0
              : context.files().findAcknowledgedEndOffset(stream, fromNanos));
    }
    return deliveries.getNextOffset();
  }

  private int computeMaxRecordCount() {
    double recordsPerSecond = plan.maxRecordsPerSecond();
    if (Double.isInfinite(recordsPerSecond)) {
      return MAX_RECORDS_PER_POLL;
    }
    long nowNanos = context.control().getNowNanos();
    if (nowNanos >= context.plan().workload().durationNanos()) {
      return MAX_RECORDS_PER_POLL;
    }
    creditRecords =
        Math.min(
            1 + recordsPerSecond * MAX_CREDIT_SECONDS,
            creditRecords + recordsPerSecond * (nowNanos - creditNanos) / 1e9);
    creditNanos = nowNanos;
    return Math.clamp((long) creditRecords, 0, MAX_RECORDS_PER_POLL);
  }
}
