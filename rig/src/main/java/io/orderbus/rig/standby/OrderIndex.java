package io.orderbus.rig.standby;

import io.orderbus.rig.history.DeliveryLog;
import io.orderbus.rig.history.OrderLog;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.plan.RecordId;
import io.orderbus.rig.plan.StreamPlan;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds a stream's orders by offset, in the final read of the primary. */
final class OrderIndex {
  record Order(long offset, String producerName, long writeId, long ackNanos) {}

  private final StreamPlan stream;
  private final DeliveryLog reference;
  private final List<OrderLog> orderLogs;

  OrderIndex(RunHistory history, StreamPlan stream) {
    this.stream = stream;
    this.reference = history.files().openDeliveryLog(stream, stream.finalReader());
    this.orderLogs = history.files().openOrderLogs(stream);
  }

  /** Returns whether the primary has the record {@code recordId} at {@code offset}. */
  boolean hasRecord(long offset, long recordId) {
    return offset < reference.getRecordCount() && reference.getRecordId(offset) == recordId;
  }

  /**
   * Returns how long before {@code timeNanos} the first order from {@code offset} on was
   * acknowledged.
   */
  long computeAgeNanos(long offset, long timeNanos) {
    return streamOrders(offset)
        .findFirst()
        .map(order -> Math.max(0, timeNanos - order.ackNanos()))
        .orElse(0L);
  }

  Stream<Order> streamOrders(long fromOffset) {
    return LongStream.range(fromOffset, reference.getRecordCount())
        .filter(offset -> isOrder(reference.getRecordId(offset)))
        .mapToObj(this::getOrder);
  }

  private static boolean isOrder(long recordId) {
    return recordId != RecordId.CORRUPT && RecordId.isOrder(recordId);
  }

  private Order getOrder(long offset) {
    long recordId = reference.getRecordId(offset);
    int producerIndex = RecordId.getProducerIndex(recordId);
    OrderLog orders = orderLogs.get(producerIndex);
    long index = RecordId.getOrderIndex(recordId);
    return new Order(
        offset,
        stream.producers().get(producerIndex).getName(),
        orders.getWriteId(index),
        orders.getOutcomeNanos(index));
  }
}
