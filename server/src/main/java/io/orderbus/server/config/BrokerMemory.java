package io.orderbus.server.config;

import com.sun.management.OperatingSystemMXBean;
import io.netty.util.internal.PlatformDependent;
import io.orderbus.broker.BrokerConfig;
import java.lang.management.ManagementFactory;

/** Throws {@link IllegalArgumentException} for a {@code cache_size} that would exhaust memory. */
public final class BrokerMemory {
  private BrokerMemory() {}

  /** Checks this JVM's limit, which the launcher sets alike for a broker and for cluster check. */
  public static void checkJvmLimit(BrokerConfig config) {
    checkLimit(
        config,
        PlatformDependent.maxDirectMemory(),
        "the JVM's limit",
        "Lower cache_size, or raise -XX:MaxDirectMemorySize in ORDERBUS_JAVA_OPTS, for the broker"
            + " and for cluster check.");
  }

  /** Checks the memory of this machine or container. */
  public static void checkHostLimit(BrokerConfig config) {
    checkLimit(
        config,
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        "the host's memory",
        "Lower cache_size.");
  }

  private static void checkLimit(
      BrokerConfig config, long limitBytes, String limitName, String action) {
    // A quarter of the limit stays free for send queues and reads.
    double requiredBytes = Math.max(config.cacheBytes(), config.getExpectedBufferBytes()) * 4.0 / 3;
    if (requiredBytes > limitBytes) {
      throw new IllegalArgumentException(
          "%s: cache_size=%dMiB needs %.0fMiB of direct memory, but %s is %dMiB. %s"
              .formatted(
                  config.node().nodeId(),
                  config.cacheBytes() >> 20,
                  Math.ceil(requiredBytes / (1 << 20)),
                  limitName,
                  limitBytes >> 20,
                  action));
    }
  }
}
