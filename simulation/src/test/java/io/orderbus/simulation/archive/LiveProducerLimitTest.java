package io.orderbus.simulation.archive;

import static io.orderbus.protocol.Limits.PRODUCER_IDLE_TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Live producers fill a table of ten rows. */
class LiveProducerLimitTest {
  private static final int ROW_COUNT = 10;

  private final ArchiveCluster venue =
      new ArchiveCluster(
          ClusterConfig.DEFAULT.withTuning(
              BrokerTuning.DEFAULT.withProducerLimits(ROW_COUNT, PRODUCER_IDLE_TIMEOUT)));
  private final ClientHost host = venue.cluster.startClient("b");
  private final List<Producer> producers =
      IntStream.range(0, ROW_COUNT)
          .mapToObj(index -> host.getClient().openProducerAsync(STREAM, "job-" + index))
          .map(venue::waitForResult)
          .toList();

  @Test
  void refusesAnOpenAndCommitsEveryWriteOfTheOthers() {
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      results.add(producers.get(index % ROW_COUNT).appendRecordAsync(new byte[1]));
      venue.cluster.runFor(Duration.ofNanos(100_000));
      if (index % 100 == 0) {
        verifyOpenIsRefused();
      }
    }

    assertThat(results)
        .map(venue::waitForResult)
        .allMatch(AppendResult.Committed.class::isInstance);
  }

  @Test
  void keepsIdleProducersOfARunningClient() {
    venue.cluster.runFor(PRODUCER_IDLE_TIMEOUT.multipliedBy(2));

    verifyOpenIsRefused();
  }

  @Test
  void keepsProducersThatANewOwnerHasNotHeardFrom() {
    venue.cluster.runFor(PRODUCER_IDLE_TIMEOUT.plusSeconds(5));
    venue.moveStream(
        venue.cluster.getServers(Role.BROKER).stream()
            .filter(broker -> !broker.getName().equals(venue.getMetadata().ownerId()))
            .findFirst()
            .orElseThrow());

    verifyOpenIsRefused();
  }

  @Test
  void opensAResidentNameAndTheRowOfAClosedProducer() {
    venue.waitForResult(venue.openProducer("job-0").closeAsync());

    venue.appendRecords(venue.openProducer("further"), 1);
  }

  @Test
  void evictsCrashedProducersAfterTheIdleTimeout() {
    host.powerOff();
    venue.cluster.runFor(PRODUCER_IDLE_TIMEOUT.minusSeconds(2));
    verifyOpenIsRefused();

    venue.cluster.runFor(Duration.ofSeconds(3));

    venue.appendRecords(venue.openProducer("further"), 1);
  }

  private void verifyOpenIsRefused() {
    assertThatThrownBy(() -> venue.openProducer("further"))
        .hasFieldOrPropertyWithValue("code", OrderbusException.Code.LIMIT_EXCEEDED)
        .hasMessageContaining("live producers fill the stream's table of 10");
  }
}
