package io.orderbus.simulation.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
