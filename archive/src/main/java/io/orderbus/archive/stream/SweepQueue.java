package io.orderbus.archive.stream;

import io.orderbus.archive.stream.StepSequence.Step;
import io.orderbus.transport.Cancellable;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Limits a broker's concurrent sweeps of whole prefixes, each of which may be slow. */
final class SweepQueue {
  private static final int MAX_RUNNING_COUNT = 16;

  private final SequencedSet<Job> waitingJobs = new LinkedHashSet<>();
  private final int maxRunningCount;
  private int runningCount;

  SweepQueue() {
    this(MAX_RUNNING_COUNT);
  }

  SweepQueue(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  /** Returns a step that runs {@code sweep} after the earlier ones have started. */
  Step enqueueStep(Step sweep) {
    return onFinished -> {
      Job job = new Job(sweep, onFinished);
      waitingJobs.add(job);
      startJobs();
      return job;
    };
  }

  private void startJobs() {
    while (runningCount < maxRunningCount && !waitingJobs.isEmpty()) {
      waitingJobs.removeFirst().startSweep();
    }
  }

  private final class Job implements Cancellable {
    private final Step sweep;
    private final Runnable onFinished;
    private Cancellable run = Cancellable.NONE;
    private boolean isRunning;

    Job(Step sweep, Runnable onFinished) {
      this.sweep = sweep;
      this.onFinished = onFinished;
    }

    @Override
    public void cancel() {
      waitingJobs.remove(this);
      run.cancel();
      releaseSlot();
    }

    void startSweep() {
      isRunning = true;
      runningCount++;
      run =
          sweep.start(
              () -> {
                releaseSlot();
                onFinished.run();
              });
    }

    private void releaseSlot() {
      if (isRunning) {
        isRunning = false;
        runningCount--;
        startJobs();
      }
    }
  }
}
