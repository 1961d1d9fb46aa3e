package io.orderbus.simulation.cluster;

import io.orderbus.storage.StorageConfig;

/**
 * The topology and sizes of a {@link SimulatedCluster}, which always has three zones.
 *
 * @param walFileBytes see {@link StorageConfig#createScaled}; an entry must fit in half a file
 */
public record ClusterConfig(
    int brokersPerZone,
    int targetsPerZone,
    long cacheBytes,
    int walFileBytes,
    long spillLimitBytes) {
  public static final ClusterConfig DEFAULT =
      new ClusterConfig(1, 1, 1 << 20, 256 << 10, StorageConfig.NO_SPILL_LIMIT);

  public ClusterConfig withNodesPerZone(int brokerCount, int targetCount) {
    return new ClusterConfig(brokerCount, targetCount, cacheBytes, walFileBytes, spillLimitBytes);
  }

  public ClusterConfig withCacheBytes(long byteCount) {
    return new ClusterConfig(
        brokersPerZone, targetsPerZone, byteCount, walFileBytes, spillLimitBytes);
  }

  public ClusterConfig withStorage(int fileBytes, long limitBytes) {
    return new ClusterConfig(brokersPerZone, targetsPerZone, cacheBytes, fileBytes, limitBytes);
  }
}
