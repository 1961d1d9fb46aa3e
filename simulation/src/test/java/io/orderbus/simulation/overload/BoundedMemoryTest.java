package io.orderbus.simulation.overload;

import static io.orderbus.simulation.overload.OverloadCluster.CONFIG;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Bounds the buffers of brokers and clients. Targets do not use the counting allocator. */
final class BoundedMemoryTest {
  private static final long MAX_CLIENT_BYTES = 4 << 20;

  private final OverloadCluster load = new OverloadCluster(CONFIG.withCacheBytes(1 << 20), 1, 12);

  @Test
  void boundsBuffersAtTenTimesCapacity() {
    load.setDiskThroughput(4_000_000);
    load.setTotalRate(40_000_000);

    // The tail cache, one write timeout of uncommitted entries, and two objects being uploaded.
    verifyBuffersForTenSeconds(16 << 20);

    assertThat(WriteStatistics.of(load.producers).backpressureCount()).isPositive();
    load.cluster.verifyHistories();
  }

  @ParameterizedTest
  @EnumSource(names = {"HANG", "FAIL"})
  void boundsBuffersWhileOffloadBacklogGrows(InMemoryObjectStore.Fault fault) {
    load.cluster.getObjectStore().setFault(fault, 1);
    load.setTotalRate(16_000_000);

    // The tail cache, and 16 objects of just over 4 MiB. The backlog grows to 160 MB.
    verifyBuffersForTenSeconds(72 << 20);

    assertThat(load.cluster.getMetadata(load.cluster.getStreams().getFirst()).offloadedOffset())
        .isZero();
    load.cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    load.cluster.verifyHistories();
    assertThat(load.cluster.getStreams().getFirst().getWrites()).allMatch(Write::isCommitted);
  }

  private void verifyBuffersForTenSeconds(long maxBrokerBytes) {
    for (int count = 0; count < 1000; count++) {
      load.cluster.runFor(Duration.ofMillis(10));
      load.cluster.getServers(Role.BROKER).forEach(broker -> verifyBuffers(broker, maxBrokerBytes));
      load.producers.forEach(producer -> verifyBuffers(producer.getHost(), MAX_CLIENT_BYTES));
    }
  }

  private static void verifyBuffers(Host host, long maxBytes) {
    assertThat(host.getEventLoop().getAllocatedBytes())
        .as("allocatedBytes of %s", host)
        .isLessThan(maxBytes);
  }
}
