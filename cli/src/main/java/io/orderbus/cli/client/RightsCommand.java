package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.cli.security.IssuedCertificates;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.RightsAdmin;
import io.orderbus.client.RightsAdmin.Certificate;
import io.orderbus.client.RightsAdmin.Confirmation;
import io.orderbus.client.RightsAdmin.Grants;
import io.orderbus.client.RightsAdmin.PeerCluster;
import io.orderbus.client.RightsAdmin.Rights;
import io.orderbus.node.access.ClientRights;
import io.orderbus.protocol.metadata.RightsTable.ClientGrants;
import io.orderbus.server.config.RightsFile;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rights",
    description = "Change the clients' rights or revoke a certificate, on all nodes at once.",
    footer = "%nExample:%n  ./orderbus rights apply venue/rights.yaml --bootstrap 10.0.1.5:7100")
public final class RightsCommand {
  private static final String EXIT_CODE_DESCRIPTION =
      "Waits until no node of the cluster or its standby serves with the old rights. Exit code 7 if that is not confirmed.";

  /** The clusters that a change goes to. */
  static final class Targets {
    @Mixin ClusterOptions cluster;

    @Option(
        names = "--standby",
        paramLabel = "HOST:PORT,...",
        description =
            "Brokers of the standby. Default: the addresses that the cluster has recorded.")
    @Nullable String standbyBootstrap;

    @Option(
        names = "--forget-cluster",
        paramLabel = "ID",
        description = "First remove this standby or old primary, which is stopped for good.")
    @Nullable String forgottenClusterId;
  }

  record Changed(
      List<String> confirmedNodeIds, List<String> unconfirmedNodeIds, List<String> downNodeIds) {}

  /** {@code changeTime} is null while the nodes' files are in force. */
  record Shown(@Nullable String changeTime, List<Grants> clients, List<Certificate> revoked) {}

  @Command(
      name = "apply",
      description = {
        "Replace the rights of all clients with those of FILE. From the first time on, the nodes ignore their own rights files.",
        EXIT_CODE_DESCRIPTION
      },
      footer = "%nExample:%n  ./orderbus rights apply venue/rights.yaml --bootstrap 10.0.1.5:7100")
  void applyRights(
      @Parameters(paramLabel = "FILE", description = "A rights file; see docs/security.md.")
          Path file,
      @Mixin Targets targets,
      @Mixin Output output)
      throws IOException {
    List<Grants> clients =
        RightsFile.read(file).entrySet().stream()
            .map(entry -> toGrants(entry.getKey(), entry.getValue()))
            .toList();
    changeRights(
        targets,
        output,
        "applied the rights of %d clients".formatted(clients.size()),
        /* notice= */ "",
        admin -> admin.replaceRights(clients));
  }

  @Command(
      name = "revoke",
      description = {
        "Revoke certificates of a client for good, and close their connections. Its name keeps its rights, for a new certificate.",
        EXIT_CODE_DESCRIPTION
      },
      footer =
          "%nExample:%n  ./orderbus rights revoke gateway-1 --directory venue --bootstrap 10.0.1.5:7100")
  void revokeCertificates(
      @Parameters(paramLabel = "CLIENT", description = "The name in the certificates.")
          String clientName,
      @Option(
              names = "--directory",
              paramLabel = "DIR",
              description = "Revoke all that were issued to CLIENT in this directory.")
          @Nullable Path directory,
      @Option(names = "--keep-current", description = "With --directory: except the newest one.")
          boolean keepsCurrent,
      @Option(
              names = "--serial",
              paramLabel = "HEX",
              description = "Revoke the one with this serial number. Repeatable.")
          @Nullable List<String> givenSerialNumbers,
      @Mixin Targets targets,
      @Mixin Output output)
      throws IOException {
    if (directory == null && (givenSerialNumbers == null || keepsCurrent)) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          keepsCurrent ? "--keep-current needs --directory" : "give --directory or --serial");
    }
    List<String> serialNumbers = new ArrayList<>();
    if (givenSerialNumbers != null) {
      givenSerialNumbers.forEach(text -> serialNumbers.add(parseSerialNumber(text)));
    }
    if (directory != null) {
      serialNumbers.addAll(
          IssuedCertificates.listSerialNumbers(directory, clientName, !keepsCurrent));
    }
    String notice =
        directory == null
            ? "\nif one of them is current in a directory, delete credentials/%s there: renew and rotate-ca would replace it"
                .formatted(clientName)
            : "";
    List<Certificate> certificates =
        serialNumbers.stream().map(number -> new Certificate(clientName, number)).toList();
    changeRights(
        targets,
        output,
        "revoked the certificates of %s with the serial numbers %s"
            .formatted(clientName, String.join(", ", serialNumbers)),
        notice,
        admin -> {
          Confirmation confirmation = admin.revokeCertificates(certificates);
          if (directory != null && !keepsCurrent) {
            IssuedCertificates.markRevoked(directory, clientName, serialNumbers);
          }
          return confirmation;
        });
  }

  @Command(
      name = "show",
      description = "Print the stored rights as a rights file, with the revocations as comments.",
      footer = "%nExample:%n  ./orderbus rights show --bootstrap 10.0.1.5:7100")
  void showRights(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
    Rights rights;
    try (OrderbusClient client = cluster.createClient()) {
      rights = client.getRightsAdmin().getRights();
    }
    StringBuilder text = new StringBuilder();
    text.append(
        rights
            .changeTime()
            .map(time -> "# applied at " + time + "\n")
            .orElse("# No rights are stored, so each node's rights file is in force.\n"));
    for (Certificate each : rights.revoked()) {
      text.append("# revoked: " + each.clientName() + " " + each.serialNumber() + "\n");
    }
    for (Grants each : rights.clients()) {
      var grants =
          new ClientGrants(
              each.clientName(), each.append(), each.read(), each.administer(), each.monitor());
      text.append(RightsFile.formatClient(each.clientName(), ClientRights.parse(grants)));
    }
    output.printResult(
        new Shown(
            rights.changeTime().map(Instant::toString).orElse(null),
            rights.clients(),
            rights.revoked()),
        text.toString().stripTrailing());
  }

  private static void changeRights(
      Targets targets,
      Output output,
      String summary,
      String notice,
      Function<RightsAdmin, Confirmation> change)
      throws IOException {
    var changed = new Changed(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    List<String> failures = new ArrayList<>();
    try (OrderbusClient client = targets.cluster.createClient();
        OrderbusClient standby =
            targets.standbyBootstrap == null
                ? null
                : targets.cluster.createClient(targets.standbyBootstrap)) {
      if (targets.forgottenClusterId != null) {
        client.getRightsAdmin().forgetPeerCluster(targets.forgottenClusterId);
      }
      Confirmation confirmation = change.apply(client.getRightsAdmin());
      addNodes(changed, confirmation);
      List<PeerCluster> peers = confirmation.peerClusters();
      if (standby != null) {
        // With several peers, the given addresses can be those of any.
        Optional<String> id =
            peers.size() == 1 ? Optional.of(peers.getFirst().id()) : Optional.empty();
        changePeer(standby, id, change, changed).ifPresent(failures::add);
        peers = id.isPresent() ? List.of() : peers;
      }
      for (PeerCluster peer : peers) {
        try (OrderbusClient other =
            targets.cluster.createClient(String.join(",", peer.brokerAddresses()))) {
          changePeer(other, Optional.of(peer.id()), change, changed).ifPresent(failures::add);
        }
      }
    }
    output.printResult(changed, formatNodes(summary, changed) + notice);
    if (!changed.unconfirmedNodeIds.isEmpty()) {
      failures.add(
          "these nodes have not confirmed the change: %s. Repeat the command once they are reachable, or stop and remove them"
              .formatted(String.join(", ", changed.unconfirmedNodeIds)));
    }
    if (!failures.isEmpty()) {
      throw new CommandException(ExitCode.IN_PROGRESS, String.join("\n", failures));
    }
  }

  /**
   * Returns the failure, if any. {@code id} is that of the cluster of {@code client}, if that is
   * known.
   */
  private static Optional<String> changePeer(
      OrderbusClient client,
      Optional<String> id,
      Function<RightsAdmin, Confirmation> change,
      Changed changed) {
    String cause;
    try {
      Confirmation confirmation = change.apply(client.getRightsAdmin());
      // No cluster lists itself.
      if (confirmation.peerClusters().stream()
          .noneMatch(peer -> id.equals(Optional.of(peer.id())))) {
        addNodes(changed, confirmation);
        return Optional.empty();
      }
      cause = "its addresses lead to another cluster";
    } catch (OrderbusException e) {
      cause = String.valueOf(e.getMessage());
    }
    return Optional.of(
        "the standby or the other primary has not confirmed the change, so repeat it there before a promotion: "
            + cause
            + id.map("\nif that cluster is stopped for good, add --forget-cluster %s"::formatted)
                .orElse(""));
  }

  private static void addNodes(Changed changed, Confirmation confirmation) {
    changed.confirmedNodeIds.addAll(confirmation.confirmedNodeIds());
    changed.unconfirmedNodeIds.addAll(confirmation.unconfirmedNodeIds());
    changed.downNodeIds.addAll(confirmation.downNodeIds());
  }

  private static String formatNodes(String summary, Changed changed) {
    String text = "%s: %d nodes enforce it".formatted(summary, changed.confirmedNodeIds.size());
    return changed.downNodeIds.isEmpty()
        ? text
        : text
            + "\nthese nodes are down or cut off, and serve no stream until they have it: "
            + String.join(", ", changed.downNodeIds);
  }

  /** Accepts the forms that OpenSSL and browsers print. */
  private static String parseSerialNumber(String text) {
    String digits = text.replaceFirst("^0x", "").replace(":", "");
    if (!digits.matches("[0-9a-fA-F]+")) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "--serial must be hexadecimal: \"%s\"".formatted(text));
    }
    return new BigInteger(digits, 16).toString(16);
  }

  private static Grants toGrants(String clientName, ClientRights rights) {
    return new Grants(
        clientName,
        rights.append().stream().map(String::valueOf).toList(),
        rights.read().stream().map(String::valueOf).toList(),
        rights.administer().stream().map(String::valueOf).toList(),
        rights.monitor());
  }
}
