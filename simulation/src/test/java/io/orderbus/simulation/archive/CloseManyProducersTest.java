package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client closes more producers than it sends requests at once. */
final class CloseManyProducersTest {
  private static final int PRODUCER_COUNT = 3000;

  private final ArchiveCluster venue = new ArchiveCluster();

  CloseManyProducersTest() {
    IntStream.range(0, PRODUCER_COUNT)
        .mapToObj(index -> venue.client.openProducerAsync(STREAM, "session-" + index))
        .toList()
        .forEach(venue::waitForResult);
  }

  @Test
  void endsEveryEpochOverASlowRoute() {
    String host = venue.clientHost.getName();
    Set<String> closedNames = new HashSet<>();
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Message.Request(_, Command.CloseProducer close)) {
                closedNames.add(close.producerName());
              }
            });
    venue
        .cluster
        .getNetwork()
        .setDelayFunction((source, _) -> source.equals(host) ? 200_000_000 : 100_000);

    venue.waitForResult(venue.client.closeAsync());

    assertThat(closedNames.size()).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  void keepsItsTimeoutInAnOutage() {
    venue.cluster.getServers().forEach(server -> server.setPaused(true));

    venue.cluster.waitForResult("the close", Duration.ofSeconds(1), venue.client.closeAsync());
  }
}
