package io.orderbus.cli;

import static org.assertj.core.api.Assertions.fail;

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
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A broker on a real socket whose answers a test supplies. */
final class ScriptedBroker {
  private ScriptedBroker() {}

  /** Runs {@code orderbus ARGUMENTS} against {@code handler}, and returns the exit code. */
  static int runCommand(String arguments, Function<Command, Result> handler) throws IOException {
    Address address = findFreeAddress();
    try (NettyRuntime runtime = NettyRuntime.start("broker", failure -> fail(failure))) {
      ConnectionHandler connectionHandler =
          new ConnectionHandler() {
            @Override
            public void handleOpen(Connection connection) {}

            @Override
            public void handleClose(Connection connection, String reason, boolean timedOut) {}

            @Override
            public void handleMessage(Connection connection, Message message) {
              var request = (Message.Request) message;
              connection.send(
                  new Message.Response(request.requestId(), handler.apply(request.command())));
            }
          };
      Network network =
          new IncarnationCheckingNetwork(
              runtime.createNetwork(
                  new Identity("venue", Role.BROKER, "broker-a"), TimeUnit.MINUTES.toNanos(1)),
              runtime.getEventLoop(),
              Role.BROKER,
              _ -> {});
      runtime.invokeAndWait(() -> network.listen(address, connectionHandler));

      return Main.createCommandLine().execute((arguments + " --bootstrap " + address).split(" "));
    }
  }

  private static Address findFreeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }
}
