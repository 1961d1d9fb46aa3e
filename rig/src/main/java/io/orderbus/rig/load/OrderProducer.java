package io.orderbus.rig.load;

import io.orderbus.rig.bus.AnswerListener;
import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.bus.BusProducer;
import io.orderbus.rig.history.OrderLog;
import io.orderbus.rig.plan.ProducerPlan;
import io.orderbus.rig.plan.RecordId;
import io.orderbus.rig.plan.Schedule;
import io.orderbus.rig.plan.StreamPlan;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One open-loop producer. It hands each order to the client library once, when it is due. An order
 * that the library does not accept is refused.
 */
final class OrderProducer implements AnswerListener {
  private final RunControl control;
  private final StreamPlan stream;
  private final ProducerPlan plan;
  private final OrderLog orders;
  private final Schedule schedule;
  private final OutcomeResolver resolver;
  private final RetriedRequest<BusProducer> openRequest;
  private @Nullable BusProducer producer;
  private long nextSendNanos;
  private boolean isPolled;

  OrderProducer(WorkerContext context, BusClient client, StreamPlan stream, ProducerPlan plan) {
    this.control = context.control();
    this.stream = stream;
    this.plan = plan;
    orders = context.files().openOrderLog(stream, plan);
    if (control.getPhase() == Phase.CONNECT) {
      orders.makeResident(plan.maxOrderCount());
    }
    resolver = new OutcomeResolver(control, client, stream, plan, orders);
    openRequest =
        new RetriedRequest<>(
            "open of %s in %s".formatted(plan.getName(), stream.getName()),
            () -> client.openProducer(stream.getName(), plan.getName(), this));
    schedule = new Schedule(context.plan().workload(), stream, plan);
    for (long index = 0; index <= orders.getOrderCount(); index++) {
      nextSendNanos = schedule.drawSendNanos();
    }
  }

  /** Advances the open request and the outcome queries. */
  void pollRequests(Phase phase, long nowNanos) {
    if (producer == null) {
      producer = openRequest.pollResult();
    }
    resolver.pollQueries(phase, nowNanos);
  }

  /** Returns whether a later {@link #pollRequests} can have work without a further order. */
  boolean isWaiting() {
    return !isOpen() || !resolver.hasResolvedAllOrders() || resolver.hasPendingQueries();
  }

  /** Returns whether the {@link RequestPoller} lists this producer. */
  boolean isPolled() {
    return isPolled;
  }

  void setPolled(boolean isPolled) {
    this.isPolled = isPolled;
  }

  int getGatewayIndex() {
    return plan.gatewayIndex();
  }

  boolean isOpen() {
    return producer != null;
  }

  long getNextSendNanos() {
    return nextSendNanos;
  }

  /** Sends the next order, using {@code buffer} for its payload. */
  void sendOrder(ByteBuffer buffer) {
    long index = orders.addSentOrder(nextSendNanos, control.getNowNanos());
    stream.payloads().writePayload(RecordId.encodeOrder(plan.index(), index), buffer);
    if (producer == null || !producer.tryAppendRecord(buffer, index)) {
      handleRefused(index);
    }
    nextSendNanos = schedule.drawSendNanos();
  }

  void skipOrdersUntil(long timeNanos) {
    while (nextSendNanos < timeNanos) {
      orders.addSkippedOrder(nextSendNanos);
      nextSendNanos = schedule.drawSendNanos();
    }
  }

  boolean hasCompleted(Phase phase) {
    return switch (phase) {
      case CONNECT -> isOpen();
      case TRAFFIC -> nextSendNanos == Schedule.END && resolver.hasResolvedAllOrders();
      case FINAL_READ -> resolver.hasCompletedRepeatedQueries();
      default -> true;
    };
  }

  @Override
  public void handleCommitted(long orderIndex, long offset) {
    orders.recordOutcome(orderIndex, offset, control.getNowNanos());
  }

  @Override
  public void handleRefused(long orderIndex) {
    orders.recordOutcome(orderIndex, OrderLog.REFUSED, control.getNowNanos());
  }

  @Override
  public void handleUnknown(long orderIndex) {
    orders.recordUnknown(orderIndex, control.getNowNanos());
  }

  @Override
  public void handleTransmit(long orderIndex, long writeId) {
    orders.recordWriteId(orderIndex, writeId);
  }
}
