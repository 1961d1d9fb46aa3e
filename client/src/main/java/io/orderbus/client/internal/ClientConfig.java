package io.orderbus.client.internal;

import io.netty.util.internal.PlatformDependent;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import java.time.Duration;
import java.util.List;

/**
 * The validated settings of {@link io.orderbus.client.ClientBuilder}.
 *
 * @param zone empty if unknown
 */
public record ClientConfig(
    List<Address> bootstrap,
    String zone,
    Duration writeTimeout,
    Duration requestTimeout,
    long producerQueueBytes, long clientQueueBytes) {
  public static final Duration DEFAULT_WRITE_TIMEOUT = Duration.ofMillis(1500);
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);
  public static final long DEFAULT_PRODUCER_QUEUE_BYTES = 64 << 20;

  /** Chunks that are half empty can double the memory of a queue, and the application needs some. */
  public static final long DEFAULT_CLIENT_QUEUE_BYTES = Math.max(2L * Limits.MAX_BATCH_BYTES, Math.min(PlatformDependent.maxDirectMemory() / 4, 512 << 20));

  private static final Duration MIN_TIMEOUT = Duration.ofMillis(50);
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);
  private static final long MIN_QUEUE_BYTES = 2L * Limits.MAX_BATCH_BYTES;

  public ClientConfig {
    bootstrap = List.copyOf(bootstrap);
    if (bootstrap.isEmpty()) {
      throw new IllegalArgumentException("bootstrap needs at least one HOST:PORT");
    }
    if (!zone.isEmpty()) {
      Limits.checkName("zone", zone);
    }
    checkTimeout("writeTimeout", writeTimeout);
    checkTimeout("requestTimeout", requestTimeout);
    checkQueueBytes("producerQueueBytes", producerQueueBytes);
    checkQueueBytes("clientQueueBytes", clientQueueBytes);
  }

  /** Returns the default settings. */
  public static ClientConfig create(List<Address> bootstrap, String zone) {
    return new ClientConfig(
        bootstrap,
        zone,
        DEFAULT_WRITE_TIMEOUT,
        DEFAULT_REQUEST_TIMEOUT,
        DEFAULT_PRODUCER_QUEUE_BYTES, DEFAULT_CLIENT_QUEUE_BYTES);
  }

  private static void checkQueueBytes(String name, long byteCount) {
    if (byteCount < MIN_QUEUE_BYTES) {
      throw new IllegalArgumentException("%s=%d is below the minimum of %d".formatted(name, byteCount, MIN_QUEUE_BYTES));
    }
  }

  private static void checkTimeout(String name, Duration timeout) {
    if (timeout.compareTo(MIN_TIMEOUT) < 0 || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "%s=%s must be from 50 ms to 1 day".formatted(name, timeout));
    }
  }
}
