package io.orderbus.rig.standby;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.rig.bus.BusReader;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.standby.OrderIndex.Order;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;

/**
 * Checks one stream of a promoted cluster. The old primary has continued with all clients, so its
 * history has the true outcome of each order.
 */
final class PromotionChecker implements BusReader.Handler {
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  /** The outcomes of the orders within this many offsets of the cut are queried. */
  private static final int QUERY_DISTANCE = 16;

  private final Region promoted;
  private final StreamPlan stream;
  private final OrderIndex orders;
  private final long cutOffset;
  private final List<String> violations = new ArrayList<>();
  private long nextOffset;

  PromotionChecker(Region promoted, StreamPlan stream, OrderIndex orders, long cutOffset) {
    this.promoted = promoted;
    this.stream = stream;
    this.orders = orders;
    this.cutOffset = cutOffset;
  }

  List<String> findViolations() {
    BusReader reader = promoted.client().openReader(stream.getName(), 0).join();
    if (!Polling.waitUntil(() -> readRecords(reader), READ_TIMEOUT)) {
      violations.add("the read stopped at offset=%d".formatted(nextOffset));
    }
    checkNewRecord();
    orders
        .streamOrders(Math.max(0, cutOffset - QUERY_DISTANCE))
        .takeWhile(order -> order.offset() < cutOffset + QUERY_DISTANCE)
        .forEach(this::checkOutcome);
    return violations;
  }

  @Override
  public void handleRecord(long offset, ByteBuffer payload) {
    boolean isExpected =
        offset == nextOffset++
            && orders.hasRecord(offset, stream.payloads().verifyPayload(payload));
    if (!isExpected && violations.isEmpty()) {
      violations.add("the record at offset=%d is not the old primary's".formatted(offset));
    }
  }

  private boolean readRecords(BusReader reader) {
    while (nextOffset < cutOffset) {
      if (reader.pollRecords(this, Math.clamp(cutOffset - nextOffset, 1, Integer.MAX_VALUE)) == 0) {
        return false;
      }
    }
    return true;
  }

  /** It reuses the offset of a lost record, which must not change that one's outcome. */
  private void checkNewRecord() {
    try (Producer producer =
        promoted
            .operator()
            .openProducer(stream.getName(), stream.producers().getFirst().getName())) {
      AppendResult result = producer.appendRecordAsync(new byte[1]).join();
      if (!result.equals(new AppendResult.Committed(cutOffset))) {
        violations.add("the first new record is " + result);
      }
    }
  }

  private void checkOutcome(Order order) {
    Object outcome;
    try {
      outcome =
          promoted
              .client()
              .queryOutcome(stream.getName(), order.producerName(), order.writeId())
              .join();
    } catch (CompletionException e) {
      outcome = e.getCause() instanceof OrderbusException failure ? failure.getCode() : e;
    }
    Object expected = order.offset() < cutOffset ? OptionalLong.of(order.offset()) : Code.DATA_LOST;
    if (!outcome.equals(expected)) {
      violations.add("the outcome of %s is %s, expected %s".formatted(order, outcome, expected));
    }
  }
}
