package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.util.function.Consumer;

/** A connection on which a test sends messages of its own. */
public final class RawConnection implements Link.Listener {
  private final Link link;
  private int disconnectCount;
  private Consumer<Message> messageHandler = _ -> {};

  /** Connects from the address of {@code source}, in a process of its own, and waits. */
  public RawConnection(
      SimulatedCluster cluster, Host source, Identity identity, ServerHost server) {
    var eventLoop =
        new SimulatedEventLoop(
            cluster.getSimulator(),
            error -> cluster.getViolations().report("a raw connection failed", error));
    Network network =
        cluster.getNetwork().createNetwork(source.getName(), eventLoop, identity, ofSeconds(1));
    link = new Link(eventLoop, network, server.getAddress(), this);
    cluster.waitUntil("a connection to " + server, ofSeconds(1), link::isConnected);
  }

  public void send(Message message) {
    link.send(message);
  }

  void callCommand(Command command, Consumer<Result> callback) {
    link.call(command, ofSeconds(5).toNanos(), callback);
  }

  void setMessageHandler(Consumer<Message> messageHandler) {
    this.messageHandler = messageHandler;
  }

  public int getDisconnectCount() {
    return disconnectCount;
  }

  @Override
  public void handleConnect() {}

  @Override
  public void handleMessage(Message message) {
    messageHandler.accept(message);
  }

  @Override
  public void handleDisconnect(String reason) {
    disconnectCount++;
  }
}
