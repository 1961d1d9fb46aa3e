package io.orderbus.archive;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.concurrent.TimeUnit;

/**
 * How often state that never expires is stored again, so that it outlives each lifecycle rule that
 * is longer than the retention.
 */
public final class RefreshInterval {
  public static final long MIN_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Far below one day, which is the lowest age at which a lifecycle rule deletes an object. */
  public static final long MAX_NANOS = TimeUnit.HOURS.toNanos(1);

  private RefreshInterval() {}

  public static long computeNanos(StreamMetadata stream) {
    return computeNanos(stream.getRetention().maxAgeMillis());
  }

  public static long computeNanos(ClusterMetadata metadata) {
    return metadata.getBucketIndex().getMaxAgesMillis().stream()
        .mapToLong(RefreshInterval::computeNanos)
        .min()
        .orElse(MAX_NANOS);
  }

  private static long computeNanos(long maxAgeMillis) {
    return maxAgeMillis == Retention.FOREVER
        ? MAX_NANOS
        : Math.clamp(TimeUnit.MILLISECONDS.toNanos(maxAgeMillis) / 2, MIN_NANOS, MAX_NANOS);
  }
}
