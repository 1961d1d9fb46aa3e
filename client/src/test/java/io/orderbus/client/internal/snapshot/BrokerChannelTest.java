package io.orderbus.client.internal.snapshot;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.SimulatedNetwork;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BrokerChannelTest {
  private static final Duration CALL_TIMEOUT = ofSeconds(30);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator);
  private final SimulatedEventLoop eventLoop =
      new SimulatedEventLoop(simulator, error -> fail(error));
  private final List<Address> addresses = new ArrayList<>();

  @Test
  void reachesAThirdBrokerAfterTwoThatDoNotAnswer() {
    startBroker(Duration.ofDays(1));
    startBroker(Duration.ofDays(1));
    startBroker(ofSeconds(1));

    verifyCallsSucceed(1);
  }

  @Test
  void waitsBehindItsOwnCallsWhileTheyMakeProgress() {
    startBroker(ofSeconds(2));

    verifyCallsSucceed(32);
  }

  private void verifyCallsSucceed(int callCount) {
    var channel =
        new BrokerChannel(
            eventLoop,
            network.createNetwork("client", eventLoop, DefaultClient.IDENTITY, ofSeconds(1)),
            null,
            addresses,
            closed -> {});
    CompletableFuture<Void> calls =
        CompletableFuture.allOf(
            IntStream.range(0, callCount)
                .mapToObj(
                    index ->
                        channel.call(
                            new Command.ReadSnapshotPart(1, 1, index),
                            Result.Done.class,
                            CALL_TIMEOUT.toNanos()))
                .toArray(CompletableFuture[]::new));
    simulator.runUntil(calls::isDone, ofSeconds(100));
    assertThat(calls).isCompleted();
  }

  /** Starts a broker that answers its requests in order, one per {@code responseInterval}. */
  private void startBroker(Duration responseInterval) {
    var address = new Address("broker-" + addresses.size(), 7400);
    addresses.add(address);
    var handler =
        new ConnectionHandler() {
          private long responseNanos;

          @Override
          public void handleOpen(Connection connection) {}

          @Override
          public void handleClose(Connection connection, String reason, boolean timedOut) {}

          @Override
          public void handleMessage(Connection connection, Message message) {
            var response =
                new Message.Response(((Message.Request) message).requestId(), new Result.Done());
            responseNanos =
                Math.max(responseNanos, simulator.getTimeNanos()) + responseInterval.toNanos();
            eventLoop.schedule(
                responseNanos - simulator.getTimeNanos(), () -> connection.send(response));
          }
        };
    var identity = new Identity("test", Role.BROKER, address.host());
    network
        .createNetwork(address.host(), eventLoop, identity, ofSeconds(1))
        .listen(address, handler);
  }
}
