package io.orderbus.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.lang.reflect.Proxy;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store refuses the entries of stream 1, and each case adds another failure. */
final class SelectiveUploadFailureTest {
  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      new SimulatedEventLoop(
          simulator,
          failure -> {
            throw new AssertionError(failure);
          });
  private BiPredicate<String, String> isRefused = (_, key) -> key.equals(formatKey(1));
  private final MonitoredObjectStore store = new MonitoredObjectStore(connect(), "venue", loop);

  @BeforeEach
  void failUploadsOfOneStream() {
    loop.scheduleRepeating(ofSeconds(1).toNanos() / 3, () -> putObject(formatKey(1)));
    simulator.runFor(ofSeconds(3));

    assertThat(store.getUploadOutageNanos()).isGreaterThan(ofSeconds(2).toNanos());
    assertThat(store.isUnaffectedByOutage(1)).isFalse();
    assertThat(store.isUnaffectedByOutage(2)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "list"})
  void affectsAllStreamsOnceEveryRequestOfAKindFails(String refusedMethod) {
    isRefused = isRefused.or((method, _) -> method.equals(refusedMethod));
    simulator.runFor(ofSeconds(6));

    assertThat(store.isUnaffectedByOutage(2)).isFalse();
  }

  @Test
  void affectsAStreamFromItsFailedUploadUntilItsNextSuccess() {
    isRefused = (_, key) -> ObjectKey.parse(key).isPresent();
    putObject(formatKey(2));
    simulator.runFor(ofSeconds(3));
    assertThat(store.isUnaffectedByOutage(2)).isFalse();

    isRefused = (_, key) -> key.equals(formatKey(1));
    putObject(formatKey(2));
    simulator.runFor(ofSeconds(3));
    assertThat(store.isUnaffectedByOutage(2)).isTrue();
  }

  @Test
  void affectsOnlyTheStreamOfARefusedWatermarkMarker() {
    String markerKey = new WatermarkMarkers("venue", 2).formatKey(LogPosition.FIRST);
    var onlyEntries = isRefused;
    isRefused = onlyEntries.or((_, key) -> key.equals(markerKey));
    putObject(markerKey);
    for (int step = 0; step < 300; step++) {
      simulator.runFor(ofMillis(10));
      assertThat(store.isUnaffectedByOutage(3)).isTrue();
    }
    assertThat(store.isUnaffectedByOutage(2)).isFalse();

    isRefused = onlyEntries;
    putObject(markerKey);
    simulator.runFor(ofSeconds(3));
    assertThat(store.isUnaffectedByOutage(2)).isTrue();
  }

  private void putObject(String key) {
    store.put(key, () -> Unpooled.EMPTY_BUFFER, () -> {}, _ -> {});
  }

  private static String formatKey(int streamId) {
    return new ObjectKey("venue", streamId, new LogPosition(1, 0), new LogPosition(2, 1))
        .toString();
  }

  private ProvingStore connect() {
    var failingStore = new InMemoryObjectStore(loop, simulator.getRandom());
    failingStore.setFault(InMemoryObjectStore.Fault.FAIL, 1);
    ProvingStore failing = failingStore.connect(loop);
    ProvingStore working = new InMemoryObjectStore(loop, simulator.getRandom()).connect(loop);
    return (ProvingStore)
        Proxy.newProxyInstance(
            ProvingStore.class.getClassLoader(),
            new Class<?>[] {ProvingStore.class},
            (_, method, arguments) ->
                method.invoke(
                    isRefused.test(method.getName(), arguments[0].toString()) ? failing : working,
                    arguments));
  }
}
