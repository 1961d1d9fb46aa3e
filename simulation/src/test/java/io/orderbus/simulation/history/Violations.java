package io.orderbus.simulation.history;

import io.orderbus.transport.simulated.Simulator;
import java.util.function.Supplier;

/**
 * Keeps the first failure of a run. The client library and futures catch what their callbacks
 * throw, so checks report here, and the code that advances time rethrows.
 */
public final class Violations {
  private final Simulator simulator;
  private AssertionError firstFailure;

  public Violations(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Reports a failure unless {@code condition} holds. */
  public void check(boolean condition, Supplier<String> message) {
    if (!condition) {
      report(message.get(), null);
    }
  }

  /** Reports a failure. {@code cause} can be null. */
  public void report(String message, Throwable cause) {
    if (firstFailure == null) {
      firstFailure =
          new AssertionError(
              "at %.6f s: %s".formatted(simulator.getTimeNanos() / 1e9, message), cause);
    }
  }

  public void throwFirstFailure() {
    if (firstFailure != null) {
      throw firstFailure;
    }
  }
}
