package io.orderbus.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.orderbus.cli.console.ExitCode;
import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code stream set-retention} against the controllers' state machine, behind one socket. */
class RetentionRaceTest {
  private final ClusterState state = new ClusterState();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsALongerLimitThatAnotherOperatorSetsAfterARead(int readCount) throws IOException {
    state.applyChange(new Change.Initialize(7));
    state.applyChange(new Change.AddStream(new Command.CreateStream("orders", 1)));
    setRetention(Duration.ofDays(1));
    Address address = findFreeAddress();
    AtomicInteger remainingReadCount = new AtomicInteger(readCount);
    int exitCode;
    try (NettyRuntime runtime = NettyRuntime.start("broker", failure -> fail(failure))) {
      ConnectionHandler handler =
          new ConnectionHandler() {
            @Override
            public void handleOpen(Connection connection) {}

            @Override
            public void handleClose(Connection connection, String reason, boolean timedOut) {}

            @Override
            public void handleMessage(Connection connection, Message message) {
              var request = (Message.Request) message;
              connection.send(
                  new Message.Response(request.requestId(), executeCommand(request.command())));
              if (remainingReadCount.decrementAndGet() == 0) {
                setRetention(Duration.ofDays(365));
              }
            }
          };
      Network network =
          new IncarnationCheckingNetwork(
              runtime.createNetwork(
                  new Identity("venue", Role.BROKER, "broker-a"), TimeUnit.MINUTES.toNanos(1)),
              runtime.getEventLoop(),
              Role.BROKER,
              _ -> {});
      runtime.invokeAndWait(() -> network.listen(address, handler));

      exitCode =
          Main.createCommandLine()
              .execute(
                  "stream", "set-retention", "orders", "30d", "--bootstrap", address.toString());
    }

    assertThat(state.getMetadata().findStream(1).orElseThrow().getRetention().maxAgeMillis())
        .isEqualTo(Duration.ofDays(365).toMillis());
    assertThat(exitCode).isEqualTo(ExitCode.REJECTED.getValue());
  }

  private Result executeCommand(Command command) {
    if (command instanceof Command.OperatorCommand change) {
      state.applyChange(new Change.ApplyCommand(change));
      return state.findResult(change).orElseThrow();
    }
    return new Result.ClusterDescribed("controller-a", state.getMetadata().createUpdate(0));
  }

  private void setRetention(Duration maxAge) {
    executeCommand(
        new Command.SetRetention(state.getMetadata().getVersion(), 1, maxAge.toMillis()));
  }

  private static Address findFreeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }
}
