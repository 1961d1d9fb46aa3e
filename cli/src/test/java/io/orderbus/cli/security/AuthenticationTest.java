package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.cli.security.CertificateAuthority.CertifiedKey;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test tries the port of a broker, a storage target and a controller. */
class AuthenticationTest {
  private static final Identity ADMIN = new Identity("venue", Role.CLIENT, "admin");
  private static final Identity BROKER = new Identity("venue", Role.BROKER, "broker-b");

  @TempDir static Path directory;
  private static TestDeployment deployment;
  private static TestDeployment foreignDeployment;
  private static TlsCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
    foreignDeployment = TestDeployment.create(directory.resolve("foreign"), "venue");
    cluster = new TlsCluster(deployment);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void acceptsACertificateOfTheCluster() throws Exception {
    assertHandshakes(deployment.getCredentials("admin"), ADMIN, true);
    assertHandshakes(issueCertificate(BROKER, Duration.ofDays(1)), BROKER, true);
  }

  @Test
  void refusesAPeerWithoutCertificate() throws Exception {
    assertHandshakes(null, new Identity("", Role.CLIENT, ""), false);
    assertHandshakes(null, BROKER, false);
  }

  @Test
  void refusesTheSameIdentityFromAnotherAuthority() throws Exception {
    assertHandshakes(foreignDeployment.getCredentials("admin"), ADMIN, false);
    assertHandshakes(foreignDeployment.getCredentials("broker-b"), BROKER, false);
  }

  @Test
  void refusesAnExpiredCertificate() throws Exception {
    assertHandshakes(issueCertificate(ADMIN, Duration.ofMinutes(-1)), ADMIN, false);
    assertHandshakes(issueCertificate(BROKER, Duration.ofMinutes(-1)), BROKER, false);
  }

  @Test
  void refusesAnotherClusterOfTheSameAuthority() throws Exception {
    Identity other = new Identity("other", Role.BROKER, "broker-b");
    Path credentials = issueCertificate(other, Duration.ofDays(1));

    assertHandshakes(credentials, other, false);
    assertHandshakes(credentials, BROKER, false);
  }

  @Test
  void refusesAHelloThatDiffersFromTheCertificate() throws Exception {
    assertHandshakes(deployment.getCredentials("admin"), BROKER, false);
    assertHandshakes(deployment.getCredentials("broker-c"), BROKER, false);
    assertHandshakes(
        deployment.getCredentials("broker-b"),
        new Identity("venue", Role.CONTROLLER, "broker-b"),
        false);
  }

  @Test
  void refusesTls12() throws Exception {
    SSLContext context = RawTlsSocket.createContext(deployment, deployment.getCredentials("admin"));
    for (String nodeId : TlsCluster.ONE_NODE_OF_EACH_ROLE) {
      try (RawTlsSocket socket = new RawTlsSocket(context, cluster.getAddress(nodeId))) {
        socket.getSocket().setEnabledProtocols(new String[] {"TLSv1.2"});
        assertThat(socket.tryHandshake(ADMIN)).as(nodeId).isFalse();
      }
    }
  }

  @Test
  void tellsAClientWithoutTlsWhatItLacks() {
    for (String nodeId : TlsCluster.ONE_NODE_OF_EACH_ROLE) {
      assertClientIsRefused(nodeId, null, "the peer requires TLS");
    }
  }

  @Test
  void clientRefusesABrokerOfAnotherAuthority() {
    assertClientIsRefused(
        "broker-a", foreignDeployment.getCredentials("admin"), "certificate is not trusted");
  }

  @Test
  void tellsAClientThatItsAuthorityIsNotTrusted() throws Exception {
    Path credentials = foreignDeployment.copyCredentials("admin", directory.resolve("untrusted"));
    trustClusterAuthority(credentials);

    assertClientIsRefused("broker-a", credentials, "authentication failed");
  }

  @Test
  void tellsAClientThatItBelongsToAnotherCluster() throws Exception {
    Path credentials =
        issueCertificate(new Identity("other", Role.CLIENT, "admin"), Duration.ofDays(1));
    trustClusterAuthority(credentials);

    assertClientIsRefused("broker-a", credentials, "belong to different clusters");
  }

  @Test
  void clientRefusesANodeThatIsNoBroker() {
    assertClientIsRefused(
        "storage-a", deployment.getCredentials("admin"), "venue:storage:storage-a is not a broker");
  }

  private static void trustClusterAuthority(Path credentials) throws IOException {
    Files.write(
        credentials.resolve(Credentials.AUTHORITIES_FILE),
        Files.readAllBytes(
            deployment.getCredentials("admin").resolve(Credentials.AUTHORITIES_FILE)),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private static void assertClientIsRefused(String nodeId, Path credentials, String expectedCause) {
    var builder =
        OrderbusClient.builder()
            .bootstrap(cluster.getAddress(nodeId).toString())
            .requestTimeout(TlsCluster.TIMEOUT);
    try (OrderbusClient client =
        (credentials == null ? builder : builder.credentials(credentials)).build()) {
      assertThatThrownBy(() -> client.getAdmin().createStream("orders"))
          .hasMessageContaining(expectedCause)
          .isInstanceOfSatisfying(
              OrderbusException.class,
              e -> assertThat(e.getCode()).isEqualTo(OrderbusException.Code.PERMISSION_DENIED));
    }
  }

  private static void assertHandshakes(Path credentials, Identity hello, boolean expectedAccepted)
      throws Exception {
    for (String nodeId : TlsCluster.ONE_NODE_OF_EACH_ROLE) {
      SSLContext context = RawTlsSocket.createContext(deployment, credentials);
      try (RawTlsSocket socket = new RawTlsSocket(context, cluster.getAddress(nodeId))) {
        assertThat(socket.tryHandshake(hello)).as(nodeId).isEqualTo(expectedAccepted);
      }
    }
  }

  private static Path issueCertificate(Identity identity, Duration remainingValidity)
      throws Exception {
    CertifiedKey issued =
        DeploymentDirectory.open(deployment.directory())
            .getAuthorities()
            .readSigningAuthority()
            .issueCertificate(identity, List.of(), Instant.now().plus(remainingValidity));
    Path target = directory.resolve("issued");
    PrivateFiles.writeFile(
        target.resolve(Credentials.KEY_FILE), PrivateFiles.formatPem(issued.key()));
    PrivateFiles.writeFile(
        target.resolve(Credentials.CERTIFICATE_FILE), PrivateFiles.formatPem(issued.certificate()));
    return target;
  }
}
