package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RejectReason;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two targets pause under a load of 100 writes a second. */
final class OutageReasonTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final List<CompletableFuture<AppendResult>> results = new ArrayList<>();

  /** The oldest queued write is nearly due at the end of some of these outages. */
  @Test
  void rejectsNoWriteAsOverloadedAfterAnOutage() {
    ClientHost gateway = cluster.startClient("b");
    cluster.getNetworkFaults().addDelay(gateway::equals, _ -> true, ofMillis(60)::toNanos);
    OrderbusClient client = gateway.getClient();
    var created = client.getAdmin().createStreamAsync("orders");
    cluster.waitUntil("the stream exists", ofSeconds(10), created::isDone);
    var opened = client.openProducerAsync("orders", "gateway");
    cluster.waitUntil("the producer opens", ofSeconds(10), opened::isDone);
    List<ServerHost> targets = cluster.getServers(Role.STORAGE).subList(0, 2);

    for (int outageMillis = 2000; outageMillis < 3600; outageMillis += 100) {
      appendRecords(opened.resultNow(), /* durationMillis= */ 1000);
      targets.forEach(target -> target.setPaused(true));
      appendRecords(opened.resultNow(), outageMillis);
      targets.forEach(target -> target.setPaused(false));
    }
    cluster.runFor(ofSeconds(5));

    assertThat(
            results.stream()
                .map(CompletableFuture::resultNow)
                .filter(AppendResult.Rejected.class::isInstance)
                .map(result -> ((AppendResult.Rejected) result).reason())
                .distinct())
        .contains(RejectReason.UNAVAILABLE)
        .doesNotContain(RejectReason.OVERLOADED);
  }

  private void appendRecords(Producer producer, int durationMillis) {
    for (int count = 0; count < durationMillis / 10; count++) {
      results.add(producer.appendRecordAsync(new byte[100]));
      cluster.runFor(ofMillis(10));
    }
  }
}
