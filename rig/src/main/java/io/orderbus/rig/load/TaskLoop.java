package io.orderbus.rig.load;

import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Polls tasks on one thread until the run ends or the thread is interrupted. */
final class TaskLoop implements Runnable {
  private final RunControl control;
  private final Task[] tasks;
  private final LongSupplier idleNanos;
  private volatile @Nullable Phase completedPhase;

  /** {@code idleNanos} gives the time to sleep after a pass that found no work. */
  TaskLoop(RunControl control, List<? extends Task> tasks, LongSupplier idleNanos) {
    this.control = control;
    this.tasks = tasks.toArray(Task[]::new);
    this.idleNanos = idleNanos;
  }

  @Override
  public void run() {
    Phase phase;
    while ((phase = control.getPhase()) != Phase.EXIT && !Thread.currentThread().isInterrupted()) {
      boolean hasWorked = false;
      for (Task task : tasks) {
        hasWorked |= task.pollWork(phase);
      }
      if (completedPhase != phase && haveAllTasksCompleted(phase)) {
        completedPhase = phase;
      }
      if (!hasWorked) {
        LockSupport.parkNanos(idleNanos.getAsLong());
      }
    }
  }

  /** Thread-safe. */
  boolean hasCompleted(Phase phase) {
    return completedPhase == phase;
  }

  private boolean haveAllTasksCompleted(Phase phase) {
    for (Task task : tasks) {
      if (!task.hasCompleted(phase)) {
        return false;
      }
    }
    return true;
  }
}
