package io.orderbus.cli.security;

import io.orderbus.cli.console.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change only files, and need no running cluster. */
@Command(
    name = "certificate",
    description = "Issue, renew and list certificates, and rotate their authority.",
    subcommands = {IssueCommand.class, RotateAuthorityCommand.class},
    footer = "%nExample:%n  ./orderbus cluster certificate list --directory venue")
public final class CertificateCommand {
  @Command(
      name = "create-ca",
      description =
          "Create an authority, the rights file and the client admin, for a cluster that already"
              + " has a configuration. For a new cluster, use: cluster init.",
      footer =
          "%nExample:%n  ./orderbus cluster certificate create-ca --cluster-id venue --directory venue")
  void createAuthority(
      @Option(
              names = "--cluster-id",
              paramLabel = "ID",
              required = true,
              description = "The cluster_id of the configuration.")
          String clusterId,
      @Mixin DeploymentOptions options,
      @Mixin Output output)
      throws IOException, GeneralSecurityException {
    DeploymentDirectory deployment =
        DeploymentDirectory.create(options.directory, clusterId, options.computeExpiry());
    output.printTable(deployment.describeCertificates(deployment.listCertifiedNames()));
  }

  @Command(
      name = "list",
      description = "List the certificates, with their expiry.",
      footer = "%nExample:%n  ./orderbus cluster certificate list --directory venue")
  void listCertificates(
      @Option(
              names = "--directory",
              paramLabel = "DIR",
              required = true,
              description = DeploymentOptions.DIRECTORY_DESCRIPTION)
          Path directory,
      @Mixin Output output)
      throws IOException, GeneralSecurityException {
    DeploymentDirectory deployment = DeploymentDirectory.open(directory);
    output.printTable(deployment.describeCertificates(deployment.listCertifiedNames()));
  }

  @Command(
      name = "renew",
      description =
          "Replace keys and certificates. Copy each directory over the one in use: running nodes"
              + " and clients reload it.",
      footer = "%nExample:%n  ./orderbus cluster certificate renew broker-a --directory venue")
  void renewCertificates(
      @Parameters(
              paramLabel = "NAME",
              arity = "0..*",
              description = "Default: all that are not revoked.")
          @Nullable List<String> givenNames,
      @Mixin DeploymentOptions options,
      @Mixin Output output)
      throws IOException, GeneralSecurityException {
    Instant expiry = options.computeExpiry();
    DeploymentDirectory deployment = options.openDirectory();
    List<String> names = givenNames == null ? deployment.listUnrevokedNames() : givenNames;
    for (String name : names) {
      deployment.readCertificate(name); // An unknown name must change nothing.
    }
    for (String name : names) {
      deployment.renewCertificate(name, expiry);
    }
    output.printTable(deployment.describeCertificates(names));
  }
}
