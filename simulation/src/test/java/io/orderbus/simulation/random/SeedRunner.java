package io.orderbus.simulation.random;

import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.LoggerFactory;

/** Runs a range of seeds in parallel. {@code scripts/simulate} starts it. */
public final class SeedRunner {
  private final LongAdder failureCount = new LongAdder();
  private final LongAdder runCount = new LongAdder();
  private final LongAdder simulatedNanos = new LongAdder();
  private final LongAdder recordCount = new LongAdder();
  private final LongAdder epochCount = new LongAdder();
  private final Map<RarePath, Long> runCountsByPath = new ConcurrentSkipListMap<>();
  private final long maxFailureCount = Long.getLong("simulation.maxFailures", Long.MAX_VALUE);

  private final StartLevel level =
      StartLevel.parse(System.getProperty("simulation.level", "current"));

  private final String clusters = System.getProperty("simulation.clusters", "1");

  private SeedRunner() {}

  /** Takes the first seed, the last seed and a thread count. Exits with 1 if a seed fails. */
  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    long lastSeed = Long.parseLong(arguments[1]);
    if (lastSeed < firstSeed) {
      throw new IllegalArgumentException(
          "LAST_SEED=%d is below FIRST_SEED=%d".formatted(lastSeed, firstSeed));
    }
    boolean passed = new SeedRunner().runSeeds(firstSeed, lastSeed, Integer.parseInt(arguments[2]));
    System.exit(passed ? 0 : 1);
  }

  private boolean runSeeds(long firstSeed, long lastSeed, int threadCount) {
    // SLF4J prints a warning if several threads use it while it initializes.
    var _ = LoggerFactory.getILoggerFactory();
    long startNanos = System.nanoTime();
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        executor.execute(
            () -> {
              for (long seed = nextSeed.getAndIncrement();
                  seed <= lastSeed && failureCount.sum() < maxFailureCount;
                  seed = nextSeed.getAndIncrement()) {
                runSeed(seed, /* printsStackTrace= */ firstSeed == lastSeed);
              }
            });
      }
    }
    System.out.printf(
        "%d seeds, %d failed, in %.0f s; passed runs: %.1f simulated hours, %d records, %d epochs%n",
        runCount.sum(),
        failureCount.sum(),
        (System.nanoTime() - startNanos) / 1e9,
        simulatedNanos.sum() / 3600e9,
        recordCount.sum(),
        epochCount.sum());
    System.out.println("Runs that reached each path: " + runCountsByPath);
    return failureCount.sum() == 0;
  }

  private void runSeed(long seed, boolean printsStackTrace) {
    runCount.increment();
    try {
      RandomRun.Summary summary =
          switch (clusters) {
            case "2" -> StandbyRun.runSeed(seed);
            case "recovery" -> RecoveryRun.runSeed(seed);
            case "switchover" -> SwitchoverRun.runSeed(seed);
            default -> RandomRun.runSeed(seed, level);
          };
      simulatedNanos.add(summary.simulatedNanos());
      recordCount.add(summary.recordCount());
      epochCount.add(summary.epochCount());
      summary.rarePaths().forEach(path -> runCountsByPath.merge(path, 1L, Long::sum));
    } catch (AssertionError e) {
      failureCount.increment();
      System.out.println(
          printsStackTrace ? ThrowableProxyUtil.asString(new ThrowableProxy(e)) : e.getMessage());
    }
  }
}
