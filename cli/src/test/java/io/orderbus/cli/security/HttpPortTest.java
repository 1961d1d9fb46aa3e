package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.monitoring.MonitoringServer;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.PemFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpPortTest {
  @TempDir Path directory;
  private TestDeployment deployment;
  private NodeConfig node;
  private NodeSecurity security;
  private MonitoringServer server;

  @BeforeEach
  void startServer() throws IOException {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
    deployment.runSuccessfully("certificate issue prometheus --monitor");
    deployment.runSuccessfully("certificate issue gateway --append */* --read *");
    node = ConfigFiles.readController(deployment.getClusterFile(), "controller-a").node();
    security = NodeSecurity.open(deployment.getClusterFile(), Role.CONTROLLER, node);
    server = MonitoringServer.start(node.listen(), security);
  }

  @AfterEach
  void stopServer() {
    server.close();
    security.close();
  }

  @Test
  void requiresTheRightToMonitor() throws Exception {
    for (String name : List.of("prometheus", "admin", "broker-a")) {
      assertThat(sendGetRequest("https", "/health", deployment.getCredentials(name)).statusCode())
          .isEqualTo(200);
    }
    for (String path : List.of("/", "/metrics", "/health", "/ready")) {
      HttpResponse<String> response =
          sendGetRequest("https", path, deployment.getCredentials("gateway"));
      assertThat(response.statusCode()).isEqualTo(403);
      assertThat(response.body()).contains("client gateway has no right to monitor the cluster");
    }
  }

  @Test
  void refusesAMissingForeignOrExpiredCertificate() throws Exception {
    Path foreign =
        TestDeployment.create(directory.resolve("foreign"), "venue").getCredentials("admin");
    DeploymentDirectory.open(deployment.directory())
        .renewCertificate("prometheus", Instant.now().minusSeconds(60));

    assertRefused(() -> sendGetRequest("http", "/health", null));
    assertRefused(() -> sendGetRequest("https", "/health", null));
    assertRefused(() -> sendGetRequest("https", "/health", foreign));
    assertRefused(
        () -> sendGetRequest("https", "/health", deployment.getCredentials("prometheus")));
  }

  @Test
  void presentsARenewedCertificateWithoutARestart() throws Exception {
    deployment.runSuccessfully("certificate renew controller-a");
    var renewed =
        PemFiles.readCertificates(
            deployment.getCredentials("controller-a").resolve(Credentials.CERTIFICATE_FILE));

    await()
        .atMost(TlsCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        sendGetRequest("https", "/health", deployment.getCredentials("admin"))
                            .sslSession()
                            .orElseThrow()
                            .getPeerCertificates())
                    .contains(renewed.getFirst()));
  }

  private static void assertRefused(ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(HttpTimeoutException.class);
  }

  /** The client also checks the certificate's host. */
  private HttpResponse<String> sendGetRequest(String scheme, String path, Path credentials)
      throws Exception {
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(RawTlsSocket.createContext(deployment, credentials))
            .build()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(scheme + "://" + node.listen() + path))
              .timeout(TlsCluster.TIMEOUT)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
