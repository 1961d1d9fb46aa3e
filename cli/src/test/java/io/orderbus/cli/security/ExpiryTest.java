package io.orderbus.cli.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.config.ConfigFiles;
import io.orderbus.cli.monitoring.MonitoringServer;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that expire while their connections are open. */
class ExpiryTest {
  private static final int VALIDITY_SECONDS = 6;

  @TempDir Path directory;
  private TestDeployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
    deployment.runSuccessfully("certificate issue gateway --append orders/gateway");
    deployment.runSuccessfully("certificate issue broker-a2 --role broker --host 127.0.0.1");
  }

  @Test
  void everyRoleClosesTheConnectionOfAnExpiredPeer() throws Exception {
    try (TlsCluster cluster = new TlsCluster(deployment)) {
      cluster.createStream("orders");
      Instant expiry = shortenValidity("gateway", "broker-a2");
      List<RawTlsSocket> sockets = new ArrayList<>();
      sockets.add(connectSocket(cluster, Role.CLIENT, "gateway", "broker-a"));
      for (String nodeId : TlsCluster.ONE_NODE_OF_EACH_ROLE) {
        sockets.add(connectSocket(cluster, Role.BROKER, "broker-a2", nodeId));
      }

      for (RawTlsSocket socket : sockets) {
        try (socket) {
          assertThat(socket.readCloseReason()).contains("certificate expired at " + expiry);
          assertThat(Instant.now()).isAfter(expiry.minusMillis(100));
        }
      }
    }
  }

  @Test
  void producerWithARenewedCertificateOutlivesThePreviousOne() throws Exception {
    try (TlsCluster cluster = new TlsCluster(deployment)) {
      cluster.createStream("orders");
      Instant expiry = shortenValidity("gateway");
      try (OrderbusClient client = cluster.createClient("gateway")) {
        Producer producer = client.openProducer("orders", "gateway");
        TestPeer peer = cluster.connectPeer("gateway", "broker-a");

        deployment.runSuccessfully("certificate renew gateway");

        for (long offset = 0; Instant.now().isBefore(expiry.plusSeconds(1)); offset++) {
          assertThat(producer.appendRecordAsync(new byte[1]).join())
              .isEqualTo(new AppendResult.Committed(offset));
          Thread.sleep(10);
        }
        assertThat(peer.takeEvent(TestPeer.Closed.class).reason()).contains("certificate");
      }
    }
  }

  @Test
  void httpPortClosesTheConnectionOfAnExpiredPeer() throws Exception {
    NodeConfig node =
        ConfigFiles.readController(deployment.getClusterFile(), "controller-a").node();
    try (var security = NodeSecurity.open(deployment.getClusterFile(), Role.CONTROLLER, node);
        var _ = MonitoringServer.start(node.listen(), security)) {
      Instant expiry = shortenValidity("admin");
      try (RawTlsSocket socket = new RawTlsSocket(createContext("admin"), node.listen())) {
        var input =
            new BufferedReader(
                new InputStreamReader(socket.getSocket().getInputStream(), US_ASCII));
        assertThat(requestHeaders(socket, input)).contains("HTTP/1.1 200 OK");

        await().atMost(TlsCluster.TIMEOUT).until(() -> Instant.now().isAfter(expiry.plusMillis(1)));

        assertThat(requestHeaders(socket, input))
            .contains("HTTP/1.1 403 Forbidden", "Connection: close");
        assertThat(input.readLine()).isNull();
      }
    }
  }

  /** Replaces the certificates of {@code names}, and returns when the new ones expire. */
  private Instant shortenValidity(String... names) throws Exception {
    Instant expiry = Instant.now().plusSeconds(VALIDITY_SECONDS).truncatedTo(ChronoUnit.SECONDS);
    for (String name : names) {
      DeploymentDirectory.open(deployment.directory()).renewCertificate(name, expiry);
    }
    return expiry;
  }

  private SSLContext createContext(String name) throws Exception {
    return RawTlsSocket.createContext(deployment, deployment.getCredentials(name));
  }

  private RawTlsSocket connectSocket(TlsCluster cluster, Role role, String name, String nodeId)
      throws Exception {
    RawTlsSocket socket = new RawTlsSocket(createContext(name), cluster.getAddress(nodeId));
    assertThat(socket.tryHandshake(new Identity("venue", role, name))).isTrue();
    return socket;
  }

  private static List<String> requestHeaders(RawTlsSocket socket, BufferedReader input)
      throws IOException {
    socket.getSocket().getOutputStream().write("HEAD /health HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
    return input.lines().takeWhile(line -> !line.isEmpty()).toList();
  }
}
