package io.orderbus.examples;

import io.orderbus.examples.Message.CancelOrder;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.NewOrder;
import io.orderbus.examples.Message.ReportType;
import io.orderbus.examples.Message.Request;
import io.orderbus.examples.Message.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The limit orders of one instrument, matched by price and then by time. Its reports depend only on
 * the sequence of its calls, so a replay of the stream reproduces them. Not thread-safe.
 */
public final class OrderBook {
  /** Bounds the reports of one request to {@code 1 + 2 * MAX_QUANTITY}. */
  public static final int MAX_QUANTITY = 10_000;

  private record OrderKey(int gatewayId, long orderId) {}

  private static final class OpenOrder {
    final OrderKey key;
    final Side side;
    final long price;
    int leavesQuantity;

    OpenOrder(NewOrder order) {
      key = new OrderKey(order.gatewayId(), order.orderId());
      side = order.side();
      price = order.price();
      leavesQuantity = order.quantity();
    }

    ExecutionReport createReport(ReportType type, long offset, long reportPrice, int quantity) {
      return new ExecutionReport(
          key.gatewayId(), key.orderId(), type, offset, reportPrice, quantity, leavesQuantity);
    }
  }

  // The best price level is first, and within a level the oldest order.
  private final NavigableMap<Long, SequencedSet<OpenOrder>> bids =
      new TreeMap<>(Comparator.reverseOrder());
  private final NavigableMap<Long, SequencedSet<OpenOrder>> asks = new TreeMap<>();
  private final Map<OrderKey, OpenOrder> restingOrders = new LinkedHashMap<>();

  /** Applies the request at stream offset {@code offset}, which gives at least one report. */
  public void applyRequest(long offset, Request request, Consumer<ExecutionReport> reports) {
    switch (request) {
      case NewOrder order -> addOrder(offset, new OpenOrder(order), reports);
      case CancelOrder cancel -> cancelOrder(offset, cancel, reports);
    }
  }

  /**
   * Cancels all resting orders of {@code gatewayId}, oldest first, before the record at {@code
   * offset}.
   */
  public void cancelGatewayOrders(long offset, int gatewayId, Consumer<ExecutionReport> reports) {
    List<OrderKey> keys =
        restingOrders.keySet().stream().filter(key -> key.gatewayId() == gatewayId).toList();
    keys.forEach(key -> cancelOrder(offset, new CancelOrder(gatewayId, key.orderId()), reports));
  }

  /** Writes the resting orders, oldest first. */
  void writeState(DataOutput output) throws IOException {
    output.writeInt(restingOrders.size());
    for (OpenOrder order : restingOrders.values()) {
      MessageCodec.writeMessage(
          new NewOrder(
              order.key.gatewayId(),
              order.key.orderId(),
              order.side,
              order.price,
              order.leavesQuantity),
          output);
    }
  }

  /** Adds the orders that {@link #writeState} wrote, with their time priority. */
  void readState(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      insertOrder(new OpenOrder((NewOrder) MessageCodec.readMessage(input)));
    }
  }

  private void addOrder(long offset, OpenOrder order, Consumer<ExecutionReport> reports) {
    int quantity = order.leavesQuantity;
    if (order.price <= 0
        || quantity <= 0
        || quantity > MAX_QUANTITY
        || restingOrders.containsKey(order.key)) {
      order.leavesQuantity = 0;
      reports.accept(order.createReport(ReportType.ORDER_REJECTED, offset, order.price, quantity));
      return;
    }
    reports.accept(order.createReport(ReportType.ACCEPTED, offset, order.price, quantity));
    matchOrder(offset, order, reports);
    if (order.leavesQuantity > 0) {
      insertOrder(order);
    }
  }

  private void insertOrder(OpenOrder order) {
    restingOrders.put(order.key, order);
    getLevels(order.side).computeIfAbsent(order.price, _ -> new LinkedHashSet<>()).add(order);
  }

  private void matchOrder(long offset, OpenOrder taker, Consumer<ExecutionReport> reports) {
    var oppositeLevels = taker.side == Side.BUY ? asks : bids;
    var crossingLevels = oppositeLevels.headMap(taker.price, /* inclusive= */ true);
    while (taker.leavesQuantity > 0 && !crossingLevels.isEmpty()) {
      OpenOrder maker = crossingLevels.firstEntry().getValue().getFirst();
      int quantity = Math.min(taker.leavesQuantity, maker.leavesQuantity);
      maker.leavesQuantity -= quantity;
      taker.leavesQuantity -= quantity;
      reports.accept(maker.createReport(ReportType.TRADED, offset, maker.price, quantity));
      reports.accept(taker.createReport(ReportType.TRADED, offset, maker.price, quantity));
      if (maker.leavesQuantity == 0) {
        removeOrder(maker);
      }
    }
  }

  private void cancelOrder(long offset, CancelOrder cancel, Consumer<ExecutionReport> reports) {
    OpenOrder order = restingOrders.get(new OrderKey(cancel.gatewayId(), cancel.orderId()));
    if (order == null) {
      reports.accept(
          new ExecutionReport(
              cancel.gatewayId(), cancel.orderId(), ReportType.CANCEL_REJECTED, offset, 0, 0, 0));
      return;
    }
    removeOrder(order);
    int quantity = order.leavesQuantity;
    order.leavesQuantity = 0;
    reports.accept(order.createReport(ReportType.CANCELED, offset, order.price, quantity));
  }

  private void removeOrder(OpenOrder order) {
    restingOrders.remove(order.key);
    getLevels(order.side)
        .computeIfPresent(
            order.price,
            (_, level) -> {
              level.remove(order);
              return level.isEmpty() ? null : level;
            });
  }

  private NavigableMap<Long, SequencedSet<OpenOrder>> getLevels(Side side) {
    return side == Side.BUY ? bids : asks;
  }
}
