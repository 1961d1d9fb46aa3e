package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.BROKER;
import static io.orderbus.transport.netty.TestRuntime.CLIENT;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Identity;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The hosts file gives the name 127.0.0.2, 127.0.0.3 and 127.0.0.1, in this order. */
class WrongPeerTest {
  private static final long INCARNATION = 2;

  @ParameterizedTest
  @CsvSource({"broker-b1,2", "broker-a1,1"})
  void leavesAnAddressOfAnotherNodeOrIncarnation(String firstNodeId, long firstIncarnation)
      throws Exception {
    try (TestRuntime runtime = new TestRuntime(SocketDriver.NIO, /* hasSocketThread= */ false)) {
      int port = TestRuntime.findFreeAddress().port();
      var wrongPeer = new Identity(BROKER.clusterId(), Role.BROKER, firstNodeId);
      Link link =
          runtime.runtime.invokeAndWait(
              () -> {
                createNetwork(runtime, wrongPeer, firstIncarnation)
                    .listen(new Address("127.0.0.2", port), new RecordingHandler());
                createNetwork(runtime, BROKER, INCARNATION)
                    .listen(new Address("127.0.0.1", port), new RecordingHandler());
                return new Link(
                    runtime.eventLoop,
                    createNetwork(runtime, CLIENT, INCARNATION),
                    new Address("brokers.test", port),
                    new ExpectedPeer(Role.BROKER, BROKER.nodeId()));
              });

      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
      while (!runtime.runtime.invokeAndWait(link::isConnected)) {
        assertThat(deadlineNanos - System.nanoTime())
            .as(runtime.runtime.invokeAndWait(link::getDisconnectReason))
            .isPositive();
        Thread.sleep(10);
      }
    }
  }

  private static Network createNetwork(TestRuntime runtime, Identity identity, long incarnation) {
    var network =
        new IncarnationCheckingNetwork(
            runtime.createNetwork(identity, LONG_TIMEOUT),
            runtime.eventLoop,
            identity.role(),
            adopted -> {});
    network.setIncarnation(incarnation);
    return network;
  }
}
