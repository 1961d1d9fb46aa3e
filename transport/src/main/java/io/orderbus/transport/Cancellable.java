package io.orderbus.transport;

/** A pending timer or operation. */
@FunctionalInterface
public interface Cancellable {
  Cancellable NONE = () -> {};

  /** Ensures that the operation's callback does not run from now on. Idempotent. */
  void cancel();
}
