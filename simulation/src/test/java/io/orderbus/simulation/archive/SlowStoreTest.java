package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectStore;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each request to the object store takes about 2 s, and a fifth of them time out. */
final class SlowStoreTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private boolean isSlow;

  @Test
  void advancesTheWatermarkDespiteTimeouts() {
    cluster.getServers(Role.BROKER).forEach(this::delayRequests);
    venue.restartBrokers();
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, 1);
    isSlow = true;
    cluster.getObjectStore().setFault(Fault.HANG, 0.2);

    Set<Long> watermarks = new HashSet<>();
    for (int second = 0; second < 300; second++) {
      venue.appendRecords(producer, 1);
      cluster.runFor(ofSeconds(1));
      watermarks.add(venue.getMetadata().offloadedOffset());
    }

    // Release 0.2.0 has 31.
    assertThat(watermarks.size()).as("distinct watermarks").isGreaterThan(20);
  }

  private void delayRequests(ServerHost broker) {
    broker.setObjectStoreRouter(
        store ->
            (ObjectStore)
                Proxy.newProxyInstance(
                    ObjectStore.class.getClassLoader(),
                    new Class<?>[] {ObjectStore.class},
                    (_, method, arguments) -> {
                      if (!isSlow || arguments == null) {
                        return method.invoke(store, arguments);
                      }
                      Runnable request =
                          () -> {
                            try {
                              method.invoke(store, arguments);
                            } catch (ReflectiveOperationException e) {
                              throw new IllegalStateException(e);
                            }
                          };
                      broker.getEventLoop().schedule(ofSeconds(2).toNanos(), request);
                      return null;
                    }));
  }
}
