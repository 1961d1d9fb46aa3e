package io.orderbus.transport.simulated;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time, and the events of all processes in it. Events take no time. */
public final class Simulator {
  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final Queue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long timeNanos;
  private long nextSequence;
  private Runnable effectObserver = () -> {};

  public Simulator(long seed) {
    this.random = new SplittableRandom(seed);
  }

  public long getTimeNanos() {
    return timeNanos;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Runs {@code task} after {@code delayNanos}. Events of one instant run in scheduling order. */
  public void schedule(long delayNanos, Runnable task) {
    recordEffect();
    events.add(new Event(timeNanos + Math.max(0, delayNanos), nextSequence++, task));
  }

  /**
   * Runs {@code task}, and calls {@code onEffect} at each message, task or timer that it starts.
   */
  public void observeEffects(Runnable task, Runnable onEffect) {
    effectObserver = onEffect;
    try {
      task.run();
    } finally {
      effectObserver = () -> {};
    }
  }

  void recordEffect() {
    effectObserver.run();
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs events, and tests {@code condition} between them. Returns false on a timeout. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = timeNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNanos() > deadlineNanos) {
        timeNanos = deadlineNanos;
        return false;
      }
      Event event = events.remove();
      timeNanos = event.timeNanos();
      event.task().run();
    }
    return true;
  }
}
