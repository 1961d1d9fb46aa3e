package io.orderbus.simulation.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Counts all requests to the object store in a steady state. */
final class OffloadRequestTest {
  private static final int OBJECT_BYTES = 1 << 10;

  /** Each record of {@code OBJECT_BYTES} fills an object. */
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          ClusterConfig.DEFAULT.withTuning(
              new BrokerTuning(
                  4 << 10, OBJECT_BYTES, ofSeconds(5), 1 << 20, 4096, 64 << 10, ofSeconds(10))));

  private final List<String> storedKeys = new ArrayList<>();

  @Test
  void sendsFewRequestsBesideTheUploadsOfBusyStreams() {
    startLoad(/* streamCount= */ 24, /* recordInterval= */ ofMillis(50), OBJECT_BYTES);

    assertThat(measureRequestsPerObject(ofSeconds(10))).isLessThan(1.2);
  }

  @Test
  void confirmsSeveralObjectsOfEachOfManyQuietStreamsAtOnce() {
    startLoad(/* streamCount= */ 600, /* recordInterval= */ ofSeconds(2), /* recordBytes= */ 20);

    assertThat(measureRequestsPerObject(ofSeconds(30))).isLessThan(4);
  }

  /** A sixth of the marker copies get {@code SlowDown}. Without that, an object costs over 6. */
  @Test
  void confirmsLessOftenAfterSlowDown() {
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(store -> throttleCopies(broker, store));
      broker.kill();
      broker.start();
    }
    cluster.runFor(ofSeconds(5));
    startLoad(/* streamCount= */ 96, /* recordInterval= */ ofSeconds(1), /* recordBytes= */ 20);

    assertThat(measureRequestsPerObject(ofSeconds(40))).isLessThan(5);
  }

  @SuppressWarnings("unchecked")
  private ObjectStore throttleCopies(ServerHost broker, ObjectStore store) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("copy") && cluster.getRandom().nextInt(6) == 0) {
                var onFailure = (Consumer<RuntimeException>) arguments[3];
                var failure =
                    new ObjectStore.SlowDownException(new IllegalStateException("SlowDown"));
                broker.getEventLoop().execute(() -> onFailure.accept(failure));
                return null;
              }
              return method.invoke(store, arguments);
            });
  }

  private void startLoad(int streamCount, Duration recordInterval, int recordBytes) {
    ClientHost client = cluster.startClient("a");
    for (int index = 0; index < streamCount; index++) {
      client
          .openProducer(cluster.createStream("orders-" + index), "gateway")
          .startLoad(recordInterval, 1, recordBytes);
    }
    cluster.runFor(ofSeconds(25));
  }

  private double measureRequestsPerObject(Duration duration) {
    InMemoryObjectStore bucket = cluster.getObjectStore();
    bucket.setPutObserver(storedKeys::add);
    int startCount = bucket.getRequestCount();
    var startStreams = cluster.getStreams().stream().map(cluster::getMetadata).toList();

    cluster.runFor(duration);

    assertThat(startStreams)
        .allMatch(
            start ->
                cluster.getMetadata().findStream(start.streamId()).orElseThrow().offloadedOffset()
                    > start.offloadedOffset());
    long objectCount = storedKeys.stream().flatMap(key -> ObjectKey.parse(key).stream()).count();
    return (double) (bucket.getRequestCount() - startCount) / objectCount;
  }
}
