package io.orderbus.simulation.cluster;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.storage.StorageConfig;
import io.orderbus.storage.wal.WalGeometry;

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
    BrokerTuning tuning,
    int walFileCount) {
  public static final ClusterConfig DEFAULT =
      new ClusterConfig(
          1, 1, 1 << 20, 256 << 10, StorageConfig.NO_SPILL_LIMIT, BrokerTuning.DEFAULT);

  /** Uses the smallest WAL. */
  public ClusterConfig(
      int brokersPerZone,
      int targetsPerZone,
      long cacheBytes,
      int walFileBytes,
      long spillLimitBytes,
      BrokerTuning tuning) {
    this(
        brokersPerZone,
        targetsPerZone,
        cacheBytes,
        walFileBytes,
        spillLimitBytes,
        tuning,
        WalGeometry.MIN_FILE_COUNT);
  }

  public ClusterConfig withWalFileCount(int fileCount) {
    return new ClusterConfig(
        brokersPerZone,
        targetsPerZone,
        cacheBytes,
        walFileBytes,
        spillLimitBytes,
        tuning,
        fileCount);
  }

  public ClusterConfig withNodesPerZone(int brokerCount, int targetCount) {
    return new ClusterConfig(
        brokerCount, targetCount, cacheBytes, walFileBytes, spillLimitBytes, tuning, walFileCount);
  }

  public ClusterConfig withCacheBytes(long byteCount) {
    return new ClusterConfig(
        brokersPerZone,
        targetsPerZone,
        byteCount,
        walFileBytes,
        spillLimitBytes,
        tuning,
        walFileCount);
  }

  public ClusterConfig withStorage(int fileBytes, long limitBytes) {
    return new ClusterConfig(
        brokersPerZone, targetsPerZone, cacheBytes, fileBytes, limitBytes, tuning, walFileCount);
  }

  public ClusterConfig withTuning(BrokerTuning newTuning) {
    return new ClusterConfig(
        brokersPerZone,
        targetsPerZone,
        cacheBytes,
        walFileBytes,
        spillLimitBytes,
        newTuning,
        walFileCount);
  }
}
