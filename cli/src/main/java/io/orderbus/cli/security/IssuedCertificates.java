package io.orderbus.cli.security;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.IdentityUri;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;

/** Finds a client's certificates in the operator's directory, to revoke them. */
public final class IssuedCertificates {
  private IssuedCertificates() {}

  /** Returns at least one serial number, or throws a {@link CommandException} with the cause. */
  public static List<String> listSerialNumbers(
      Path directory, String clientName, boolean includesCurrent) throws IOException {
    DeploymentDirectory deployment = DeploymentDirectory.open(directory);
    List<X509Certificate> certificates =
        new ArrayList<>(deployment.readReplacedCertificates(clientName));
    if (deployment.hasCertificate(clientName) || certificates.isEmpty()) {
      X509Certificate current = deployment.readCertificate(clientName);
      checkClientRole(current, clientName);
      // An interrupted replacement has recorded the current certificate too.
      certificates.remove(current);
      if (includesCurrent) {
        certificates.add(current);
      }
    }
    for (X509Certificate certificate : certificates) {
      checkClientRole(certificate, clientName);
    }
    if (certificates.isEmpty()) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "%s records no replaced certificate of %s. For one that an earlier release has replaced, give --serial"
              .formatted(directory, clientName));
    }
    return certificates.stream().map(Credentials::formatSerialNumber).toList();
  }

  /** Records the revocations, so that only a renewal that names the client replaces them. */
  public static void markRevoked(Path directory, String clientName, List<String> serialNumbers) {
    try {
      DeploymentDirectory deployment = DeploymentDirectory.open(directory);
      for (String serialNumber : serialNumbers) {
        deployment.markRevoked(clientName, serialNumber);
      }
    } catch (IOException e) {
      throw new CommandException(
          ExitCode.IN_PROGRESS,
          "the revocation is stored, but %s cannot record it, so renew and rotate-ca would undo it. Repeat the command: %s"
              .formatted(directory, e));
    }
  }

  private static void checkClientRole(X509Certificate certificate, String name) throws IOException {
    try {
      if (IdentityUri.parse(certificate).role() != Role.CLIENT) {
        throw new CommandException(
            ExitCode.INVALID_INPUT,
            "%s has a node's certificate, which only a new authority revokes: see cluster certificate rotate-ca"
                .formatted(name));
      }
    } catch (CertificateException e) {
      throw new IOException("invalid certificate of %s: %s".formatted(name, e.getMessage()), e);
    }
  }
}
