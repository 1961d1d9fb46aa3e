package io.orderbus.broker.role;

import java.util.LinkedHashSet;
import java.util.Set;

/** A fair, asynchronous counting semaphore. */
public final class Permits {
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private int availableCount;

  public Permits(int count) {
    availableCount = count;
  }

  /**
   * Runs {@code onAcquired} once it holds a permit, possibly within this call. Has no effect while
   * the same instance is waiting.
   */
  public void acquire(Runnable onAcquired) {
    waiters.add(onAcquired);
    grantPermits();
  }

  public void cancel(Runnable onAcquired) {
    waiters.remove(onAcquired);
  }

  public void release(int count) {
    availableCount += count;
    grantPermits();
  }

  private void grantPermits() {
    while (availableCount > 0 && !waiters.isEmpty()) {
      Runnable waiter = waiters.iterator().next();
      waiters.remove(waiter);
      availableCount--;
      waiter.run();
    }
  }
}
