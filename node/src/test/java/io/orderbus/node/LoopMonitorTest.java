package io.orderbus.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopMonitorTest {
  @ParameterizedTest
  @CsvSource({"1, false", "5, true"})
  void countsDelayOfSocketsAlthoughTimersArePunctual(int delayMillis, boolean expectedSaturated) {
    Simulator simulator = new Simulator(1);
    EventLoop loop = new SimulatedEventLoop(simulator, Throwable::printStackTrace);
    EventLoop delayedLoop =
        (EventLoop)
            Proxy.newProxyInstance(
                EventLoop.class.getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, arguments) ->
                    method.getName().equals("getSocketDelayNanos")
                        ? (Object) Duration.ofMillis(delayMillis).toNanos()
                        : method.invoke(loop, arguments));
    Address address = new Address("127.0.0.1", 7000);
    var config =
        new NodeConfig(
            "venue",
            "broker-a",
            "a",
            address,
            address,
            Map.of("a", address, "b", address, "c", address),
            Duration.ofMillis(200));
    LoopMonitor monitor = new LoopMonitor(config, delayedLoop);

    simulator.runFor(Duration.ofSeconds(2));

    assertThat(monitor.isSaturated()).isEqualTo(expectedSaturated);
  }
}
