package io.orderbus.rig.demo;

import io.orderbus.client.ProducerEvent;
import io.orderbus.examples.Gateway;
import io.orderbus.examples.Message;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.Request;
import io.orderbus.examples.OrderBook;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;

/** Compares what the gateways sent and were told with a final read of the stream. */
final class DemoChecker {
  /** A property of the history, and its first violation. */
  record Check(String description, Optional<String> violation) {}

  private final List<GatewayHistory> gateways;
  private final List<Message> stream;
  private final List<ProducerEvent> events;

  /** The index of a message in {@code stream} is its offset. */
  DemoChecker(List<GatewayHistory> gateways, List<Message> stream, List<ProducerEvent> events) {
    this.events = events;
    this.gateways = gateways;
    this.stream = stream;
  }

  List<Check> runChecks() {
    return List.of(
        new Check("every request has one final outcome", findUnresolvedRequest()),
        new Check("each gateway's last request is acknowledged", findStalledGateway()),
        new Check(
            "every acknowledged request is at its offset, in send order", findMisplacedRequest()),
        new Check("the stream has no duplicate and no rejected request", findExtraRequest()),
        new Check(
            "the execution reports equal those of a fresh replay, with cancel-on-disconnect",
            findWrongReport()),
        new Check("each gateway received its reports once, in order", findWrongDelivery()));
  }

  private Optional<String> findUnresolvedRequest() {
    for (GatewayHistory gateway : gateways) {
      int index = gateway.outcomes().indexOf(GatewayHistory.UNRESOLVED);
      if (index >= 0) {
        return Optional.of(gateway.requests().get(index) + " has no outcome, or several");
      }
    }
    return Optional.empty();
  }

  /** Without this check, a cluster that rejected everything after the failure would pass. */
  private Optional<String> findStalledGateway() {
    return gateways.stream()
        .filter(gateway -> gateway.outcomes().getLast() < 0)
        .map(gateway -> gateway.requests().getLast() + " is not acknowledged")
        .findFirst();
  }

  private Optional<String> findMisplacedRequest() {
    for (GatewayHistory gateway : gateways) {
      long previousOffset = -1;
      for (int index = 0; index < gateway.requests().size(); index++) {
        Request request = gateway.requests().get(index);
        long offset = gateway.outcomes().get(index);
        if (offset < 0) {
          continue;
        }
        if (offset >= stream.size() || !stream.get((int) offset).equals(request)) {
          return Optional.of("%s is not at offset=%d".formatted(request, offset));
        }
        if (offset <= previousOffset) {
          return Optional.of(
              "%s has offset=%d, but an earlier request has offset=%d"
                  .formatted(request, offset, previousOffset));
        }
        previousOffset = offset;
      }
    }
    return Optional.empty();
  }

  private Optional<String> findExtraRequest() {
    BitSet acknowledgedOffsets = new BitSet();
    gateways.stream()
        .flatMap(gateway -> gateway.outcomes().stream())
        .filter(offset -> offset >= 0 && offset < stream.size())
        .forEach(offset -> acknowledgedOffsets.set(offset.intValue()));
    for (int offset = 0; offset < stream.size(); offset++) {
      if (stream.get(offset) instanceof Request request && !acknowledgedOffsets.get(offset)) {
        return Optional.of("%s was not acknowledged at offset=%d".formatted(request, offset));
      }
    }
    return Optional.empty();
  }

  /** Returns whether the stream has as many reports as its requests and events cause. */
  boolean hasAllReports() {
    return selectReports().count() >= replayStream().size();
  }

  private Optional<String> findWrongReport() {
    return findDifference(replayStream(), selectReports().toList());
  }

  private List<ExecutionReport> replayStream() {
    OrderBook book = new OrderBook();
    List<ExecutionReport> expected = new ArrayList<>();
    Queue<ProducerEvent> closes =
        new ArrayDeque<>(events.stream().filter(ProducerEvent::isSessionEnd).toList());
    for (int offset = 0; offset <= stream.size(); offset++) {
      while (!closes.isEmpty() && closes.element().offset() == offset) {
        ProducerEvent close = closes.remove();
        Gateway.parseGatewayId(close.producerName())
            .ifPresent(
                gatewayId -> book.cancelGatewayOrders(close.offset(), gatewayId, expected::add));
      }
      if (offset < stream.size() && stream.get(offset) instanceof Request request) {
        book.applyRequest(offset, request, expected::add);
      }
    }
    return expected;
  }

  private Optional<String> findWrongDelivery() {
    return gateways.stream()
        .flatMap(
            gateway ->
                findDifference(
                    selectReports()
                        .filter(report -> report.gatewayId() == gateway.gatewayId())
                        .toList(),
                    gateway.reports())
                    .stream())
        .findFirst();
  }

  private Stream<ExecutionReport> selectReports() {
    return stream.stream()
        .filter(ExecutionReport.class::isInstance)
        .map(ExecutionReport.class::cast);
  }

  private static Optional<String> findDifference(
      List<ExecutionReport> expected, List<ExecutionReport> actual) {
    for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
      if (!expected.get(index).equals(actual.get(index))) {
        return Optional.of(
            "expected %s, but found %s".formatted(expected.get(index), actual.get(index)));
      }
    }
    return expected.size() == actual.size()
        ? Optional.empty()
        : Optional.of(
            "expected %d reports, but found %d".formatted(expected.size(), actual.size()));
  }
}
