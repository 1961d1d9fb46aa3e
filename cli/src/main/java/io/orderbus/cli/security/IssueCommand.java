package io.orderbus.cli.security;

import io.orderbus.cli.console.Output;
import io.orderbus.node.access.ClientRights;
import io.orderbus.node.access.NamePattern;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.RightsFile;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "issue",
    description = {
      "Create the credentials of new clients or nodes, and add the clients' rights to rights.yaml."
          + " Then run: rights apply.",
      "A STREAM or PRODUCER is a name, or a prefix followed by *."
    },
    sortOptions = false,
    footer = {
      "%nExample:",
      "  ./orderbus cluster certificate issue gateway-1 --directory venue \\",
      "    --append orders/gateway-1 --read orders"
    })
final class IssueCommand implements Callable<Void> {
  @Parameters(paramLabel = "NAME", arity = "1..*", description = "A client's name, or a node_id.")
  List<String> names;

  @Mixin DeploymentOptions options;

  @Option(
      names = "--append",
      paramLabel = "STREAM/PRODUCER",
      description = "Lets the client append under that producer name. Repeatable.")
  List<String> append = new ArrayList<>();

  @Option(names = "--read", paramLabel = "STREAM", description = "Lets it read. Repeatable.")
  List<String> read = new ArrayList<>();

  @Option(
      names = "--administer",
      paramLabel = "STREAM",
      description = "Lets it create, change and delete streams; * adds the nodes. Repeatable.")
  List<String> administer = new ArrayList<>();

  @Option(names = "--monitor", description = "Lets it read the cluster's status and metrics.")
  boolean monitor;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "client, broker, storage or controller. Default: ${DEFAULT-VALUE}.")
  String roleName = "client";

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "A name or address of a node's HTTP port, or of a Kafka endpoint. Repeatable.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--replace",
      description =
          "Replace an existing certificate, to change its role or hosts. The old one stays valid until: rights revoke --keep-current.")
  boolean replace;

  @Mixin Output output;

  @Override
  public Void call() throws IOException, GeneralSecurityException {
    Instant expiry = options.computeExpiry();
    Role role = parseRole();
    ClientRights rights = parseRights();
    boolean hasRights = !rights.equals(ClientRights.NONE);
    if (role != Role.CLIENT && hasRights) {
      throw createError("only a client has rights");
    }
    List<String> certifiedHosts = hosts.stream().map(ClusterLayout::toCertifiedHost).toList();
    DeploymentDirectory deployment = options.openDirectory();
    Set<String> listedClients = RightsFile.read(deployment.getRightsFile()).keySet();
    List<String> distinctNames = names.stream().distinct().toList();
    for (String name : distinctNames) {
      if (!replace && deployment.hasCertificate(name)) {
        throw createError(
            ("%s already has a certificate. To change its role or hosts, add --replace. To change"
                    + " its rights, edit %s. To extend it, run: cluster certificate renew")
                .formatted(name, deployment.getRightsFile()));
      }
      if (hasRights && listedClients.contains(name)) {
        throw createError(
            "%s already lists %s; edit its rights there"
                .formatted(deployment.getRightsFile(), name));
      }
      if (hasRights) {
        deployment.checkRightsCanBeAdded(name, rights);
      }
    }
    for (String name : distinctNames) {
      deployment.issueCertificate(name, role, certifiedHosts, expiry);
      if (hasRights) {
        deployment.addRights(name, rights);
      }
    }
    output.printTable(deployment.describeCertificates(distinctNames));
    if (hasRights) {
      output.printText(
          "To put the rights in force, run: orderbus rights apply %s"
              .formatted(deployment.getRightsFile()));
    } else if (role == Role.CLIENT && !listedClients.containsAll(names)) {
      output.printText("A client has no right until " + deployment.getRightsFile() + " lists it.");
    }
    return null;
  }

  private Role parseRole() {
    return Arrays.stream(Role.values())
        .filter(role -> role.name().equalsIgnoreCase(roleName))
        .findAny()
        .orElseThrow(() -> createError("--role must be client, broker, storage or controller"));
  }

  private ClientRights parseRights() {
    return new ClientRights(
        append.stream().map(ClientRights.Append::parse).toList(),
        read.stream().map(NamePattern::new).toList(),
        administer.stream().map(NamePattern::new).toList(),
        monitor);
  }

  private static CommandException createError(String message) {
    return new CommandException(ExitCode.INVALID_INPUT, message);
  }
}
