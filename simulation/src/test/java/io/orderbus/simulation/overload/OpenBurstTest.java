package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One client opens thousands of producers at once. */
final class OpenBurstTest {
  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 0, 0);
  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientHost host = cluster.startClient("a");
  private final OrderbusClient client = host.getClient();

  /** Code takes no simulated time, so a slow link stands for a starved broker. */
  @Test
  void delaysNoWriteOfTheSameClient() {
    RecordingProducer gateway = host.openProducer(stream, "gateway");
    cluster.waitUntil("the gateway opens", ofSeconds(1), gateway::isOpen);
    gateway.startLoad(ofMillis(20), 1, 10);
    cluster.getNetworkFaults().limitUplink(each -> each.getName().equals(host.getName()), 200_000);

    List<CompletableFuture<Producer>> opens = openProducers(4000);
    waitForAll(opens);
    load.runForSeconds(2);

    var statistics = WriteStatistics.of(List.of(gateway));
    assertThat(statistics.unknownCount() + statistics.rejectedCount()).isZero();
    assertThat(statistics.maxLatencyMillis()).isLessThan(400);
    assertThat(opens).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void completesEveryOpenOnDisksWithAHighLatency() {
    load.setDiskLatency(cluster.getServers(Role.STORAGE), 450, 450);

    List<CompletableFuture<Producer>> opens = openProducers(4000);
    waitForAll(opens);

    assertThat(opens).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void opensAnotherStreamAndSkipsCancelledOpensDuringABurst() {
    cluster.createStream("quotes");
    List<CompletableFuture<Producer>> opens = openProducers(2000);
    CompletableFuture<Producer> last = client.openProducerAsync("orders", "last");
    cluster.waitForResult("the open", ofSeconds(1), client.openProducerAsync("quotes", "gateway"));
    assertThat(opens.get(1000)).isNotDone();

    opens.forEach(open -> open.cancel(false));

    cluster.waitForResult("the last open", ofMillis(200), last);
  }

  @Test
  void failsWaitingOpensWhenTheClientCloses() {
    cluster.getServers(Role.STORAGE).forEach(target -> target.setPaused(true));
    List<CompletableFuture<Producer>> opens = openProducers(1000);
    cluster.runFor(ofMillis(100));

    cluster.waitForResult("the close", ofSeconds(3), client.closeAsync());

    assertThat(opens).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private List<CompletableFuture<Producer>> openProducers(int producerCount) {
    return IntStream.range(0, producerCount)
        .mapToObj(index -> client.openProducerAsync("orders", "producer-" + index))
        .toList();
  }

  private void waitForAll(List<CompletableFuture<Producer>> opens) {
    cluster.waitUntil(
        "the opens end",
        ofSeconds(11),
        () -> opens.reversed().stream().allMatch(CompletableFuture::isDone));
  }
}
