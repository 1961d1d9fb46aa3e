package io.orderbus.protocol.statistics;

import io.orderbus.protocol.codec.TypeId;

/** The measurements of a whole node. Their size does not depend on the number of streams. */
public sealed interface NodeStatistics {
  /**
   * A broker's measurements.
   *
   * @param ackLatency for each record, from its arrival at this broker to its acknowledgement
   * @param throttleCount how often a producer was suspended because its batch was dropped
   */
  @TypeId(1)
  record BrokerStatistics(
      LatencyHistogram ackLatency,
      long throttleCount,
      long objectStoreFailureCount,
      long uncommittedBytes,
      int clientConnectionCount,
      int ownedStreamCount,
      int reachableTargetCount)
      implements NodeStatistics {}

  /**
   * A storage target's measurements.
   *
   * @param writeLatency of each synced write to the WAL
   * @param walUsedBytes the part of {@code walBytes} that needs a trim or spill before its reuse
   * @param spillFreeBytes how much more fits in the spill limit and the file system
   */
  @TypeId(2)
  record TargetStatistics(
      LatencyHistogram writeLatency,
      long writtenBytes,
      long writeFailureCount,
      long walBytes,
      long walUsedBytes,
      long spillUsedBytes,
      long spillFreeBytes,
      boolean hasSpace)
      implements NodeStatistics {}
}
