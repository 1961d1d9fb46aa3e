package io.orderbus.protocol;

import java.io.Serial;

/** A protocol invariant does not hold. A server must terminate: its state cannot be trusted. */
public final class InvariantViolationError extends Error {
  @Serial private static final long serialVersionUID = 1;

  public InvariantViolationError(String message) {
    super(message);
  }
}
