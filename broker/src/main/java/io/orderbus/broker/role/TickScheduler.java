package io.orderbus.broker.role;

import io.orderbus.node.TickClock;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Runs the ticks of the streams that have requested one. A stream without a request costs nothing.
 *
 * @param <S> the stream
 */
public final class TickScheduler<S> {
  /** An event that concerns thousands of streams must not delay the appends of the others. */
  private static final int MIN_TICKS_PER_SLICE = 64;

  /**
   * With more active streams, each gets its tick later. Otherwise thousands of streams that wait
   * for a message would leave the loop no time to handle it.
   */
  private static final int MAX_TICKS_PER_SECOND = 40_000;

  private final EventLoop eventLoop;
  private final TickClock clock;
  private final long tickNanos;
  private final Consumer<S> onTick;
  private final SliceBudget budget;

  /** The timers of the active streams, in the order of their requests. */
  private final Deque<Timer> queue = new ArrayDeque<>();

  private final NavigableSet<Timer> timersByDeadline =
      new TreeSet<>(
          Comparator.<Timer>comparingLong(timer -> timer.deadlineNanos)
              .thenComparingLong(timer -> timer.sequence));

  /** The origin of the deadlines, so that they compare without overflow. */
  private final long startNanos;

  private long lastTickNanos;
  private long timerCount;

  /** How many timers at the head of {@code queue} are due. */
  private int dueCount;

  public TickScheduler(EventLoop eventLoop, TickClock clock, long tickNanos, Consumer<S> onTick) {
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.tickNanos = tickNanos;
    this.onTick = onTick;
    this.budget = new SliceBudget(eventLoop, MIN_TICKS_PER_SLICE);
    this.startNanos = eventLoop.getTimeNanos();
  }

  public StreamTimer createTimer(S stream) {
    return new Timer(stream);
  }

  /** Returns the streams that wait for the next tick. */
  public List<S> listActiveStreams() {
    return queue.stream().filter(timer -> !timer.closed).map(timer -> timer.stream).toList();
  }

  /** Call it after each advance of the clock. */
  public void handleTick() {
    lastTickNanos = eventLoop.getTimeNanos() - startNanos;
    while (!timersByDeadline.isEmpty() && timersByDeadline.first().deadlineNanos <= lastTickNanos) {
      Timer timer = timersByDeadline.first();
      timer.clearDeadline();
      timer.requestTick();
    }
    boolean isRunning = dueCount > 0;
    dueCount = (int) Math.min(queue.size(), MAX_TICKS_PER_SECOND * tickNanos / 1_000_000_000);
    if (!isRunning) {
      runDueTicks();
    }
  }

  private void runDueTicks() {
    while (dueCount > 0 && budget.tryTakeItem()) {
      dueCount--;
      Timer timer = queue.removeFirst();
      timer.queued = false;
      if (!timer.closed) {
        onTick.accept(timer.stream);
      }
    }
    budget.endSlice();
    if (dueCount > 0) {
      eventLoop.execute(this::runDueTicks);
    }
  }

  private final class Timer implements StreamTimer {
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final S stream;
    private final long sequence = timerCount++;
    private long deadlineNanos = NO_DEADLINE;
    private boolean queued;
    private boolean closed;

    Timer(S stream) {
      this.stream = stream;
    }

    @Override
    public void requestTick() {
      if (!queued && !closed) {
        queued = true;
        queue.addLast(this);
      }
    }

    @Override
    public boolean hasElapsed(long durationNanos, long sinceNanos) {
      long remainingNanos = durationNanos - (clock.getTimeNanos() - sinceNanos);
      if (remainingNanos > 0) {
        // The tick clock is at most one tick faster than real time. An early tick asks again.
        setDeadline(lastTickNanos + Math.min(remainingNanos, NO_DEADLINE / 2) - tickNanos);
      }
      return remainingNanos <= 0;
    }

    @Override
    public boolean hasReached(long loopTimeNanos) {
      boolean isReached = eventLoop.getTimeNanos() - loopTimeNanos >= 0;
      if (!isReached) {
        setDeadline(loopTimeNanos - startNanos);
      }
      return isReached;
    }

    @Override
    public boolean isActive() {
      return queued || deadlineNanos <= eventLoop.getTimeNanos() - startNanos;
    }

    @Override
    public void close() {
      closed = true;
      clearDeadline();
    }

    private void setDeadline(long newDeadlineNanos) {
      if (newDeadlineNanos < deadlineNanos && !closed) {
        clearDeadline();
        deadlineNanos = newDeadlineNanos;
        timersByDeadline.add(this);
      }
    }

    private void clearDeadline() {
      if (deadlineNanos != NO_DEADLINE) {
        timersByDeadline.remove(this);
        deadlineNanos = NO_DEADLINE;
      }
    }
  }
}
