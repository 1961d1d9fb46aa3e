package io.orderbus.simulation.cluster;

import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Link;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends a prepared command to a broker, like a request that arrives after its client's timeout. */
public final class CommandSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Link link;

  public CommandSender(ClientHost client, ServerHost broker) {
    link =
        new Link(
            client.getEventLoop(),
            client.createNetwork(DefaultClient.IDENTITY, TIMEOUT),
            broker.getAddress());
  }

  /** Sends {@code command} once. The result is {@code UNAVAILABLE} while the link is down. */
  public CompletableFuture<Result> sendCommand(Command command) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    link.call(command, TIMEOUT.toNanos(), result::complete);
    return result;
  }
}
