package io.orderbus.rig.history;

import io.orderbus.rig.plan.ProducerPlan;
import io.orderbus.rig.plan.StreamPlan;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Requires that every order is committed, and that each producer of orders keeps one epoch. */
public final class ContinuityCheck {
  private static final int MAX_REPORTED_COUNT = 5;

  private ContinuityCheck() {}

  /** Describes the first interruption of each of the first few producers that had one. */
  public static List<String> findInterruptions(RunHistory history) {
    return history.plan().streams().stream()
        .flatMap(
            stream ->
                stream.producers().stream()
                    .flatMap(producer -> findInterruption(history, stream, producer).stream()))
        .limit(MAX_REPORTED_COUNT)
        .toList();
  }

  private static Optional<String> findInterruption(
      RunHistory history, StreamPlan stream, ProducerPlan producer) {
    OrderLog orders = history.files().openOrderLog(stream, producer);
    for (long index = 0; index < orders.getOrderCount(); index++) {
      boolean isCommitted = orders.getOutcome(index) >= 0;
      if (!isCommitted || getEpoch(orders, index) != getEpoch(orders, 0)) {
        return Optional.of(
            String.format(
                Locale.ROOT,
                "the order of %s in %s at %.3f s %s",
                producer.getName(),
                stream.getName(),
                orders.getScheduledNanos(index) / 1e9,
                isCommitted ? "has a new producer epoch" : "is not committed"));
      }
    }
    return Optional.empty();
  }

  /** The adapter of orderbus puts the epoch in the high half of a write id. */
  private static long getEpoch(OrderLog orders, long index) {
    return orders.getWriteId(index) >>> Integer.SIZE;
  }
}
