package io.orderbus.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.TrafficCounter;
import org.junit.jupiter.api.Test;

/** Each broker caches all of the venue's streams, with the sizes of {@link PeakCluster}. */
final class UnoffloadedTailTest {
  private static final ClusterConfig CONFIG = PeakCluster.CONFIG.withNodesPerZone(1, 1);
  private static final int STREAM_COUNT = 48;
  private static final long HOT_BYTES_PER_SECOND = 80_000_000 / PeakCluster.BYTE_SCALE;

  /** Its objects would need 30 concurrent uploads, if each ended at the first checkpoint. */
  @Test
  void offloadOfOneStreamStaysInTailCacheAtEightTimesItsPeak() {
    OverloadCluster load = new OverloadCluster(CONFIG, 1, 6);
    load.setTotalRate(HOT_BYTES_PER_SECOND);
    load.runForSeconds(1);
    load.setTotalRate(17 * HOT_BYTES_PER_SECOND / 2);

    assertThat(countBytesReadFromTargets(load, 3)).isZero();
    assertThat(WriteStatistics.of(load.producers).rejectedCount()).isZero();
  }

  /** A slow stream takes seconds to fill an object, and a busy one meanwhile fills the cache. */
  @Test
  void offloadReadsNothingFromTargetsInNormalOperation() {
    OverloadCluster load = new OverloadCluster(CONFIG, STREAM_COUNT, 1);
    for (int index = 0; index < STREAM_COUNT; index++) {
      OverloadCluster.setRate(load.producers.get(index), HOT_BYTES_PER_SECOND / (1 + 2 * index));
    }
    load.runForSeconds(8);

    assertThat(countBytesReadFromTargets(load, 6)).isZero();
  }

  private static long countBytesReadFromTargets(OverloadCluster load, int seconds) {
    TrafficCounter traffic = new TrafficCounter(load.cluster);
    load.runForSeconds(seconds);
    return traffic.getTraffic(flow -> flow.messageType() == EntriesRead.class).byteCount();
  }
}
