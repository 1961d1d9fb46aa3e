package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.simulated.CpuCost;
import org.junit.jupiter.api.Test;

/** Offload on an owner whose loop has little time left. One byte stands for five. */
final class SaturatedOwnerTest {
  private static final int BYTE_SCALE = 5;

  /** The appends take about 90% of the owner's loop. */
  private static final long BYTES_PER_SECOND = 55_000_000;

  private final OverloadCluster load =
      new OverloadCluster(OverloadCluster.CONFIG.withCacheBytes(16 << 20), 1, 6);
  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.getStreams().getFirst();
  private final ServerHost owner = cluster.getOwner(stream);

  @Test
  void drainTakesNothingFromAppendsAndEndsWhenTheLoadFalls() {
    owner.setCpuCost(CpuCost.MEASURED.scaleBytes(BYTE_SCALE));
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    load.setTotalRate(BYTES_PER_SECOND);
    long startNanos = load.runForSeconds(3);

    cluster.getObjectStore().setFault(Fault.NONE, 0);
    long endNanos = load.runForSeconds(4);
    long endOffset = stream.getKnownEndOffset();
    load.setTotalRate(BYTES_PER_SECOND / 4);
    cluster.waitUntil(
        "the backlog ends",
        ofSeconds(8),
        () -> cluster.getMetadata(stream).offloadedOffset() >= endOffset);

    var statistics = WriteStatistics.of(load.producers, startNanos, endNanos);
    assertThat(statistics.backpressureCount() + statistics.rejectedCount()).isZero();
    assertThat(statistics.maxLatencyMillis()).isLessThan(100);
  }

  @Test
  void offloadStaysWithinTheTailCacheDespiteLongIterations() {
    load.setTotalRate(BYTES_PER_SECOND);
    load.runForSeconds(3);
    TrafficCounter traffic = new TrafficCounter(cluster);

    owner
        .getEventLoop()
        .scheduleRepeating(1, () -> owner.getEventLoop().chargeCpuNanos(ofMillis(15).toNanos()));
    load.runForSeconds(3);

    assertThat(load.getOwnerEpochs()).containsExactly(1);
    assertThat(
            traffic
                .getTraffic(
                    flow -> flow.destination() == owner && flow.messageType() == EntriesRead.class)
                .byteCount())
        .isZero();
  }
}
