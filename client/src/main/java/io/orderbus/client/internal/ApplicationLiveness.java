package io.orderbus.client.internal;

import io.orderbus.client.ProducerOptions;

/** Whether a producer's application has called in recently enough to keep its session. */
final class ApplicationLiveness {
  private final boolean required;
  private final long validityNanos;

  /** Set by any thread, and cleared by the event loop. */
  private volatile boolean confirmed = true;

  private long confirmationNanos;

  ApplicationLiveness(ProducerOptions options) {
    required = options.hasApplicationHeartbeats();
    validityNanos = options.getSessionTimeout().map(timeout -> timeout.toNanos() / 2).orElse(0L);
  }

  /** For any thread. */
  void confirmLiveness() {
    if (!confirmed) {
      confirmed = true;
    }
  }

  boolean isRequired() {
    return required;
  }

  /** Call it in each tick, because it dates a confirmation when it sees it. */
  boolean isAlive(long nowNanos) {
    if (required && confirmed) {
      confirmed = false;
      confirmationNanos = nowNanos;
    }
    return !required || nowNanos - confirmationNanos <= validityNanos;
  }
}
