package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The object store fails, and the targets still have the offloaded records. */
final class ObjectStoreOutageReadTest {
  private static final String STREAM = "orders";
  private static final int RECORD_COUNT = 50;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withCacheBytes(1), _ -> {});
  private final OrderbusClient client = cluster.startClient("b").getClient();

  /** For each offset, a time between the previous record and that one. */
  private final List<Instant> times = new ArrayList<>();

  ObjectStoreOutageReadTest() {
    waitForResult(client.getAdmin().createStreamAsync(STREAM));
    Producer producer = waitForResult(client.openProducerAsync(STREAM, "gateway"));
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      times.add(Instant.EPOCH.plusNanos(cluster.getTimeNanos()));
      waitForResult(producer.appendRecordAsync(new byte[1]));
    }
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.getMetadata().findStream(STREAM).orElseThrow().offloadedOffset())
        .isEqualTo(RECORD_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL", "HANG"})
  void seeksByTime(Fault fault) {
    cluster.getObjectStore().setFault(fault, 1);
    cluster.runFor(ofSeconds(10));

    for (int offset : new int[] {0, 17, RECORD_COUNT - 1}) {
      var reader = client.openReaderAsync(STREAM, ReaderOptions.fromTime(times.get(offset)));
      assertThat(waitForResult(reader).getNextOffset()).isEqualTo(offset);
    }
  }

  @Test
  void readsFromTargetsThatWereUnreachableAtTheFirstAttempt() {
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    ServerHost broker = cluster.getServer("broker-b1");
    waitForResult(client.getAdmin().moveStreamAsync(STREAM, "broker-a1"));
    cluster.runFor(ofSeconds(5));
    cluster
        .getNetworkFaults()
        .cutBothWays(
            host -> host.getRole() == Role.CLIENT,
            host -> host.getRole() == Role.BROKER && !host.equals(broker));
    var cut =
        cluster
            .getNetworkFaults()
            .cutBothWays(broker::equals, host -> host.getRole() == Role.STORAGE);
    cluster.runFor(ofSeconds(5));
    StreamReader reader = waitForResult(client.openReaderAsync(STREAM, 0));
    cluster.runFor(ofSeconds(5));
    assertThat(reader.pollRecords((_, _, _) -> {}, 1)).isZero();

    cut.cancel();

    cluster.waitUntil(
        "the first record", ofSeconds(15), () -> reader.pollRecords((_, _, _) -> {}, 1) > 0);
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    return cluster.waitForResult("a request", ArchiveCluster.TIMEOUT, future);
  }
}
