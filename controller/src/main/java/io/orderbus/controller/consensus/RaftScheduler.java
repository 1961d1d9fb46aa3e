package io.orderbus.controller.consensus;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.EventLoop;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Runs MicroRaft on the event loop. Its heartbeat settings are whole seconds, so it gets a fast
 * clock on which one second is one heartbeat interval. That clock slows down by the network's
 * timeout factor, which extends the leader's timeout.
 */
final class RaftScheduler implements RaftNodeExecutor {
  /** Keeps two followers from starting their elections together. */
  private static final double TIMER_JITTER = 0.3;

  private static final int MAX_ELECTION_TIMEOUT_FACTOR = 32;

  /** MicroRaft takes a timestamp near 0 for a recent leader heartbeat. */
  private static final Instant START_TIME = Instant.EPOCH.plus(Duration.ofDays(1));

  private final EventLoop eventLoop;
  private final LogStore store;
  private final double clockRate;

  /** The election timeout for each nanosecond that MicroRaft asks for. */
  private final Backoff electionBackoff = new Backoff(1, MAX_ELECTION_TIMEOUT_FACTOR);

  private final DoubleSupplier timeoutFactor;
  private long clockReadNanos;
  private double clockMillis;
  private boolean stopped;

  RaftScheduler(
      EventLoop eventLoop,
      LogStore store,
      long heartbeatIntervalNanos,
      DoubleSupplier timeoutFactor) {
    this.eventLoop = eventLoop;
    this.store = store;
    this.clockRate = (double) TimeUnit.SECONDS.toNanos(1) / heartbeatIntervalNanos;
    this.timeoutFactor = timeoutFactor;
    this.clockReadNanos = eventLoop.getTimeNanos();
  }

  Clock getClock() {
    InstantSource source =
        () -> {
          long elapsedNanos = eventLoop.getTimeNanos() - clockReadNanos;
          clockReadNanos += elapsedNanos;
          clockMillis += elapsedNanos / 1e6 * clockRate / timeoutFactor.getAsDouble();
          return START_TIME.plusMillis((long) clockMillis);
        };
    return source.withZone(ZoneOffset.UTC);
  }

  void resetElectionTimeout() {
    electionBackoff.reset();
  }

  /** Drops all pending and later tasks, so that MicroRaft stores and sends nothing more. */
  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.defer(() -> runTask(task));
  }

  /**
   * MicroRaft 0.9 submits only its flush task, which counts the leader's whole log as synced. So it
   * runs when that is true.
   */
  @Override
  public void submit(Runnable task) {
    eventLoop.defer(() -> runWhenStoreIsIdle(task));
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit timeUnit) {
    double jitter = eventLoop.getRandom().nextDouble(1 - TIMER_JITTER, 1 + TIMER_JITTER);
    long delayNanos = (long) (timeUnit.toNanos(delay) * jitter / clockRate);
    if (task instanceof LeaderElectionTimeoutTask) {
      scheduleElectionTimeout(task, delayNanos);
    } else {
      eventLoop.schedule(delayNanos, () -> runTask(task));
    }
  }

  /**
   * An election takes a sync by the candidate and then one by a voter, so with a fixed timeout none
   * would finish on slow disks. This one starts after the first sync, allows for a voter that is as
   * slow, and doubles with each failed election in case the voter is slower.
   */
  private void scheduleElectionTimeout(Runnable task, long delayNanos) {
    long timeoutNanos = delayNanos * electionBackoff.increaseDelay();
    long electionStartNanos = eventLoop.getTimeNanos();
    store.runWhenSynced(
        () -> {
          long syncNanos = eventLoop.getTimeNanos() - electionStartNanos;
          // After a split vote, one candidate must retry at least one sync before the other.
          double syncCount = eventLoop.getRandom().nextDouble(2, 8);
          eventLoop.schedule(timeoutNanos + (long) (syncCount * syncNanos), () -> runTask(task));
        });
  }

  private void runTask(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }

  private void runWhenStoreIsIdle(Runnable task) {
    if (store.isSynced()) {
      runTask(task);
    } else {
      store.runWhenSynced(() -> runWhenStoreIsIdle(task));
    }
  }
}
