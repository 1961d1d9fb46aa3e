package io.orderbus.rig.load;

import io.orderbus.rig.plan.WorkerPlan;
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

  /**
   * A request keeps a client busy for seconds. Thousands of clients stand for as many machines, and
   * would saturate this one if they all began at once.
   */
  private static final long CLIENT_VISIT_INTERVAL_NANOS = 20_000_000;

  private final List<OrderProducer> producers;
  private final Queue<OrderProducer> polledProducers = new ArrayDeque<>();
  private boolean hasBegunFinalRead;
  private int nextVisitIndex;
  private long nextClientVisitNanoTime = System.nanoTime();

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
    while (nextVisitIndex < producers.size()
        && polledProducers.size() < MAX_VISITED_COUNT
        && System.nanoTime() - nextClientVisitNanoTime >= 0) {
      OrderProducer producer = producers.get(nextVisitIndex++);
      addProducer(producer);
      if (producer.getGatewayIndex() >= WorkerPlan.MAX_ORDINARY_CLIENT_COUNT
          && !producer.hasCompleted(phase)) {
        nextClientVisitNanoTime = System.nanoTime() + CLIENT_VISIT_INTERVAL_NANOS;
      }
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
