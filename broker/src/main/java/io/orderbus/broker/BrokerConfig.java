package io.orderbus.broker;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import java.util.List;

/**
 * The settings of a broker.
 *
 * @param cacheBytes the memory for the committed tails of all streams
 * @param primary for a standby cluster, the addresses of some brokers of its primary; otherwise
 *     empty
 */
public record BrokerConfig(
    NodeConfig node, long cacheBytes, BrokerTuning tuning, List<Address> primary) {
  public static final long DEFAULT_CACHE_BYTES = 256L << 20;

  public BrokerConfig(NodeConfig node, long cacheBytes) {
    this(node, cacheBytes, BrokerTuning.DEFAULT);
  }

  public BrokerConfig(NodeConfig node, long cacheBytes, BrokerTuning tuning) {
    this(node, cacheBytes, tuning, /* primary= */ List.of());
  }

  public BrokerConfig {
    if (cacheBytes <= 0) {
      throw new IllegalArgumentException("cache_size=%d is not positive".formatted(cacheBytes));
    }
  }

  /**
   * Returns the memory of a loaded broker's buffers: the cache, in sizes that the allocator rounds
   * up, plus the uncommitted entries and the uploads in progress.
   */
  public long getExpectedBufferBytes() {
    return cacheBytes + cacheBytes / 4 + 2 * tuning.uncommittedBytes();
  }
}
