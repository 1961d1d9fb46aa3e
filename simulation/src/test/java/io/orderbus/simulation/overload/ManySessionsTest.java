package io.orderbus.simulation.overload;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.orderbus.client.OrderbusClient;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Simulated time does not show a broker's work, so this measures its allocation. */
final class ManySessionsTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int SESSION_COUNT = 3000;
  private static final int OPEN_COUNT = 50;

  private final SimulatedCluster cluster = new SimulatedCluster(1, OverloadCluster.CONFIG);

  @Test
  void searchesNoOtherSessionWhenAProducerOpens() {
    cluster.createStream("busy");
    cluster.createStream("empty");
    OrderbusClient client = cluster.startClient("a").getClient();
    cluster.waitForResult(
        "the opens",
        ofSeconds(10),
        CompletableFuture.allOf(
            IntStream.range(0, SESSION_COUNT)
                .mapToObj(index -> client.openProducerAsync("busy", "idle-" + index))
                .toArray(CompletableFuture<?>[]::new)));
    cluster.runFor(ofSeconds(1));

    long baselineBytes = measureOpens(client, "empty");
    long bytesPerSession =
        (measureOpens(client, "busy") - baselineBytes) / OPEN_COUNT / SESSION_COUNT;

    assertThat(bytesPerSession).isLessThan(100);
  }

  private long measureOpens(OrderbusClient client, String streamName) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < OPEN_COUNT; index++) {
      cluster.waitForResult(
          "an open", ofSeconds(1), client.openProducerAsync(streamName, "new-" + index));
    }
    return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
