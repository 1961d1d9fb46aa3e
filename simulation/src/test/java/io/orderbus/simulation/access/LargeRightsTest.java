package io.orderbus.simulation.access;

import static io.orderbus.simulation.access.RightsCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.orderbus.client.RightsAdmin.Grants;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LargeRightsTest {
  private static final int CLIENT_COUNT = 60_000;

  /** Unlike CPU time, the allocation of an iteration does not depend on the machine's load. */
  @Test
  void boundsTheWorkOfABrokersIterationForEachClient() {
    RightsCluster rights = RightsCluster.start(_ -> {});
    rights.applyRights(createGrants("first"));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<ServerHost> brokers = rights.cluster().getServers(Role.BROKER);
    // 1,000 bytes count as 1 ns, so that the simulated time hardly changes.
    brokers.forEach(
        broker ->
            broker
                .getEventLoop()
                .setCpuClock(() -> threads.getCurrentThreadAllocatedBytes() / 1000));

    rights.applyRights(createGrants("other"));

    long maxBytes =
        brokers.stream()
            .mapToLong(broker -> 1000 * broker.getEventLoop().takeLongestIterationNanos())
            .max()
            .orElseThrow();
    assertThat(maxBytes / CLIENT_COUNT).isBetween(100L, 1500L);
  }

  private static Grants[] createGrants(String streamName) {
    var clients = new Grants[CLIENT_COUNT];
    Arrays.setAll(
        clients,
        index ->
            new Grants(
                Integer.toString(index, 36), List.of(), List.of(streamName), List.of(), false));
    clients[0] = new Grants("admin", List.of(), List.of(), ADMIN.administer(), false);
    return clients;
  }
}
