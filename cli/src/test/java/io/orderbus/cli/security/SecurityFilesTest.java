package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.disk.SyncRecorder;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.config.RightsFile;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The files that the commands write, and what a node does when they are wrong. */
class SecurityFilesTest {
  private static final String TLS_KEYS = "(?m)^(credentials_directory|rights_file):.*\n";

  @TempDir Path directory;
  private TestDeployment deployment;
  private Path brokerCredentials;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
    brokerCredentials = deployment.getCredentials("broker-a");
  }

  @Test
  void onlyTheOwnerCanReadWhatTheCommandsWrite() throws IOException {
    deployment.runSuccessfully("certificate rotate-ca add");
    try (Stream<Path> paths = Files.walk(deployment.directory())) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as(path.toString())
            .isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------");
      }
    }
  }

  @Test
  void certificateDoesNotOutlastItsAuthority() throws Exception {
    CertificateAuthority authority = CertificateAuthority.create();
    Instant authorityExpiry = authority.getRoot().certificate().getNotAfter().toInstant();

    var issued =
        authority.issueCertificate(
            new Identity("venue", Role.CLIENT, "gateway"),
            List.of(),
            authorityExpiry.plusSeconds(3600));

    assertThat(issued.certificate().getNotAfter().toInstant()).isEqualTo(authorityExpiry);
  }

  @Test
  void syncsTheDirectoriesOfNewAndRemovedKeys() throws Throwable {
    Path authority = deployment.directory().toRealPath().resolve("authority");

    assertThat(
            SyncRecorder.recordSyncedPaths(
                () -> deployment.runSuccessfully("certificate rotate-ca add")))
        .contains(authority, authority.getParent());
    deployment.runSuccessfully("certificate rotate-ca switch");
    assertThat(
            SyncRecorder.recordSyncedPaths(
                () -> deployment.runSuccessfully("certificate rotate-ca remove")))
        .contains(authority);
  }

  @Test
  void renewalKeepsTheIdentityAndTheHosts() throws Exception {
    Path file = brokerCredentials.resolve(Credentials.CERTIFICATE_FILE);
    var previous = PemFiles.readCertificates(file).getFirst();

    deployment.runSuccessfully("certificate renew");

    var renewed = PemFiles.readCertificates(file).getFirst();
    assertThat(renewed.getPublicKey()).isNotEqualTo(previous.getPublicKey());
    assertThat(List.copyOf(renewed.getSubjectAlternativeNames()))
        .containsExactly(List.of(6, "urn:orderbus:venue:broker:broker-a"), List.of(7, "127.0.0.1"));
  }

  @Test
  void replacementChangesTheRoleAndTheHosts() throws Exception {
    assertThat(deployment.runSuccessfully("certificate issue broker-a2"))
        .contains("A client has no right until");

    deployment.runSuccessfully(
        "certificate issue broker-a2 --replace --role broker --host 127.0.0.2");

    var certificate = DeploymentDirectory.open(deployment.directory()).readCertificate("broker-a2");
    assertThat(List.copyOf(certificate.getSubjectAlternativeNames()))
        .containsExactly(
            List.of(6, "urn:orderbus:venue:broker:broker-a2"), List.of(7, "127.0.0.2"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster.yaml | broker-c:  | broker-d:  | broker-d/ca.crt does not exist
          cluster.yaml | bucket:    | buckets:   | unknown key
          cluster.yaml | 'orders'   | s3://x     | must be the bucket's name, not a URL
          cluster.yaml | (storage-a:[^']*)'a'    | $1'A' | storage-a has zone=A, which is not one of
          cluster.yaml | (controller-b:[^']*)'b' | $1'a' | controller-a and controller-b both have zone=a
          cluster.yaml | (storage-c:[^']*)'c'    | $1'a' | storage targets are in the zones [a, b]
          cluster.yaml | (broker-.:[^']*)'.'     | $1'a' | brokers are in the zones [a]
          cluster.yaml | (\\n  )object_store      | $1cache_size: 8GiB$0 | broker-a: cache_size=8192MiB needs
          cluster.yaml | ( listen: (.*)[^h]*http_listen:) .* | $1 $2 | of controller-a use the same port
          cluster.yaml | (?s)( listen: \\S+)(.*) listen: \\S+ | $1$2$1 | of broker-c use the same port
          cluster.yaml | ( listen: '127.0.0.1(.*)[^h]*http_listen:) .* | $1 'localhost$2 | of controller-a use the same port
          cluster.yaml | broker-.:(\\n +)         | $0advertise: 127.0.0.1:1$1 | of broker-b are the same address
          cluster.yaml | /storage-a              | /controller-a | of storage-a are the same directory
          cluster.yaml | \\nstorage:(\\n  )        | $0spill_directory: /spill$1 | of storage-b are the same directory
          cluster.yaml | /var/lib                | ~     | ~ is not expanded
          cluster.yaml | (broker-c:[^1]*)127.0.0.1 | $1host-c | only one host is a loopback address
          cluster.yaml | broker-c:(\\n +)         | $0object_store: {region: r, bucket: x}$1 | differ in object_store.bucket
          rights.yaml  | administer | admin      | unknown key admin.admin
          """)
  void checkFindsWhatANodeWouldRefuse(
      String fileName, String pattern, String replacement, String expectedCause)
      throws IOException {
    assertThat(deployment.runSuccessfully("check")).contains("all 9 nodes");
    editFile(deployment.directory().resolve(fileName), pattern, replacement);

    TestDeployment.CommandResult result = deployment.runCommand("check");

    assertThat(result.output()).contains(expectedCause);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  @Test
  void checkAcceptsEqualPortsAndDirectoriesOnlyOnDifferentHosts() throws IOException {
    TestDeployment hosts = new TestDeployment(directory.resolve("hosts"));
    hosts.runSuccessfully("init --zone a=h --zone b=i --zone c=j --bucket b --region r");
    editFile(hosts.getClusterFile(), "(/controller|/storage)-.", "$1");
    editFile(hosts.getClusterFile(), "(\n +)listen: '.(:.*)", "$1listen: '0.0.0.0$2$0");
    editFile(hosts.getClusterFile(), " listen: ('[hij])", " advertise: $1");

    assertThat(hosts.runSuccessfully("check")).contains("all 9 nodes");

    editFile(hosts.getClusterFile(), "i:7001", "h:7001");
    assertThat(hosts.runCommand("check").output())
        .contains("http_listen=h:7001 of controller-b use the same port");
  }

  @Test
  void listensBeyondLoopbackWithoutTlsOnlyIfToldSo() throws IOException {
    editFile(deployment.getClusterFile(), TLS_KEYS, "");
    try (NodeSecurity security = openBroker()) {
      assertThat(security.getPolicy()).isSameAs(AccessPolicy.UNRESTRICTED);
    }

    // Opening the settings binds no socket.
    editFile(deployment.getClusterFile(), "127.0.0.1", "192.0.2.1");
    assertStartIsRefused("is not a loopback address, so it requires TLS");

    editFile(deployment.getClusterFile(), "cluster_id", "allow_plaintext: true\ncluster_id");
    try (NodeSecurity security = openBroker()) {
      assertThat(security.findServerContext()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{]node_id[}]          | broker-b               | is for urn:orderbus:venue:broker:broker-b, not for
          [{]node_id[}]          | absent                 | ca.crt does not exist
          cluster_id: .*         | cluster_id: other      | not for urn:orderbus:other:broker:broker-a
          rights_file.*          | ''                     | missing key rights_file
          credentials_directory.* | ''                    | rights_file requires credentials_directory
          rights_file.*          | allow_plaintext: true  | not both
          rights_file.*          | allow_plaintext: maybe | expected true or false
          """)
  void refusesInvalidSettings(String pattern, String replacement, String expectedCause)
      throws IOException {
    editFile(deployment.getClusterFile(), pattern, replacement);
    assertStartIsRefused(expectedCause);
  }

  @Test
  void refusesItsOwnExpiredCertificate() throws Exception {
    DeploymentDirectory.open(deployment.directory())
        .renewCertificate("broker-a", Instant.now().minusSeconds(60));
    assertStartIsRefused("the certificate is valid only from");
  }

  @Test
  void refusesAKeyThatEveryUserCanRead() throws IOException {
    Files.setPosixFilePermissions(
        brokerCredentials.resolve(Credentials.KEY_FILE),
        PosixFilePermissions.fromString("rw-r--r--"));
    assertStartIsRefused("tls.key is readable by every user");
  }

  @Test
  void errorsDoNotQuoteADamagedKey() throws IOException {
    Path keyFile = brokerCredentials.resolve(Credentials.KEY_FILE);
    List<String> lines = Files.readAllLines(keyFile);
    editFile(keyFile, "KEY-----\n....", "KEY-----\n");

    assertThatThrownBy(this::openBroker)
        .hasMessageEndingWith("tls.key has no valid EC private key")
        .hasMessageNotContaining(lines.get(1).substring(4));
  }

  @Test
  void readsFilesWithCrlfAndAByteOrderMark() throws IOException {
    try (Stream<Path> files = Files.list(brokerCredentials)) {
      for (Path file : Stream.concat(files, Stream.of(deployment.getRightsFile())).toList()) {
        Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n\r\n"));
      }
    }

    try (NodeSecurity security = openBroker()) {
      assertThat(security.findCertificateExpiry()).isPresent();
    }
    deployment.runSuccessfully("certificate issue gateway --read orders");
    assertThat(RightsFile.read(deployment.getRightsFile())).containsOnlyKeys("admin", "gateway");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "admin: {monitor: true}\n...\n",
        "{admin: {monitor: true}}",
        "  admin:\n    monitor: true\n"
      })
  void issuesNothingIfAppendedRightsWouldInvalidateTheFile(String content) throws IOException {
    Files.writeString(deployment.getRightsFile(), content);

    invalidCommandChangesNothing("certificate issue gateway --read orders", "add the rights");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gateway: {write: [orders]}   | rights.yaml:1: unknown key gateway.write
          gateway: {read: orders}      | gateway.read must be a list
          gateway: {append: [orders]}  | expected STREAM/PRODUCER
          gateway: {read: [or*ders]}   | a name or prefix must be
          gate*: {read: [orders]}      | a client name must be
          ''                           | expected lines of the form
          """)
  void refusesInvalidRights(String content, String expectedCause) throws IOException {
    Files.writeString(deployment.getRightsFile(), content);
    assertStartIsRefused(expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          init --zone a=h --zone b=i --zone c=j --bucket b --region r | is not empty
          init --zone a=h --zone b=h --zone c=j --bucket b --region r | a and b share the host h
          init --zone a=h --zone a=i --zone c=j --bucket b --region r | three times
          init --zone a=h:1 --zone b=h --zone c=h --bucket b --region r | not the name or IP address
          init --zone a=h --zone b=i --zone c=j --bucket b --region r --endpoint 127.0.0.1:9 | expected a URL
          certificate issue broker-a                   | already has a certificate
          certificate issue ../escape                  | the name must be
          certificate issue x --role broker --read y   | only a client has rights
          certificate issue x --days 0                 | outside 1 to 3650
          certificate renew admin absent               | has no certificate for absent
          """)
  void invalidCommandChangesNothing(String arguments, String expectedCause) throws IOException {
    String before = readAllFiles();

    TestDeployment.CommandResult result = deployment.runCommand(arguments);

    assertThat(result.output()).contains(expectedCause);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(readAllFiles()).isEqualTo(before);
  }

  private String readAllFiles() throws IOException {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        text.append(file).append(Files.readString(file));
      }
    }
    return text.toString();
  }

  private NodeSecurity openBroker() {
    Path file = deployment.getClusterFile();
    return NodeSecurity.open(
        file, Role.BROKER, ConfigFiles.readBroker(file, "broker-a").broker().node());
  }

  private void assertStartIsRefused(String expectedCause) {
    assertThatThrownBy(this::openBroker)
        .isInstanceOf(CommandException.class)
        .hasMessageContaining(expectedCause);
  }

  private static void editFile(Path file, String pattern, String replacement) throws IOException {
    Files.writeString(file, Files.readString(file).replaceAll(pattern, replacement));
  }
}
