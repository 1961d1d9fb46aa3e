package io.orderbus.client.internal.write;

import java.time.Duration;

/**
 * The client's timers, as fractions of the write timeout.
 *
 * @param lateNanos the age of a producer's oldest write from which its backlog is limited
 * @param backlogNanos the longest that a write may wait and still be transmitted
 * @param secondBrokerNanos how long a broker may be unavailable before another is tried as well
 * @param stallNanos how long a ready broker may acknowledge nothing before it is replaced
 */
public record WriteTimeouts(long writeNanos, long lateNanos, long backlogNanos, long secondBrokerNanos, long stallNanos) {
  /** A longer write timeout does not make a failover slower. */
  private static final long MAX_FAILOVER_BASIS_NANOS = Duration.ofMillis(1500).toNanos();

  public static WriteTimeouts of(Duration writeTimeout) {
    long writeNanos = writeTimeout.toNanos();
    long failoverNanos = Math.min(writeNanos, MAX_FAILOVER_BASIS_NANOS);
    return new WriteTimeouts(writeNanos, writeNanos / 15, writeNanos / 4 * 3, failoverNanos / 15, failoverNanos / 15 * 4);
  }
}
