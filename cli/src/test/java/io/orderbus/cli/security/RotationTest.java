package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.CredentialStore;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotationTest {
  private static final Identity GATEWAY = new Identity("venue", Role.CLIENT, "gateway");
  private static final List<String> NODES =
      List.of("broker", "storage", "controller").stream()
          .flatMap(role -> List.of("a", "b", "c").stream().map(zone -> role + "-" + zone))
          .toList();

  /** Longer than the two polls that a change needs. */
  private static final Duration RELOAD_TIME = Duration.ofMillis(1200);

  @TempDir Path directory;
  private TestDeployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
    deployment.runSuccessfully("certificate issue gateway --append orders/gateway");
  }

  @Test
  void replacesTheAuthorityWithoutARestart() throws Exception {
    try (TlsCluster cluster = new TlsCluster(deployment);
        OrderbusClient client = cluster.createClient("gateway")) {
      cluster.createStream("orders");
      Producer producer = client.openProducer("orders", "gateway");

      deployment.runSuccessfully("certificate rotate-ca add");
      Path oldCredentials = deployment.copyCredentials("gateway", directory.resolve("old"));
      TestPeer oldPeer = cluster.connectPeer(oldCredentials, "broker-a");
      assertCommits(producer, 0);

      deployment.runSuccessfully("certificate rotate-ca switch");
      for (String nodeId : NODES) {
        await().atMost(TlsCluster.TIMEOUT).until(() -> presentsItsFile(cluster, nodeId));
        assertThat(isAccepted(cluster, nodeId, oldCredentials)).isTrue();
      }
      assertCommits(producer, 1);

      deployment.runSuccessfully("certificate rotate-ca remove");
      for (String nodeId : NODES) {
        await()
            .atMost(TlsCluster.TIMEOUT)
            .until(() -> !isAccepted(cluster, nodeId, oldCredentials));
      }
      assertThat(oldPeer.takeEvent(TestPeer.Closed.class).reason()).contains("no longer trusted");
      assertCommits(producer, 2);
    }
  }

  @Test
  void refusesStepsOutOfOrder() {
    assertStepIsRefused("switch", "add");
    assertStepIsRefused("remove", "add");
    deployment.runSuccessfully("certificate rotate-ca add");
    assertStepIsRefused("remove", "switch");
    deployment.runSuccessfully("certificate rotate-ca switch");
    assertStepIsRefused("add", "remove");
    deployment.runSuccessfully("certificate rotate-ca remove");
    assertThat(deployment.runSuccessfully("certificate rotate-ca remove"))
        .startsWith("No rotation is in progress");
  }

  @Test
  void keepsTheCredentialsUntilTheFilesAgreeAgain() throws Exception {
    Path installed = deployment.copyCredentials("gateway", directory.resolve("installed"));
    try (CredentialStore store = CredentialStore.open(installed)) {
      Credentials initial = store.getCredentials();
      deployment.runSuccessfully("certificate renew gateway --days 7");

      Files.write(
          installed.resolve(Credentials.CERTIFICATE_FILE),
          Files.readAllBytes(
              deployment.getCredentials("gateway").resolve(Credentials.CERTIFICATE_FILE)));
      Thread.sleep(RELOAD_TIME);
      assertThat(store.getCredentials()).as("with the old key").isSameAs(initial);

      deployment.copyCredentials("admin", installed);
      Thread.sleep(RELOAD_TIME);
      assertThat(store.getCredentials()).as("with another identity").isSameAs(initial);

      deployment.copyCredentials("gateway", installed);
      await()
          .atMost(TlsCluster.TIMEOUT)
          .until(() -> store.getCredentials().getExpiry().isBefore(initial.getExpiry()));
    }
  }

  private void assertStepIsRefused(String step, String expectedStep) {
    assertThat(deployment.runCommand("certificate rotate-ca " + step))
        .isEqualTo(
            new TestDeployment.CommandResult(
                3, "orderbus: first run: rotate-ca " + expectedStep + "\n"));
  }

  private static void assertCommits(Producer producer, long expectedOffset) {
    assertThat(producer.appendRecordAsync(new byte[1]).join())
        .isEqualTo(new AppendResult.Committed(expectedOffset));
  }

  private boolean isAccepted(TlsCluster cluster, String nodeId, Path credentials) throws Exception {
    SSLContext context = RawTlsSocket.createContext(deployment, credentials);
    try (RawTlsSocket socket = new RawTlsSocket(context, cluster.getAddress(nodeId))) {
      return socket.tryHandshake(GATEWAY);
    }
  }

  private boolean presentsItsFile(TlsCluster cluster, String nodeId) throws Exception {
    SSLContext context =
        RawTlsSocket.createContext(deployment, deployment.getCredentials("gateway"));
    try (RawTlsSocket socket = new RawTlsSocket(context, cluster.getAddress(nodeId))) {
      Path file = deployment.getCredentials(nodeId).resolve(Credentials.CERTIFICATE_FILE);
      return socket.tryHandshake(GATEWAY)
          && PemFiles.readCertificates(file)
              .contains(socket.getSocket().getSession().getPeerCertificates()[0]);
    }
  }
}
