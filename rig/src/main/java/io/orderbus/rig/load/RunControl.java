package io.orderbus.rig.load;

import io.orderbus.rig.history.MappedLongArray;
import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import java.nio.file.Path;

/**
 * The state that the session and its workers share: the clock, the phase and the choice of active
 * matchers. It relies on {@link System#nanoTime} being one clock for all processes of a machine.
 * Thread-safe; each cell has one writer.
 */
final class RunControl {
  private static final int START_NANO_TIME = 0;
  private static final int PHASE = 1;
  private static final int FIRST_WORKER_CELL = 2;
  private static final Phase[] PHASES = Phase.values();

  private final MappedLongArray cells;
  private final long warmupNanos;
  private final int firstStreamCell;

  RunControl(Path historyDirectory, LoadPlan plan) {

    warmupNanos = plan.workload().warmupNanos();
    firstStreamCell = FIRST_WORKER_CELL + 2 * plan.workers().size();
    cells =
        new MappedLongArray(
            historyDirectory.resolve("control"), firstStreamCell + 2 * plan.streams().size());
  }

  /** Starts the warm-up now, and returns the {@link System#nanoTime} of time 0. */
  long startTraffic() {
    long startNanoTime = System.nanoTime();
    cells.set(START_NANO_TIME, startNanoTime);
    setPhase(Phase.TRAFFIC);
    return startNanoTime + warmupNanos;
  }

  /** Returns the {@link System#nanoTime} at which the warm-up started, or 0 before it. */
  long getStartNanoTime() {
    return cells.get(START_NANO_TIME);
  }

  void setStartNanoTime(long startNanoTime) {
    cells.set(START_NANO_TIME, startNanoTime);
  }

  /** Returns the time from the end of the warm-up. The clock stands until traffic starts. */
  long getNowNanos() {
    long startNanoTime = cells.get(START_NANO_TIME);
    return (startNanoTime == 0 ? 0 : System.nanoTime() - startNanoTime) - warmupNanos;
  }

  Phase getPhase() {
    return PHASES[(int) cells.get(PHASE)];
  }

  void setPhase(Phase phase) {
    cells.set(PHASE, phase.ordinal());
  }

  boolean hasCompleted(WorkerPlan worker, Phase phase) {
    return cells.get(getWorkerCell(worker)) > phase.ordinal();
  }

  void markCompleted(WorkerPlan worker, Phase phase) {
    cells.set(getWorkerCell(worker), phase.ordinal() + 1L);
  }

  /** Returns a counter that is odd while a fault has ended or paused {@code worker}. */
  long getSuspensionVersion(WorkerPlan worker) {
    return cells.get(getWorkerCell(worker) + 1);
  }

  void setSuspended(WorkerPlan worker, boolean isSuspended) {
    long version = getSuspensionVersion(worker);
    if (isSuspended != (version % 2 == 1)) {
      cells.set(getWorkerCell(worker) + 1, version + 1);
    }
  }

  /** Returns the index in {@link StreamPlan#matchers()} of the one that should be writing. */
  int getActiveMatcherIndex(StreamPlan stream) {
    return (int) cells.get(getStreamCell(stream));
  }

  void setActiveMatcherIndex(StreamPlan stream, int matcherIndex) {
    cells.set(getStreamCell(stream), matcherIndex);
  }

  /** Returns the offset after the last acknowledged order that a remote worker reported, or 0. */
  long getRemoteOrdersEndOffset(StreamPlan stream) {
    return cells.get(getStreamCell(stream) + 1);
  }

  void raiseRemoteOrdersEndOffset(StreamPlan stream, long offset) {
    cells.set(getStreamCell(stream) + 1, Math.max(offset, getRemoteOrdersEndOffset(stream)));
  }

  private int getStreamCell(StreamPlan stream) {
    return firstStreamCell + 2 * stream.index();
  }

  private static int getWorkerCell(WorkerPlan worker) {
    return FIRST_WORKER_CELL + 2 * worker.index();
  }
}
