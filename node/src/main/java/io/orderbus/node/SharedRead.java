package io.orderbus.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A read of which at most one is in flight, for any number of callers. Each caller gets a value
 * from a read that started after its call, so a linearizable read stays linearizable.
 */
public final class SharedRead<T> {
  private final Consumer<Consumer<T>> startRead;
  private final Predicate<T> isFailure;
  private List<Consumer<T>> waitingCallbacks = new ArrayList<>();
  private boolean inFlight;

  /**
   * Creates an idle read.
   *
   * @param startRead passes one result to its argument, never within the call
   * @param isFailure selects the results that later callers get too, so that none waits for two
   *     timeouts
   */
  public SharedRead(Consumer<Consumer<T>> startRead, Predicate<T> isFailure) {
    this.startRead = startRead;
    this.isFailure = isFailure;
  }

  public void readValue(Consumer<T> callback) {
    waitingCallbacks.add(callback);
    startReadIfDue();
  }

  private void startReadIfDue() {
    if (inFlight || waitingCallbacks.isEmpty()) {
      return;
    }
    inFlight = true;
    List<Consumer<T>> callbacks = takeWaitingCallbacks();
    startRead.accept(
        result -> {
          if (isFailure.test(result)) {
            callbacks.addAll(takeWaitingCallbacks());
          }
          callbacks.forEach(callback -> callback.accept(result));
          inFlight = false;
          startReadIfDue();
        });
  }

  private List<Consumer<T>> takeWaitingCallbacks() {
    List<Consumer<T>> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    return callbacks;
  }
}
