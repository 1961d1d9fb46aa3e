package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All producers of one page write again, and that page has left the brokers' tail caches. */
final class EvictedWritesTest {
  private static final int ROW_COUNT = 500;
  private static final int PAGE_ROW_COUNT = ROW_COUNT / 5;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          ClusterConfig.DEFAULT
              .withCacheBytes(1)
              .withTuning(BrokerTuning.DEFAULT.withProducerLimits(ROW_COUNT, Duration.ZERO)));
  private int pageReadCount;

  @Test
  void sharesOneReadOfAPageBetweenItsProducers() {
    OrderbusClient client = cluster.startClient("a").getClient();
    cluster.waitForResult("the stream", TIMEOUT, client.getAdmin().createStreamAsync(STREAM));
    List<Producer> evicted = openProducers(client, 0, PAGE_ROW_COUNT);
    ClientHost otherHost = cluster.startClient("b");
    openProducers(otherHost.getClient(), PAGE_ROW_COUNT, ROW_COUNT + 1);
    otherHost.kill();
    cluster.runFor(ofSeconds(1));
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Response response
                  && response.result() instanceof Result.EntriesRead read
                  && Entry.read(read.entries().duplicate()).getType()
                      == EntryType.PRODUCER_PAGING) {
                pageReadCount++;
              }
            });

    List<CompletableFuture<AppendResult>> writes =
        evicted.stream().map(producer -> producer.appendRecordAsync(new byte[1])).toList();

    assertThat(writes)
        .map(write -> cluster.waitForResult("a write", TIMEOUT, write))
        .hasOnlyElementsOfType(AppendResult.Committed.class);
    // The simulation has no cost of decoding, so this bounds the work instead of its time.
    assertThat(pageReadCount).isLessThanOrEqualTo(cluster.getServers(Role.BROKER).size());
  }

  private List<Producer> openProducers(OrderbusClient client, int startIndex, int endIndex) {
    List<CompletableFuture<Producer>> opens =
        IntStream.range(startIndex, endIndex)
            .mapToObj(index -> client.openProducerAsync(STREAM, "session-" + index))
            .toList();
    return opens.stream().map(open -> cluster.waitForResult("an open", TIMEOUT, open)).toList();
  }
}
