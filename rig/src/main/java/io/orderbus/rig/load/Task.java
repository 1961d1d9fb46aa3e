package io.orderbus.rig.load;

/** A client's work, which one thread polls. No method blocks. */
interface Task {
  /** Does the work that is due, and returns whether there was any. */
  boolean pollWork(Phase phase);

  /** Returns whether this task has done all that {@code phase} requires. */
  boolean hasCompleted(Phase phase);
}
