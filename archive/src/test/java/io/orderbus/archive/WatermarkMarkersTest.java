package io.orderbus.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WatermarkMarkersTest {
  /** Delete markers fill each proven page that starts before index 5000. */
  @Test
  @SuppressWarnings("unchecked")
  void findsAMarkerAfterAPageOfDeleteMarkers() {
    Simulator simulator = new Simulator(1);
    var loop =
        new SimulatedEventLoop(
            simulator,
            failure -> {
              throw new AssertionError(failure);
            });
    var bucket = new InMemoryObjectStore(loop, simulator.getRandom());
    var markers = new WatermarkMarkers("venue", 1);
    var last = new LogPosition(5000, 4000);
    bucket.getObjects().put(markers.formatKey(last), new byte[0]);
    ProvingStore client = bucket.connect(loop);
    var store =
        (ProvingStore)
            Proxy.newProxyInstance(
                ProvingStore.class.getClassLoader(),
                new Class<?>[] {ProvingStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("listProven")
                      && arguments[1].toString().compareTo(markers.formatStartAfter(5000)) < 0) {
                    ((Consumer<Page>) arguments[2])
                        .accept(new Page(List.of(), /* isTruncated= */ false));
                    return null;
                  }
                  return method.invoke(client, arguments);
                });
    List<Object> results = new ArrayList<>();

    markers.findLastPosition(store, LogPosition.FIRST.index(), results::add, results::add);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(results).containsExactly(Optional.of(last));
  }
}
