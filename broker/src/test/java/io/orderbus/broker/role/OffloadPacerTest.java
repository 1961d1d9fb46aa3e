package io.orderbus.broker.role;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.TickClock;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffloadPacerTest {
  private static final long TICK_NANOS = 25_000_000;

  @ParameterizedTest
  @CsvSource({"3, 1000", "4, 200"})
  void defersQuietStreamsOnlyIfTheFeatureLevelHasBundles(int featureLevel, long expectedCount) {
    var clock = new TickClock(TICK_NANOS);
    var eventLoop =
        new SimulatedEventLoop(
            new Simulator(1),
            error -> {
              throw new AssertionError(error);
            });
    var scheduler = new TickScheduler<Runnable>(eventLoop, clock, TICK_NANOS, Runnable::run);
    var metadata = new ClusterMetadata();
    metadata.apply(new MetadataUpdate(0, 1, List.of(), List.of(), featureLevel));
    var pacer = new OffloadPacer(clock, BrokerTuning.DEFAULT, metadata);

    long permitCount =
        IntStream.range(0, 1000)
            .mapToObj(_ -> pacer.createRequest(scheduler.createTimer(() -> {})))
            .filter(request -> request.tryAcquirePermit(/* byteCount= */ 100))
            .count();

    assertThat(permitCount).isEqualTo(expectedCount);
  }
}
