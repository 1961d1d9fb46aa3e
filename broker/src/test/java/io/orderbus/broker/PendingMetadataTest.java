package io.orderbus.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingMetadataTest {
  @Test
  void neverPassesOutdatedChange() {
    var simulator = new Simulator(1);
    List<StreamMetadata> passed = new ArrayList<>();
    var pending = new PendingMetadata(new SimulatedEventLoop(simulator, _ -> {}), passed::add);
    pending.addStreams(
        IntStream.rangeClosed(1, 40).mapToObj(id -> createStream(id, id)).toList(), _ -> true);
    assertThat(passed).hasSize(32);

    pending.addStreams(
        List.of(createStream(39, 41), createStream(40, 42)), stream -> stream.streamId() == 39);
    simulator.runFor(Duration.ofMillis(1));

    assertThat(passed).hasSize(39).endsWith(createStream(39, 41));
  }

  /** Appends make each iteration take 20 ms, in which a fixed slice would need over 2 s. */
  @Test
  void passesLargerSlicesWhileIterationsAreLong() {
    var simulator = new Simulator(1);
    var eventLoop = new SimulatedEventLoop(simulator, _ -> {});
    eventLoop.scheduleRepeating(1, () -> eventLoop.chargeCpuNanos(20_000_000));
    List<StreamMetadata> passed = new ArrayList<>();
    var pending = new PendingMetadata(eventLoop, passed::add);

    pending.addStreams(
        IntStream.rangeClosed(1, 7000).mapToObj(id -> createStream(id, id)).toList(), _ -> true);
    simulator.runFor(Duration.ofMillis(600));

    assertThat(passed).hasSize(7000);
  }

  private static StreamMetadata createStream(int streamId, long version) {
    return new StreamMetadata(streamId, "stream-" + streamId, 0, "", 0, List.of(), 0, 0, version);
  }
}
