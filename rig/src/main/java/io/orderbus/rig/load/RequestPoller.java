package io.orderbus.rig.load;

import java.util.ArrayList;
import java.util.List;

/**
 * Advances the open requests and outcome queries of one sender's producers. It visits each producer
 * at the start and in the final read, and otherwise only while that has a request or an unresolved
 * order. So an idle producer costs nothing.
 */
final class RequestPoller {
  /** Limits the producers that open, or repeat their queries, at the same time. */
  private static final int MAX_VISITED_COUNT = 1_024;

  private final List<OrderProducer> producers;
  private final List<OrderProducer> polledProducers = new ArrayList<>();
  private boolean hasBegunFinalRead;
  private int nextVisitIndex;

  RequestPoller(List<OrderProducer> producers) {
    this.producers = producers;
  }

  /** Polls {@code producer} until it has nothing left to wait for. */
  void addProducer(OrderProducer producer) {
    if (!producer.isPolled()) {
      producer.setPolled(true);
      polledProducers.add(producer);
    }
  }

  void pollRequests(Phase phase, long nowNanos) {
    if (phase == Phase.FINAL_READ && !hasBegunFinalRead) {
      hasBegunFinalRead = true;
      nextVisitIndex = 0;
    }
    while (nextVisitIndex < producers.size() && polledProducers.size() < MAX_VISITED_COUNT) {
      addProducer(producers.get(nextVisitIndex++));
    }
    int remainingCount = 0;
    for (int index = 0; index < polledProducers.size(); index++) {
      OrderProducer producer = polledProducers.get(index);
      producer.pollRequests(phase, nowNanos);
      producer.setPolled(producer.isWaiting());
      if (producer.isPolled()) {
        polledProducers.set(remainingCount++, producer);
      }
    }
    polledProducers.subList(remainingCount, polledProducers.size()).clear();
  }
}
