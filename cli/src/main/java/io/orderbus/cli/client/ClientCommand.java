package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.client.ClientAdmin;
import io.orderbus.client.ClientDescription;
import io.orderbus.client.OrderbusClient;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "client",
    description = "Inspect and disconnect the cluster's clients.",
    footer = "%nExample:%n  ./orderbus client list --local /tmp/bus")
public final class ClientCommand {
  record Summary(
      String client,
      String address,
      int wireVersion,
      long appendBytesPerSecond,
      long readBytesPerSecond,
      List<String> atQuota,
      long throttles,
      int producers,
      int readers,
      long lagRecords,
      long lagMs,
      List<String> producerNames,
      List<String> brokers) {
    static Summary of(ClientDescription client) {
      List<String> exhaustedQuotas = new ArrayList<>();
      if (client.atAppendQuota()) {
        exhaustedQuotas.add("append");
      }
      if (client.atReplayQuota()) {
        exhaustedQuotas.add("replay");
      }
      return new Summary(
          client.name(),
          client.address(),
          client.wireVersion(),
          client.appendBytesPerSecond(),
          client.readBytesPerSecond(),
          exhaustedQuotas,
          client.throttleCount(),
          client.producerCount(),
          client.readerCount(),
          client.lagRecordCount(),
          client.lag().toMillis(),
          client.producerNames(),
          client.brokerIds());
    }
  }

  record Disconnected(String client, int connections) {}

  @Command(
      name = "list",
      description = "List the connected clients, with the highest append rate first.",
      footer = "%nExample:%n  ./orderbus client list --local /tmp/bus")
  void listClients(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      ClientAdmin.Listing listing = client.getClientAdmin().listClients();
      output.printTable(listing.clients().stream().map(Summary::of).toList());
      checkAllAnswered(listing.unreachableBrokerIds());
    }
  }

  @Command(
      name = "disconnect",
      description =
          "Close a client's connections. A client that runs and has its rights reconnects.",
      footer = "%nExample:%n  ./orderbus client disconnect gateway-7 --local /tmp/bus")
  void disconnectClient(
      @Parameters(
              paramLabel = "CLIENT",
              description = "The name in its certificate, or '' without TLS.")
          String clientName,
      @Option(
              names = "--address",
              paramLabel = "IP",
              defaultValue = "",
              description = "Only the connections from this address, as client list prints it.")
          String address,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      ClientAdmin.Disconnection result =
          client.getClientAdmin().disconnectClient(clientName, address);
      if (result.connectionCount() == 0 && result.unreachableBrokerIds().isEmpty()) {
        throw new CommandException(
            ExitCode.NOT_FOUND,
            "client %s is not connected%s"
                .formatted(clientName, address.isEmpty() ? "" : " from " + address));
      }
      output.printResult(
          new Disconnected(clientName, result.connectionCount()),
          "closed %d connections of client %s".formatted(result.connectionCount(), clientName));
      checkAllAnswered(result.unreachableBrokerIds());
    }
  }

  private static void checkAllAnswered(List<String> unreachableBrokerIds) {
    if (!unreachableBrokerIds.isEmpty()) {
      throw new CommandException(
          ExitCode.DEGRADED,
          "the result omits these brokers, which did not answer: "
              + String.join(", ", unreachableBrokerIds));
    }
  }
}
