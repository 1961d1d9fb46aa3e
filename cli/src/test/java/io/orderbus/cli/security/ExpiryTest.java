package io.orderbus.cli.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.security.TestDeployment.CommandResult;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.monitoring.MonitoringServer;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.transport.Identity;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that expire while their connections are open. */
class ExpiryTest {
  private static final int VALIDITY_SECONDS = 6;

  @TempDir Path directory;
  private TestDeployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
    deployment.runSuccessfully("certificate issue gateway --append orders/gateway --read orders");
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
  @Timeout(60)
  void consumeExitsWith8WhenItsCertificateExpires() throws Exception {
    try (TlsCluster cluster = new TlsCluster(deployment)) {
      cluster.createStream("orders");
      shortenValidity("gateway");

      CommandResult result = runClientCommand(cluster, "consume orders --follow");

      assertThat(result.output()).contains("could deliver offset 0", "authentication failed");
      assertThat(result.output()).containsIgnoringCase("expired");
      assertThat(result.exitCode()).isEqualTo(8);
    }
  }

  @Test
  void produceExitsWith8AndReportsItsCommittedLinesWhenItsCertificateExpires() throws Exception {
    InputStream standardInput = System.in;
    try (TlsCluster cluster = new TlsCluster(deployment)) {
      cluster.createStream("orders");
      Instant secondLineTime = shortenValidity("gateway").plusSeconds(2);
      System.setIn(
          new SequenceInputStream(
              new ByteArrayInputStream("first\n".getBytes(US_ASCII)),
              new ByteArrayInputStream("second\n".getBytes(US_ASCII)) {
                @Override
                public synchronized int read(byte[] target, int index, int length) {
                  await()
                      .atMost(TlsCluster.TIMEOUT)
                      .until(() -> Instant.now().isAfter(secondLineTime));
                  return super.read(target, index, length);
                }
              }));

      CommandResult result =
          runClientCommand(cluster, "produce orders --producer gateway --timeout 4s");

      assertThat(result.output())
          .contains("authentication failed", "committed: lines 1 to 1", "not committed: line 2 ")
          .containsIgnoringCase("expired");
      assertThat(result.exitCode()).isEqualTo(8);
      try (OrderbusClient client = cluster.createClient("admin")) {
        assertThat(client.getEndOffset("orders")).isEqualTo(1);
      }
    } finally {
      System.setIn(standardInput);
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

  private CommandResult runClientCommand(TlsCluster cluster, String arguments) {
    return TestDeployment.runMain(
        arguments,
        "--bootstrap=" + cluster.getAddress("broker-a"),
        "--credentials=" + deployment.getCredentials("gateway"));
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
