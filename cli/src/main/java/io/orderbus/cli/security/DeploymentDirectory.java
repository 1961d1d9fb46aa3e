package io.orderbus.cli.security;

import io.orderbus.cli.security.CertificateAuthority.CertifiedKey;
import io.orderbus.node.access.ClientRights;
import io.orderbus.node.access.NamePattern;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.RightsFile;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.IdentityUri;
import io.orderbus.transport.tls.PemFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;

/** The operator's directory: the authorities, the rights, and the credentials of each process. */
final class DeploymentDirectory {
  /** One row of a command's output. */
  record CertificateRow(
      String name, String role, String expires, String issuer, String directory, String serial) {}

  static final String ADMIN_NAME = "admin";
  static final String RIGHTS_FILE = "rights.yaml";
  static final String CREDENTIALS_DIRECTORY = "credentials";
  private static final String AUTHORITY_DIRECTORY = "authority";
  private static final String REPLACED_DIRECTORY = "replaced";
  private static final String REVOKED_SUFFIX = ".revoked";

  private final Path directory;
  private final AuthorityDirectory authorities;

  private DeploymentDirectory(Path directory, AuthorityDirectory authorities) {
    this.directory = directory;
    this.authorities = authorities;
  }

  /** Creates an authority, and a client that may administer every stream and the cluster. */
  static DeploymentDirectory create(Path directory, String clusterId, Instant expiry)
      throws IOException, GeneralSecurityException {
    if (Files.exists(directory) && !listNames(directory).isEmpty()) {
      throw new CommandException(ExitCode.INVALID_INPUT, directory + " is not empty");
    }
    var deployment =
        new DeploymentDirectory(
            directory,
            AuthorityDirectory.create(directory.resolve(AUTHORITY_DIRECTORY), clusterId));
    List<NamePattern> everyStream = List.of(NamePattern.ANY);
    PrivateFiles.writeFile(
        deployment.getRightsFile(),
        "# The rights of each client; see docs/security.md. After an edit, run: orderbus rights apply FILE\n"
            + RightsFile.formatClient(
                ADMIN_NAME, new ClientRights(List.of(), everyStream, everyStream, false)));
    deployment.issueCertificate(ADMIN_NAME, Role.CLIENT, List.of(), expiry);
    return deployment;
  }

  static DeploymentDirectory open(Path directory) throws IOException {
    return new DeploymentDirectory(
        directory, AuthorityDirectory.open(directory.resolve(AUTHORITY_DIRECTORY)));
  }

  AuthorityDirectory getAuthorities() {
    return authorities;
  }

  Path getRightsFile() {
    return directory.resolve(RIGHTS_FILE);
  }

  Path getCredentialsDirectory(String name) {
    return directory.resolve(CREDENTIALS_DIRECTORY).resolve(Limits.checkName("the name", name));
  }

  boolean hasCertificate(String name) {
    return Files.exists(getCredentialsDirectory(name).resolve(Credentials.CERTIFICATE_FILE));
  }

  /** Returns the names that have a certificate, in order. */
  List<String> listCertifiedNames() throws IOException {
    Path parent = directory.resolve(CREDENTIALS_DIRECTORY);
    return listNames(parent).stream()
        .filter(name -> Files.exists(parent.resolve(name).resolve(Credentials.CERTIFICATE_FILE)))
        .toList();
  }

  /** Returns the names whose current certificate {@link #markRevoked} has recorded, in order. */
  List<String> listRevokedNames() throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : listCertifiedNames()) {
      if (Files.exists(getReplacedDirectory(name))
          && listNames(getReplacedDirectory(name)).stream()
              .anyMatch(file -> file.endsWith(REVOKED_SUFFIX))
          && Files.exists(
              getRevocationFile(name, Credentials.formatSerialNumber(readCertificate(name))))) {
        names.add(name);
      }
    }
    return names;
  }

  /** Returns the other names that have a certificate, in order. */
  List<String> listUnrevokedNames() throws IOException {
    List<String> revokedNames = listRevokedNames();
    return listCertifiedNames().stream().filter(name -> !revokedNames.contains(name)).toList();
  }

  void markRevoked(String name, String serialNumber) throws IOException {
    PrivateFiles.writeFile(getRevocationFile(name, serialNumber), "");
  }

  private Path getRevocationFile(String name, String serialNumber) {
    return getReplacedDirectory(name).resolve(serialNumber + REVOKED_SUFFIX);
  }

  /** Writes a new key and certificate, and the trusted authorities. */
  void issueCertificate(String name, Role role, List<String> hosts, Instant expiry)
      throws IOException, GeneralSecurityException {
    Path target = getCredentialsDirectory(name);
    CertifiedKey issued =
        authorities
            .readSigningAuthority()
            .issueCertificate(new Identity(authorities.getClusterId(), role, name), hosts, expiry);
    if (hasCertificate(name)) {
      recordReplacedCertificate(name);
    }
    writeTrustedCertificates(name);
    PrivateFiles.writeFile(
        target.resolve(Credentials.KEY_FILE), PrivateFiles.formatPem(issued.key()));
    PrivateFiles.writeFile(
        target.resolve(Credentials.CERTIFICATE_FILE), PrivateFiles.formatPem(issued.certificate()));
  }

  /** Returns the earlier certificates of {@code name}, which stay valid unless they are revoked. */
  List<X509Certificate> readReplacedCertificates(String name) throws IOException {
    Path parent = getReplacedDirectory(name);
    List<X509Certificate> certificates = new ArrayList<>();
    for (String fileName : Files.exists(parent) ? listNames(parent) : List.<String>of()) {
      if (fileName.endsWith(".crt")) {
        certificates.add(PemFiles.readCertificates(parent.resolve(fileName)).getFirst());
      }
    }
    return certificates;
  }

  private void recordReplacedCertificate(String name) throws IOException, GeneralSecurityException {
    X509Certificate certificate;
    try {
      certificate = readCertificate(name);
    } catch (IOException _) {
      return; // A damaged file has no serial number, and must be replaceable.
    }
    PrivateFiles.writeFile(
        getReplacedDirectory(name).resolve(Credentials.formatSerialNumber(certificate) + ".crt"),
        PrivateFiles.formatPem(certificate));
  }

  private Path getReplacedDirectory(String name) {
    return directory.resolve(REPLACED_DIRECTORY).resolve(Limits.checkName("the name", name));
  }

  /** Issues a certificate with the role and the hosts of the current one. */
  void renewCertificate(String name, Instant expiry) throws IOException, GeneralSecurityException {
    X509Certificate currentCertificate = readCertificate(name);
    Role role = IdentityUri.parse(currentCertificate).role();
    List<String> hosts =
        currentCertificate.getSubjectAlternativeNames().stream()
            .filter(
                entry ->
                    List.of(GeneralName.dNSName, GeneralName.iPAddress)
                        .contains((Integer) entry.getFirst()))
            .map(entry -> entry.get(1).toString())
            .toList();
    issueCertificate(name, role, hosts, expiry);
  }

  void writeTrustedCertificates(String name) throws IOException, GeneralSecurityException {
    PrivateFiles.writeFile(
        getCredentialsDirectory(name).resolve(Credentials.AUTHORITIES_FILE),
        authorities.formatTrustedCertificates());
  }

  /** Appends a client that the rights file does not list yet. */
  void addRights(String name, ClientRights rights) throws IOException {
    PrivateFiles.writeFile(getRightsFile(), formatExtendedRights(name, rights));
  }

  /** Throws if {@link #addRights} would leave an invalid file, as it would in YAML's flow style. */
  void checkRightsCanBeAdded(String name, ClientRights rights) throws IOException {
    Path candidate = Files.createTempFile(directory, ".", ".tmp");
    try {
      Files.writeString(candidate, formatExtendedRights(name, rights));
      RightsFile.read(candidate);
    } catch (CommandException | CharacterCodingException _) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          ("cannot append %s to %s: that needs UTF-8, unindented client names and no end marker."
                  + " Repeat the command without rights, and add the rights to that file.")
              .formatted(name, getRightsFile()));
    } finally {
      Files.delete(candidate);
    }
  }

  private String formatExtendedRights(String name, ClientRights rights) throws IOException {
    return Files.readString(getRightsFile()).stripTrailing()
        + "\n"
        + RightsFile.formatClient(name, rights);
  }

  X509Certificate readCertificate(String name) throws IOException {
    if (!hasCertificate(name)) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "%s has no certificate for %s".formatted(directory, name));
    }
    return PemFiles.readCertificates(
            getCredentialsDirectory(name).resolve(Credentials.CERTIFICATE_FILE))
        .getFirst();
  }

  List<CertificateRow> describeCertificates(List<String> names)
      throws IOException, GeneralSecurityException {
    Stream.Builder<CertificateRow> rows = Stream.builder();
    for (String name : names) {
      X509Certificate certificate = readCertificate(name);
      rows.add(
          new CertificateRow(
              name,
              IdentityUri.parse(certificate).role().formatName(),
              certificate.getNotAfter().toInstant().toString(),
              certificate.getIssuerX500Principal().getName(),
              getCredentialsDirectory(name).toString(),
              Credentials.formatSerialNumber(certificate)));
    }
    return rows.build().toList();
  }

  private static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    }
  }
}
