package io.orderbus.kafka;

import io.orderbus.cli.Main;
import io.orderbus.cli.client.ClusterOptions;
import io.orderbus.client.OrderbusClient;
import io.orderbus.kafka.request.EndpointSet;
import io.orderbus.kafka.server.Endpoint;
import io.orderbus.kafka.server.EndpointRights;
import io.orderbus.kafka.server.EndpointSecurity;
import io.orderbus.kafka.server.PlaintextSecurity;
import io.orderbus.kafka.server.TlsSecurity;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.protocol.Address;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.Logging;
import io.orderbus.server.security.NodeSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "kafka",
    description = "Serve the streams to Kafka clients, each as a topic with one partition.",
    sortOptions = false,
    footer = {
      "%nExample:",
      "  ./orderbus kafka --local /tmp/bus --listen 127.0.0.1:9092",
      "  kcat -b 127.0.0.1:9092 -C -t orders"
    })
public final class KafkaCommand implements Callable<Void> {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "The address to bind.")
  String listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address at which Kafka clients reach this endpoint. Default: --listen.")
  @Nullable String advertise;

  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "The advertised addresses of all endpoints, in the same order for each. Default: this one.")
  List<String> endpoints = new ArrayList<>();

  @Option(
      names = "--rights",
      paramLabel = "FILE",
      description = "The rights file, for a cluster that stores no rights. Needs --credentials.")
  @Nullable Path rightsFile;

  @Option(names = "--allow-plaintext", description = "Listen beyond loopback without TLS.")
  boolean allowsPlaintext;

  @Mixin ClusterOptions cluster;

  public static void main(String[] arguments) {
    Main.runAndExit(List.of(KafkaCommand.class), arguments);
  }

  @Override
  public Void call() throws IOException {
    Address listenAddress = Address.parse(listen);
    Address advertised = advertise == null ? listenAddress : Address.parse(advertise);
    if (Set.of("0.0.0.0", "::").contains(advertised.host())) {
      throw new IllegalArgumentException(
          "no client can reach %s; set --advertise".formatted(advertised));
    }
    var endpointSet =
        new EndpointSet(
            advertised,
            endpoints.isEmpty()
                ? List.of(advertised)
                : endpoints.stream().map(Address::parse).toList());
    try (OrderbusClient client = cluster.createClient()) {
      EndpointSecurity security = openSecurity(listenAddress, client);
      Logging.enableServerEvents();
      new Endpoint(client, security, endpointSet).serve(listenAddress);
    }
    return null;
  }

  private Supplier<AccessPolicy> openRightsFile(OrderbusClient client) throws IOException {
    if (rightsFile != null) {
      return NodeSecurity.watchRights(rightsFile)::getValue;
    }
    if (client.getRightsAdmin().getRights().changeTime().isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster stores no rights: run orderbus rights apply first, or give --rights");
    }
    AccessPolicy noRights = AccessPolicy.create(Map.of());
    return () -> noRights;
  }

  private EndpointSecurity openSecurity(Address listenAddress, OrderbusClient client) {
    Optional<Path> credentials = cluster.findCredentials();
    if (credentials.isPresent()) {
      try {
        return TlsSecurity.open(
            credentials.get(), new EndpointRights(client.getRightsAdmin(), openRightsFile(client)));
      } catch (IOException e) {
        throw new IllegalArgumentException(CommandException.formatMessage(e), e);
      }
    }
    if (rightsFile != null) {
      throw new IllegalArgumentException("--rights needs --credentials");
    }
    if (!allowsPlaintext && !NodeSecurity.isLoopback(listenAddress)) {
      throw new IllegalArgumentException(
          "--listen %s is not a loopback address, so it requires --credentials or --allow-plaintext"
              .formatted(listenAddress));
    }
    return new PlaintextSecurity();
  }
}
