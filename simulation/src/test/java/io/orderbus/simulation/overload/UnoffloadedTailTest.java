package io.orderbus.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.simulation.cluster.TrafficCounter;
import org.junit.jupiter.api.Test;

/** Each broker caches all of the venue's streams, with the sizes of {@link PeakCluster}. */
final class UnoffloadedTailTest {
  private static final int STREAM_COUNT = 48;
  private static final long HOT_BYTES_PER_SECOND = 80_000_000 / PeakCluster.BYTE_SCALE;

  private final OverloadCluster load =
      new OverloadCluster(PeakCluster.CONFIG.withNodesPerZone(1, 1), STREAM_COUNT, 1);

  /** A slow stream takes seconds to fill an object, and a busy one meanwhile fills the cache. */
  @Test
  void offloadReadsNothingFromTargetsInNormalOperation() {
    for (int index = 0; index < STREAM_COUNT; index++) {
      OverloadCluster.setRate(load.producers.get(index), HOT_BYTES_PER_SECOND / (1 + 2 * index));
    }
    load.runForSeconds(8);
    TrafficCounter traffic = new TrafficCounter(load.cluster);

    load.runForSeconds(6);

    assertThat(traffic.getTraffic(flow -> flow.messageType() == EntriesRead.class).byteCount())
        .isZero();
  }
}
