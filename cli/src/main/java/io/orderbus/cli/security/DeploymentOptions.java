package io.orderbus.cli.security;

import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Option;

/** The options of the commands that write certificates. */
final class DeploymentOptions {
  static final String DIRECTORY_DESCRIPTION =
      "The directory of the cluster's authority and credentials.";

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      required = true,
      description = DIRECTORY_DESCRIPTION)
  Path directory;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "How long new certificates are valid. Default: ${DEFAULT-VALUE}.")
  int validityDays = 365;

  DeploymentDirectory openDirectory() throws IOException {
    return DeploymentDirectory.open(directory);
  }

  Instant computeExpiry() {
    long maxDays = CertificateAuthority.VALIDITY.toDays();
    if (validityDays < 1 || validityDays > maxDays) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "--days %d is outside 1 to %d".formatted(validityDays, maxDays));
    }
    return Instant.now().plus(Duration.ofDays(validityDays));
  }
}
