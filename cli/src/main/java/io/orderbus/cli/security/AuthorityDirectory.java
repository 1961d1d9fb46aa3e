package io.orderbus.cli.security;

import io.orderbus.cli.security.CertificateAuthority.CertifiedKey;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.Limits;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import io.orderbus.transport.tls.PemFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Properties;

/**
 * The certificate authorities of one cluster: one, or two during a rotation. {@code N.pem} holds
 * the key and certificate of generation N, and {@code state} names the generation that signs. Each
 * change is one atomic file operation.
 */
final class AuthorityDirectory {
  /** The phases of a rotation, in order. */
  enum Phase {
    /** One authority exists. */
    STABLE,
    /** A newer authority is trusted, and signs nothing yet. */
    ADDED,
    /** The newer authority signs, and the older one is still trusted. */
    SWITCHED
  }

  private static final String STATE_FILE = "state";
  private static final String VERSION = "1";

  private final Path directory;
  private final String clusterId;
  private int signingGeneration;

  private AuthorityDirectory(Path directory, String clusterId, int signingGeneration) {
    this.directory = directory;
    this.clusterId = Limits.checkName("cluster_id", clusterId);
    this.signingGeneration = signingGeneration;
  }

  static AuthorityDirectory create(Path directory, String clusterId)
      throws IOException, GeneralSecurityException {
    AuthorityDirectory authorities = new AuthorityDirectory(directory, clusterId, 0);
    authorities.addAuthority();
    authorities.switchAuthority();
    return authorities;
  }

  static AuthorityDirectory open(Path directory) throws IOException {
    Path file = directory.resolve(STATE_FILE);
    if (!Files.exists(file)) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          file + " does not exist; give the --directory that `cluster init` created");
    }
    Properties state = new Properties();
    state.load(new StringReader(Files.readString(file).replace("\uFEFF", "")));
    String generation = state.getProperty("signing_generation", "");
    if (!VERSION.equals(state.getProperty("version")) || !generation.matches("[0-9]{1,9}")) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "%s must have version=%s, cluster_id and signing_generation".formatted(file, VERSION));
    }
    return new AuthorityDirectory(
        directory, state.getProperty("cluster_id", ""), Integer.parseInt(generation));
  }

  String getClusterId() {
    return clusterId;
  }

  Phase getPhase() {
    if (Files.exists(getFile(signingGeneration + 1))) {
      return Phase.ADDED;
    }
    return Files.exists(getFile(signingGeneration - 1)) ? Phase.SWITCHED : Phase.STABLE;
  }

  boolean hasStartedRotation() {
    return signingGeneration > 1 || getPhase() != Phase.STABLE;
  }

  CertificateAuthority readSigningAuthority() throws IOException {
    Path file = getFile(signingGeneration);
    X509Certificate certificate = PemFiles.readCertificates(file).getFirst();
    return new CertificateAuthority(
        new CertifiedKey(PemFiles.readPrivateKey(file, certificate), certificate));
  }

  /** Returns the content of every {@code ca.crt}. */
  String formatTrustedCertificates() throws IOException, GeneralSecurityException {
    StringBuilder text = new StringBuilder();
    for (int generation = signingGeneration - 1;
        generation <= signingGeneration + 1;
        generation++) {
      if (Files.exists(getFile(generation))) {
        text.append(
            PrivateFiles.formatPem(PemFiles.readCertificates(getFile(generation)).getFirst()));
      }
    }
    return text.toString();
  }

  void addAuthority() throws IOException, GeneralSecurityException {
    CertifiedKey root = CertificateAuthority.create().getRoot();
    PrivateFiles.writeFile(
        getFile(signingGeneration + 1),
        PrivateFiles.formatPem(root.key()) + PrivateFiles.formatPem(root.certificate()));
  }

  void switchAuthority() throws IOException {
    signingGeneration++;
    PrivateFiles.writeFile(
        directory.resolve(STATE_FILE),
        "version=%s\ncluster_id=%s\nsigning_generation=%s\n"
            .formatted(VERSION, clusterId, signingGeneration));
  }

  void removeOldAuthority() throws IOException {
    Files.deleteIfExists(getFile(signingGeneration - 1));
    // After a power loss, the key would otherwise return, and be trusted again.
    new LocalDisk().syncDirectory(directory);
  }

  private Path getFile(int generation) {
    return directory.resolve(generation + ".pem");
  }
}
