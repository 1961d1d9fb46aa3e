package io.orderbus.simulation.random;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.storage.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the parameters of a run. */
final class Sampler {
  private final RandomGenerator random;

  Sampler(RandomGenerator random) {
    this.random = random;
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a uniform value from {@code min} to {@code max}, inclusive. */
  int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  /** Returns a value from {@code min} to {@code max}; each order of magnitude is equally likely. */
  int drawLogUniform(int min, int max) {
    return (int) (min * StrictMath.pow((double) max / min, random.nextDouble()) + 0.5);
  }

  /** Returns a log-uniform duration in nanoseconds. */
  long drawNanos(int minMillis, int maxMillis) {
    return 1000L * drawLogUniform(1000 * minMillis, 1000 * maxMillis);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a topology, with caches, WALs and intervals that a few seconds of load exceed. */
  ClusterConfig drawClusterConfig() {
    BrokerTuning tuning =
        new BrokerTuning(
            drawLogUniform(64, 4 << 10),
            drawLogUniform(1 << 10, 256 << 10),
            Duration.ofNanos(drawNanos(100, 2000)),
            drawLogUniform(8 << 10, 8 << 20),
            drawLogUniform(2, 4096),
            drawLogUniform(256, 64 << 10),
            Duration.ofNanos(drawNanos(200, 3000)));
    if (drawBoolean(0.25)) {
      // Holds the steady producers of a stream, and few of its jobs.
      tuning = tuning.withProducerLimits(drawInt(5, 10), Duration.ZERO);
    }
    if (drawBoolean(0.25)) {
      // Every offloaded entry that is not cached then comes from the object store.
      tuning = tuning.withoutTrimmedReads();
    }
    if (drawBoolean(0.7)) {
      // The load is always above the first rate, and can cross the second in both directions.
      tuning = tuning.withForwardingFrom(drawBoolean(0.7) ? 0 : drawLogUniform(10_000, 1_000_000));
    }
    return new ClusterConfig(
        drawBoolean(0.15) ? 2 : 1,
        drawBoolean(0.2) ? 2 : 1,
        drawLogUniform(2 << 10, 1 << 20),
        drawElement(List.of(64 << 10, 128 << 10)),
        drawBoolean(0.2) ? drawLogUniform(64 << 10, 512 << 10) : StorageConfig.NO_SPILL_LIMIT,
        tuning);
  }
}
