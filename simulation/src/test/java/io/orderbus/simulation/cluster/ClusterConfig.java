package io.orderbus.simulation.cluster;

import io.orderbus.broker.role.BrokerTuning;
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
    long spillLimitBytes,
    BrokerTuning tuning) {
  public static final ClusterConfig DEFAULT =
      new ClusterConfig(
          1, 1, 1 << 20, 256 << 10, StorageConfig.NO_SPILL_LIMIT, BrokerTuning.DEFAULT);

  public ClusterConfig withNodesPerZone(int brokerCount, int targetCount) {
    return new ClusterConfig(
        brokerCount, targetCount, cacheBytes, walFileBytes, spillLimitBytes, tuning);
  }

  public ClusterConfig withCacheBytes(long byteCount) {
    return new ClusterConfig(
        brokersPerZone, targetsPerZone, byteCount, walFileBytes, spillLimitBytes, tuning);
  }

  public ClusterConfig withStorage(int fileBytes, long limitBytes) {
    return new ClusterConfig(
        brokersPerZone, targetsPerZone, cacheBytes, fileBytes, limitBytes, tuning);
  }

  public ClusterConfig withTuning(BrokerTuning newTuning) {
    return new ClusterConfig(
        brokersPerZone, targetsPerZone, cacheBytes, walFileBytes, spillLimitBytes, newTuning);
  }
}
