package io.orderbus.archive;

import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Retries object store requests with jittered backoff, and logs an outage without flooding. */
public final class RetryScheduler {
  private final class PendingRetry implements Cancellable {
    private final Runnable retry;
    private Cancellable timer = Cancellable.NONE;

    PendingRetry(Runnable retry) {
      this.retry = retry;
    }

    void scheduleAfter(long delayNanos) {
      timer.cancel();
      pendingRetries.add(this);
      timer =
          loop.schedule(
              delayNanos,
              () -> {
                pendingRetries.remove(this);
                retry.run();
              });
    }

    @Override
    public void cancel() {
      timer.cancel();
      pendingRetries.remove(this);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(RetryScheduler.class);
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1600);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Backoff backoff = new Backoff(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
  private final Set<PendingRetry> pendingRetries = new LinkedHashSet<>();
  private long nextLogTimeNanos;
  private long failureCount;

  public RetryScheduler(EventLoop loop) {
    this.loop = loop;
    this.nextLogTimeNanos = loop.getTimeNanos();
  }

  /** Runs {@code retry} after 25 ms to 1.6 s, depending on the number of earlier retries. */
  public Cancellable scheduleRetry(int retryCount, Runnable retry) {
    long delayNanos = backoff.computeDelayNanos(retryCount);
    var pending = new PendingRetry(retry);
    pending.scheduleAfter(Backoff.applyJitter(delayNanos, loop.getRandom()));
    return pending;
  }

  /** Ends the delay of each pending retry, because the cause of the failures has ended. */
  public void skipDelays() {
    List.copyOf(pendingRetries).forEach(pending -> pending.scheduleAfter(0));
  }

  public long getFailureCount() {
    return failureCount;
  }

  /** Repeats {@code request} until it succeeds. It gets the callbacks for success and failure. */
  public <T> Cancellable retryRequest(
      String operation,
      int streamId,
      BiConsumer<Consumer<T>, Consumer<RuntimeException>> request,
      Consumer<T> onSuccess) {
    class Attempts implements Cancellable {
      private Cancellable retryTimer = Cancellable.NONE;
      private int retryCount;
      private boolean isCancelled;

      @Override
      public void cancel() {
        isCancelled = true;
        retryTimer.cancel();
      }

      private void startAttempt() {
        request.accept(this::handleSuccess, this::handleFailure);
      }

      private void handleSuccess(T result) {
        if (!isCancelled) {
          onSuccess.accept(result);
        }
      }

      private void handleFailure(RuntimeException failure) {
        if (!isCancelled) {
          logFailure(operation, streamId, failure);
          retryTimer = scheduleRetry(retryCount++, this::startAttempt);
        }
      }
    }
    Attempts attempts = new Attempts();
    attempts.startAttempt();
    return attempts;
  }

  /** Like {@link #retryRequest}, for a request without a result. */
  public Cancellable retryCommand(
      String operation,
      int streamId,
      BiConsumer<Runnable, Consumer<RuntimeException>> command,
      Runnable onSuccess) {
    return this.<Boolean>retryRequest(
        operation,
        streamId,
        (onResult, onFailure) -> command.accept(() -> onResult.accept(true), onFailure),
        _ -> onSuccess.run());
  }

  public void logFailure(String operation, int streamId, RuntimeException failure) {
    failureCount++;
    long nowNanos = loop.getTimeNanos();
    if (nowNanos - nextLogTimeNanos >= 0) {
      nextLogTimeNanos = nowNanos + LOG_INTERVAL_NANOS;
      LOG.warn(
          "object store {} failed and will be retried: streamId={}: {}",
          operation,
          streamId,
          failure.toString());
    }
  }
}
