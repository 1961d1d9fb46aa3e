package io.orderbus.server.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a server warms up. A broker or target gets traffic once it joins, so it warms up
 * first. In an outage it serves first, since a warm-up would take the cores that the takeovers
 * need. Confined to the thread that starts the node.
 */
public final class WarmUpSchedule {
  /**
   * The waits of a schedule.
   *
   * @param reportTimeout how long the start waits for the leader's report
   * @param postponement from the node's readiness to a postponed warm-up
   * @param readinessTimeout after which a node that is not ready counts as ready
   */
  public record Timing(Duration reportTimeout, Duration postponement, Duration readinessTimeout) {
    public static final Timing DEFAULT =
        new Timing(Duration.ofSeconds(5), Duration.ofSeconds(5), Duration.ofSeconds(30));
  }

  private static final Logger LOG = LoggerFactory.getLogger(WarmUpSchedule.class);
  private static final long READINESS_POLL_NANOS = Duration.ofMillis(100).toNanos();

  /** A loop with little input is paced to about a quarter of a core. */
  private static final double MAX_LOOP_SHARE = 0.4;

  private final Timing timing;
  private final Function<CompletableFuture<?>, CompletableFuture<?>> warmUp;
  private CompletableFuture<?> firstAttempt = CompletableFuture.completedFuture(null);
  private boolean warmedUp;

  /**
   * Creates a schedule.
   *
   * @param warmUp starts a warm-up that ends early if its argument completes, and returns its end
   */
  public WarmUpSchedule(
      Timing timing, Function<CompletableFuture<?>, CompletableFuture<?>> warmUp) {
    this.timing = timing;
    this.warmUp = warmUp;
  }

  /**
   * Blocks until the node should join.
   *
   * @param report completes with the leader's first report
   * @param outage completes when the cluster needs the node; before {@code report}, if that shows
   *     it. If it fails, so does this call.
   */
  public void runBeforeJoining(CompletableFuture<?> report, CompletableFuture<?> outage) {
    CompletableFuture.anyOf(report, outage)
        .completeOnTimeout(null, timing.reportTimeout.toNanos(), NANOSECONDS)
        .join();
    if (!outage.isDone()) {
      firstAttempt = warmUp.apply(outage);
      CompletableFuture.anyOf(firstAttempt, outage).join();
      warmedUp = !outage.isDone();
    }
    if (!warmedUp) {
      outage.join();
      LOG.info("joining before the warm-up, because the cluster needs this node");
    }
  }

  /**
   * Runs the warm-up later, unless it has run, and only while the node is not under load. Returns
   * its end.
   *
   * @param loopBusyNanos gives the total time for which the node's event loop had work
   * @param isClusterRestarting whether the servers beside this node are serving with cold code
   */
  public CompletableFuture<?> runAfterJoining(
      BooleanSupplier isNodeReady,
      LongSupplier loopBusyNanos,
      BooleanSupplier isClusterRestarting) {
    return warmedUp
        ? firstAttempt
        : firstAttempt.thenRunAsync(
            () -> {
              waitUntilReady(isNodeReady);
              runUnlessLoaded(loopBusyNanos, isClusterRestarting);
            },
            Thread.ofPlatform().name("warm-up-delay").daemon()::start);
  }

  private void waitUntilReady(BooleanSupplier isNodeReady) {
    long deadlineNanos = System.nanoTime() + timing.readinessTimeout.toNanos();
    while (!isNodeReady.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(READINESS_POLL_NANOS);
    }
  }

  /** The first half of the postponement is not measured: the takeovers may not have ended. */
  private void runUnlessLoaded(LongSupplier loopBusyNanos, BooleanSupplier isClusterRestarting) {
    waitForHalfOfPostponement(new CompletableFuture<>());
    if (measureIfLoaded(loopBusyNanos, new CompletableFuture<>())) {
      LOG.info(
          "omitting the warm-up, because the node's traffic needs its cores and compiles its code");
    } else if (isClusterRestarting.getAsBoolean()) {
      LOG.info("omitting the warm-up, because the restarted brokers and targets need the cores");
    } else {
      CompletableFuture<?> cancellation = new CompletableFuture<>();
      CompletableFuture<?> end = warmUp.apply(cancellation);
      while (!end.isDone() && !cancellation.isDone()) {
        if (measureIfLoaded(loopBusyNanos, end)) {
          LOG.info("ending the warm-up, because the node's traffic needs its cores");
          cancellation.complete(null);
        }
      }
      end.join();
    }
  }

  private boolean measureIfLoaded(LongSupplier loopBusyNanos, CompletableFuture<?> end) {
    long startBusyNanos = loopBusyNanos.getAsLong();
    waitForHalfOfPostponement(end);
    return loopBusyNanos.getAsLong() - startBusyNanos
        > MAX_LOOP_SHARE * timing.postponement.toNanos() / 2;
  }

  private void waitForHalfOfPostponement(CompletableFuture<?> earlierEnd) {
    earlierEnd
        .copy()
        .completeOnTimeout(null, timing.postponement.toNanos() / 2, NANOSECONDS)
        .join();
  }
}
