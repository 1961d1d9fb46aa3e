package io.orderbus.rig.system;

import io.orderbus.rig.environment.Commands;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The certificates of a run with TLS: one for each server, and one that all clients share. */
final class RigCredentials {
  private static final String CLIENT_NAME = "load";

  private final Path directory;

  RigCredentials(Deployment deployment) {
    directory = deployment.memoryDirectory().resolve("tls");
  }

  /** Runs the commands that an operator would. */
  void issueCertificates(Deployment deployment) {
    runCertificateCommand(List.of("create-ca", "--cluster-id", OrderbusSystem.CLUSTER_ID));
    runCertificateCommand(
        List.of("issue", CLIENT_NAME, "--append=*/*", "--read=*", "--administer=*"));
    for (ServerPlan.Kind kind : ServerPlan.Kind.values()) {
      List<String> arguments =
          new ArrayList<>(List.of("issue", "--role", OrderbusSystem.getRoleName(kind)));
      deployment.getServers(kind).forEach(server -> arguments.add(server.plan().name()));
      runCertificateCommand(arguments);
    }
  }

  Path getClientDirectory() {
    return directory.resolve("credentials").resolve(CLIENT_NAME);
  }

  Map<String, Object> getServerSettings() {
    return Map.of(
        "credentials_directory", directory.resolve("credentials/{node_id}").toString(),
        "rights_file", directory.resolve("rights.yaml").toString());
  }

  private void runCertificateCommand(List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            OrderbusSystem.buildCommand(OrderbusSystem.getProductHome(), "cluster", "certificate"));
    command.addAll(arguments);
    command.add("--directory=" + directory);
    Commands.runCommand(command.toArray(String[]::new));
  }
}
