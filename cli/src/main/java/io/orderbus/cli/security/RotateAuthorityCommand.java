package io.orderbus.cli.security;

import io.orderbus.cli.console.Output;
import io.orderbus.cli.security.AuthorityDirectory.Phase;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "rotate-ca",
    description = {
      "Replace the certificate authority without a restart, in three steps. After each, copy every"
          + " credentials directory to its node or client. A step can be repeated.",
      "  add     Create a second authority, and trust both.",
      "  switch  Renew every certificate that is not revoked with the new authority.",
      "  remove  Stop trusting the old authority, and delete its key."
    },
    footer = "%nExample:%n  ./orderbus cluster certificate rotate-ca add --directory venue")
final class RotateAuthorityCommand implements Callable<Void> {
  /** {@code nextStep} is empty after the last one. */
  record Result(String completedStep, String nextStep, List<String> changedNames) {}

  @Parameters(paramLabel = "STEP", description = "add, switch or remove.")
  String step;

  @Mixin DeploymentOptions options;
  @Mixin Output output;

  @Override
  public Void call() throws IOException, GeneralSecurityException {
    DeploymentDirectory deployment = options.openDirectory();
    List<String> names = deployment.listUnrevokedNames();
    List<String> revokedNames = deployment.listRevokedNames();
    boolean repeatsRemoval =
        step.equals("remove") && deployment.getAuthorities().getPhase() == Phase.STABLE;
    String nextStep =
        switch (step) {
          case "add" -> addAuthority(deployment);
          case "switch" -> switchAuthority(deployment, names);
          case "remove" -> removeAuthority(deployment, names);
          default ->
              throw new CommandException(
                  ExitCode.INVALID_INPUT, "STEP must be add, switch or remove: " + step);
        };
    for (String name : names) {
      deployment.writeTrustedCertificates(name);
    }
    output.printResult(
        new Result(step, nextStep, names),
        "%sCopy each of the %d directories in %s to its node or client.%s%s"
            .formatted(
                repeatsRemoval ? "No rotation is in progress, so no authority was removed. " : "",
                names.size(),
                options.directory.resolve(DeploymentDirectory.CREDENTIALS_DIRECTORY),
                revokedNames.isEmpty()
                    ? ""
                    : " These stay revoked: %s.".formatted(String.join(", ", revokedNames)),
                nextStep.isEmpty() ? "" : " Only then run: rotate-ca " + nextStep));
    return null;
  }

  private static String addAuthority(DeploymentDirectory deployment)
      throws IOException, GeneralSecurityException {
    AuthorityDirectory authorities = deployment.getAuthorities();
    if (authorities.getPhase() == Phase.SWITCHED) {
      throw createOrderError("remove");
    }
    if (authorities.getPhase() == Phase.STABLE) {
      authorities.addAuthority();
    }
    return "switch";
  }

  private String switchAuthority(DeploymentDirectory deployment, List<String> names)
      throws IOException, GeneralSecurityException {
    Instant expiry = options.computeExpiry();
    AuthorityDirectory authorities = deployment.getAuthorities();
    if (authorities.getPhase() == Phase.STABLE) {
      throw createOrderError("add");
    }
    if (authorities.getPhase() == Phase.ADDED) {
      authorities.switchAuthority();
    }
    for (String name : names) {
      deployment.renewCertificate(name, expiry);
    }
    return "remove";
  }

  private static String removeAuthority(DeploymentDirectory deployment, List<String> names)
      throws IOException {
    AuthorityDirectory authorities = deployment.getAuthorities();
    if (!authorities.hasStartedRotation()) {
      throw createOrderError("add");
    }
    CertificateAuthority signing = authorities.readSigningAuthority();
    for (String name : names) {
      if (authorities.getPhase() == Phase.ADDED
          || !signing.hasIssued(deployment.readCertificate(name))) {
        throw createOrderError("switch");
      }
    }
    authorities.removeOldAuthority();
    return "";
  }

  private static CommandException createOrderError(String expectedStep) {
    return new CommandException(ExitCode.REJECTED, "first run: rotate-ca " + expectedStep);
  }
}
