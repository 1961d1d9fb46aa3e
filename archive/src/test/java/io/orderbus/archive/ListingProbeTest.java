package io.orderbus.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class ListingProbeTest {
  private static final String SLOW_PREFIX = "venue/0000000001/";

  @Test
  void reportsTheStartAndEndOfAnOutageBesideASlowListing() {
    Simulator simulator = new Simulator(1);
    var loop =
        new SimulatedEventLoop(
            simulator,
            failure -> {
              throw new AssertionError(failure);
            });
    var bucket = new InMemoryObjectStore(loop, simulator.getRandom());
    ProvingStore client = bucket.connect(loop);
    var slowStore =
        (ProvingStore)
            Proxy.newProxyInstance(
                ProvingStore.class.getClassLoader(),
                new Class<?>[] {ProvingStore.class},
                (_, method, arguments) ->
                    arguments[0].equals(SLOW_PREFIX) ? null : method.invoke(client, arguments));
    var store = new MonitoredObjectStore(slowStore, "venue", loop);
    store.list(SLOW_PREFIX, SLOW_PREFIX, ObjectStore.ALL_KEYS, _ -> {}, _ -> {});

    bucket.setFault(Fault.FAIL, 1);
    simulator.runFor(ofSeconds(6));
    assertThat(store.getFailure()).isNotEmpty();

    bucket.setFault(Fault.NONE, 0);
    simulator.runFor(ofSeconds(2));
    assertThat(store.getUploadOutageNanos()).isZero();
  }
}
