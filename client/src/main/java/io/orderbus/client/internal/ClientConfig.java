package io.orderbus.client.internal;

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
    long producerQueueBytes) {
  public static final Duration DEFAULT_WRITE_TIMEOUT = Duration.ofMillis(1500);
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);
  public static final long DEFAULT_PRODUCER_QUEUE_BYTES = 64 << 20;

  private static final Duration MIN_TIMEOUT = Duration.ofMillis(50);
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);
  private static final long MIN_PRODUCER_QUEUE_BYTES = 2L * Limits.MAX_BATCH_BYTES;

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
    if (producerQueueBytes < MIN_PRODUCER_QUEUE_BYTES) {
      throw new IllegalArgumentException(
          "producerQueueBytes=%d is below the minimum of %d"
              .formatted(producerQueueBytes, MIN_PRODUCER_QUEUE_BYTES));
    }
  }

  /** Returns the default settings. */
  public static ClientConfig create(List<Address> bootstrap, String zone) {
    return new ClientConfig(
        bootstrap,
        zone,
        DEFAULT_WRITE_TIMEOUT,
        DEFAULT_REQUEST_TIMEOUT,
        DEFAULT_PRODUCER_QUEUE_BYTES);
  }

  private static void checkTimeout(String name, Duration timeout) {
    if (timeout.compareTo(MIN_TIMEOUT) < 0 || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "%s=%s must be from 50 ms to 1 day".formatted(name, timeout));
    }
  }
}
