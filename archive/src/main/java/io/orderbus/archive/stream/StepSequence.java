package io.orderbus.archive.stream;

import io.orderbus.transport.Cancellable;
import java.util.Iterator;
import java.util.List;

/** Runs asynchronous steps one after the other. */
final class StepSequence implements Cancellable {
  /** An operation whose callback never runs within the call that starts it. */
  @FunctionalInterface
  interface Step {
    Cancellable start(Runnable onFinished);
  }

  private final Iterator<Step> steps;
  private final Runnable onFinished;
  private Cancellable runningStep = Cancellable.NONE;

  /** Starts the first of {@code steps}. If there is none, it finishes within this call. */
  StepSequence(List<Step> steps, Runnable onFinished) {
    this.steps = steps.iterator();
    this.onFinished = onFinished;
    startNextStep();
  }

  @Override
  public void cancel() {
    runningStep.cancel();
  }

  private void startNextStep() {
    if (steps.hasNext()) {
      runningStep = steps.next().start(this::startNextStep);
    } else {
      onFinished.run();
    }
  }
}
