package io.orderbus.server.config;

import io.netty.util.internal.PlatformDependent;
import io.orderbus.archive.s3.DownloadPool;
import io.orderbus.broker.BrokerConfig;

/** Throws {@link IllegalArgumentException} for a {@code cache_size} that would exhaust memory. */
public final class BrokerMemory {
  private BrokerMemory() {}

  /** Checks this JVM's limit, which the launcher sets alike for a broker and for cluster check. */
  public static void checkJvmLimit(BrokerConfig config) {
    long requiredBytes = getDirectBytes(config);
    long limitBytes = PlatformDependent.maxDirectMemory();
    if (requiredBytes > limitBytes) {
      throw new IllegalArgumentException(
          ("%s: cache_size=%dMiB needs %dMiB of direct memory, but the JVM's limit is %dMiB. Lower"
                  + " cache_size, or raise -XX:MaxDirectMemorySize in ORDERBUS_JAVA_OPTS, for the"
                  + " broker and for cluster check.")
              .formatted(
                  config.node().nodeId(),
                  config.cacheBytes() >> 20,
                  Math.ceilDiv(requiredBytes, 1 << 20),
                  limitBytes >> 20));
    }
  }

  /** Returns the direct memory that a broker needs. A quarter is for send queues and reads. */
  public static long getDirectBytes(BrokerConfig config) {
    // The cast saturates, where the arithmetic of longs would overflow.
    double bufferBytes = Math.max(config.cacheBytes(), config.getExpectedBufferBytes());
    return (long) ((bufferBytes + DownloadPool.EXPECTED_BYTES) * 4 / 3);
  }
}
