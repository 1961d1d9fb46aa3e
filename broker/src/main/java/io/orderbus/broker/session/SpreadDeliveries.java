package io.orderbus.broker.session;

import io.orderbus.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Passes a stream's commits to its spread subscriptions in turn. Each has its own socket, so
 * hundreds in one iteration would delay the acknowledgements by milliseconds.
 */
final class SpreadDeliveries {
  /** A step takes about a third of its interval. */
  private static final int SUBSCRIPTIONS_PER_STEP = 16;

  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop eventLoop;

  /** In the order of their next turns. */
  private final SequencedSet<Subscription> subscriptions = new LinkedHashSet<>();

  /** How many at the head of {@link #subscriptions} may not have seen the last commit. */
  private int dueCount;

  private boolean stepScheduled;

  SpreadDeliveries(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
  }

  void handleCommit() {
    dueCount = subscriptions.size();
    if (!stepScheduled) {
      runStep();
    }
  }

  private void runStep() {
    dueCount = Math.min(dueCount, subscriptions.size());
    stepScheduled = dueCount > 0;
    if (stepScheduled) {
      eventLoop.schedule(STEP_INTERVAL_NANOS, this::runStep);
    }
    for (int count = 0; count < SUBSCRIPTIONS_PER_STEP && dueCount > 0; count++) {
      dueCount--;
      Subscription subscription = subscriptions.removeFirst();
      subscriptions.addLast(subscription);
      subscription.handleCommit();
    }
  }
}
