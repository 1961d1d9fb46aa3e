package io.orderbus.rig.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Advances the open requests and outcome queries of one sender's producers. It visits each producer
 * at the start and in the final read, and otherwise only while that has a request or an unresolved
 * order. So an idle producer costs nothing.
 */
final class RequestPoller {
  /** Limits the producers that open, or repeat their queries, at the same time. */
  private static final int MAX_VISITED_COUNT = 256;

  // A poll delays the orders that are due, so it covers only a part of the producers.
  private static final int MIN_COUNT_PER_POLL = 16;
  private static final int MAX_POLLS_PER_ROUND = 64;

  private final List<OrderProducer> producers;
  private final Queue<OrderProducer> polledProducers = new ArrayDeque<>();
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
    int count = Math.max(MIN_COUNT_PER_POLL, polledProducers.size() / MAX_POLLS_PER_ROUND);
    for (int remaining = Math.min(count, polledProducers.size()); remaining > 0; remaining--) {
      OrderProducer producer = polledProducers.remove();
      producer.pollRequests(phase, nowNanos);
      producer.setPolled(false);
      if (producer.isWaiting()) {
        addProducer(producer);
      }
    }
  }
}
