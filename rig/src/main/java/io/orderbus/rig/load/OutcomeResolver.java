package io.orderbus.rig.load;

import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.history.OrderLog;
import io.orderbus.rig.plan.ProducerPlan;
import io.orderbus.rig.plan.StreamPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * Queries the outcomes of one producer's orders: of those that timed out, of those that an earlier
 * process left unresolved, and after the run of a sample that is already resolved.
 */
final class OutcomeResolver {
  private static final int MAX_PENDING_QUERIES = 256;

  private final RunControl control;
  private final BusClient client;
  private final StreamPlan stream;
  private final ProducerPlan producer;
  private final OrderLog orders;
  private final long inheritedOrderCount;
  private final List<RetriedRequest<OptionalLong>> pendingQueries = new ArrayList<>();
  private long firstUnresolvedIndex;
  private long nextTimeoutIndex;
  private boolean hasRepeatedQueries;

  OutcomeResolver(
      RunControl control,
      BusClient client,
      StreamPlan stream,
      ProducerPlan producer,
      OrderLog orders) {
    this.control = control;
    this.client = client;
    this.stream = stream;
    this.producer = producer;
    this.orders = orders;
    this.inheritedOrderCount = orders.getOrderCount();
    skipResolvedOrders();
    for (long index = firstUnresolvedIndex; index < inheritedOrderCount; index++) {
      orders.recordUnknown(index, control.getNowNanos());
    }
  }

  void pollQueries(Phase phase, long nowNanos) {
    skipResolvedOrders();
    nextTimeoutIndex = Math.max(nextTimeoutIndex, firstUnresolvedIndex);
    while (nextTimeoutIndex < orders.getOrderCount()
        && pendingQueries.size() < MAX_PENDING_QUERIES
        && resolveIfDue(nextTimeoutIndex, nowNanos)) {
      nextTimeoutIndex++;
    }
    if (phase == Phase.FINAL_READ && !hasRepeatedQueries) {
      hasRepeatedQueries = true;
      selectOrdersToRepeat().forEach(this::addQuery);
    }
    pendingQueries.removeIf(query -> query.pollResult() != null);
  }

  boolean hasResolvedAllOrders() {
    return firstUnresolvedIndex == orders.getOrderCount();
  }

  boolean hasPendingQueries() {
    return !pendingQueries.isEmpty();
  }

  boolean hasCompletedRepeatedQueries() {
    return hasRepeatedQueries && pendingQueries.isEmpty();
  }

  private void skipResolvedOrders() {
    long orderCount = orders.getOrderCount();
    while (firstUnresolvedIndex < orderCount
        && orders.getOutcome(firstUnresolvedIndex) != OrderLog.UNRESOLVED) {
      firstUnresolvedIndex++;
    }
  }

  /** Returns false if the order is still within its timeout. */
  private boolean resolveIfDue(long index, long nowNanos) {
    boolean isInherited = index < inheritedOrderCount;
    if (!isInherited
        && nowNanos - orders.getScheduledNanos(index) < stream.group().timeoutNanos()) {
      return false;
    }
    boolean isTransmitted = orders.getWriteId(index) != 0;
    if (isInherited && orders.getOutcome(index) == OrderLog.UNRESOLVED) {
      if (isTransmitted) {
        addQuery(index);
      } else {
        orders.recordOutcome(index, OrderLog.REFUSED, nowNanos);
      }
    } else if (isTransmitted && orders.getAnswerNanos(index) == OrderLog.NEVER) {
      addQuery(index);
    }
    return true;
  }

  /**
   * Selects the last transmitted order, and the orders on both sides of each boundary at which the
   * outcome of once unknown orders flips: a wrong recovery moves such a boundary.
   */
  private Set<Long> selectOrdersToRepeat() {
    Set<Long> indexes = new TreeSet<>();
    long previousIndex = -1;
    boolean wasCommitted = true;
    boolean wasUnknown = false;
    for (long index = 0; index < orders.getOrderCount(); index++) {
      if (orders.getWriteId(index) == 0) {
        continue;
      }
      boolean isCommitted = orders.getOutcome(index) >= 0;
      boolean isUnknown = orders.getUnknownNanos(index) != OrderLog.NEVER;
      if ((isCommitted != wasCommitted || isUnknown != wasUnknown)
          && indexes.size() < MAX_PENDING_QUERIES) {
        indexes.add(previousIndex);
        indexes.add(index);
      }
      previousIndex = index;
      wasCommitted = isCommitted;
      wasUnknown = isUnknown;
    }
    indexes.add(previousIndex);
    indexes.remove(-1L);
    return indexes;
  }

  private void addQuery(long index) {
    pendingQueries.add(
        new RetriedRequest<>(
            "outcome query of order %d of %s in %s"
                .formatted(index, producer.getName(), stream.getName()),
            () ->
                client
                    .queryOutcome(stream.getName(), producer.getName(), orders.getWriteId(index))
                    .thenApply(offset -> recordOutcome(index, offset))));
  }

  private OptionalLong recordOutcome(long index, OptionalLong offset) {
    orders.recordOutcome(index, offset.orElse(OrderLog.REFUSED), control.getNowNanos());
    return offset;
  }
}
