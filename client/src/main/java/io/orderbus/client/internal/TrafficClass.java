package io.orderbus.client.internal;

/**
 * What a connection to a broker carries. A connection is one queue, with socket buffers of several
 * MiB, so traffic that must not wait for other traffic has its own.
 */
enum TrafficClass {
  /** Appends, acknowledgements and requests. */
  WRITES,
  TAIL_READS,
  /** The deliveries to readers that are behind, which can saturate any link. */
  CATCH_UP_READS
}
