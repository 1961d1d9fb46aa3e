package io.orderbus.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.cli.cluster.ClusterCommand;
import io.orderbus.cli.local.Ports;
import io.orderbus.controller.ControllerConfig;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.config.HttpConfig;
import io.orderbus.server.config.Units;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import io.orderbus.transport.tls.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The HTTP port of one controller, with the files that {@code cluster init} writes. */
final class MonitoringServerTest {
  private static final String NODE_ID = "controller-a";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static Path clusterFile;
  private static ControllerConfig config;
  private static Address address;
  private static NodeSecurity security;
  private static NettyRuntime runtime;
  private static MonitoringServer server;

  @BeforeAll
  static void startController() throws Exception {
    for (String name : List.of("venue", "foreign")) {
      runClusterCommand(
          ("init --directory DIR/%s --cluster-id venue --zone a=127.0.0.1 --zone b=127.0.0.1 --zone c=127.0.0.1"
                  + " --bucket orders --region local --endpoint http://127.0.0.1:1 --data-directory DIR/data --base-port %d")
              .formatted(name, Ports.findFreeRange(6)));
    }
    runClusterCommand("certificate issue prometheus --directory DIR/venue --monitor");
    runClusterCommand("certificate issue gateway --directory DIR/venue --read orders");
    clusterFile = directory.resolve("venue/cluster.yaml");
    config = ConfigFiles.readController(clusterFile, NODE_ID);
    address = HttpConfig.findListenAddress(clusterFile, Role.CONTROLLER, NODE_ID).orElseThrow();
    security = NodeSecurity.open(clusterFile, Role.CONTROLLER, config.node());
    server = MonitoringServer.start(address, security);

    assertThat(sendRequest("venue/credentials/prometheus", "GET", "/health").statusCode())
        .isEqualTo(200);
    assertThat(sendRequest("venue/credentials/prometheus", "GET", "/ready").body())
        .contains("starting");

    runtime = NettyRuntime.start(NODE_ID, Throwable::printStackTrace);
    EventLoop loop = runtime.getEventLoop();
    Network network = security.createNetwork(runtime, config.node().getIdleTimeout());
    ControllerNode node =
        runtime.invokeAndWait(() -> ControllerNode.start(config, loop, network, new LocalDisk()));
    server.serveNode(
        config.node(), Role.CONTROLLER, loop, node, CompletableFuture.completedFuture(null));
  }

  @AfterAll
  static void stopController() {
    server.close();
    runtime.close();
    security.close();
  }

  @Test
  void exportsTheCertificateExpiryToAClientWithTheRightToMonitor() throws Exception {
    Instant expiry =
        Credentials.load(directory.resolve("venue/credentials/" + NODE_ID)).getExpiry();

    assertThat(sendRequest("venue/credentials/prometheus", "GET", "/metrics").body())
        .contains(
            "orderbus_certificate_expiry_timestamp_seconds{cluster_id=\"venue\",node=\"controller-a\",zone=\"a\"} "
                + (double) expiry.getEpochSecond())
        .as("a controller without a quorum exports no state of the cluster")
        .doesNotContain("orderbus_cluster_");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/status.json", "/metrics", "/health", "/ready"})
  void refusesAClientWithoutTheRightToMonitor(String path) throws Exception {
    HttpResponse<String> response = sendRequest("venue/credentials/gateway", "GET", path);

    assertThat(response.statusCode()).isEqualTo(403);
    assertThat(response.body()).contains("gateway").doesNotContain(NODE_ID);
  }

  @Test
  void refusesAClientWithAForeignCertificateOrNoneOrWithoutTls() throws Exception {
    // These clients trust the server, so only the server can refuse.
    Path foreign = directory.resolve("foreign/credentials/admin");
    Files.write(
        foreign.resolve(Credentials.AUTHORITIES_FILE),
        Files.readAllBytes(
            directory.resolve("venue/credentials/admin").resolve(Credentials.AUTHORITIES_FILE)),
        StandardOpenOption.APPEND);
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    authorities.setCertificateEntry(
        "venue",
        Credentials.load(directory.resolve("venue/credentials/admin")).getAuthorities().getFirst());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    SSLContext anonymous = SSLContext.getInstance("TLS");
    anonymous.init(null, trust.getTrustManagers(), null);

    assertThatThrownBy(() -> sendRequest("foreign/credentials/admin", "GET", "/metrics"))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> sendRequest(anonymous, createRequest("https", "/metrics")))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> sendRequest(anonymous, createRequest("http", "/metrics")))
        .isInstanceOf(IOException.class);
  }

  @Test
  void answersBadRequestsWithoutHarmToOthers() throws Exception {
    String credentials = "venue/credentials/prometheus";
    assertThat(sendRequest(credentials, "POST", "/metrics").statusCode()).isEqualTo(405);
    assertThat(sendRequest(credentials, "GET", "/../StatusPage.class").statusCode()).isEqualTo(404);
    assertThatThrownBy(
            () ->
                sendRequest(
                    loadContext(credentials),
                    createRequest("https", "/health").header("Padding", "x".repeat(20_000))))
        .isInstanceOf(IOException.class);

    try (Socket stalled = new Socket(address.host(), address.port())) {
      stalled.getOutputStream().write(22); // The first byte of a TLS handshake.
      assertThat(sendRequest(credentials, "HEAD", "/").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void namesAnAddressThatIsInUseOrNeedsTls() throws IOException {
    Path file = Files.writeString(directory.resolve("plaintext.yaml"), "cluster_id: venue\n");
    try (NodeSecurity plaintext = NodeSecurity.open(file, Role.CONTROLLER, config.node())) {
      assertThatThrownBy(() -> MonitoringServer.start(address, plaintext))
          .hasMessageContaining("cannot listen on http_listen=" + address);
      assertThatThrownBy(
              () -> MonitoringServer.start(new Address("0.0.0.0", address.port()), plaintext))
          .hasMessageContainingAll("http_listen=0.0.0.0", "requires TLS");
    }
  }

  private static void runClusterCommand(String arguments) {
    CommandLine command =
        new CommandLine(new ClusterCommand())
            .registerConverter(Duration.class, Units::parseDuration)
            .setOut(new PrintWriter(Writer.nullWriter()));
    assertThat(command.execute(arguments.replace("DIR", directory.toString()).split(" "))).isZero();
  }

  private static SSLContext loadContext(String credentials) throws IOException {
    return Credentials.load(directory.resolve(credentials)).createJdkContext();
  }

  private static HttpRequest.Builder createRequest(String scheme, String path) {
    return HttpRequest.newBuilder(URI.create(scheme + "://" + address + path)).timeout(TIMEOUT);
  }

  private static HttpResponse<String> sendRequest(String credentials, String method, String path)
      throws Exception {
    return sendRequest(
        loadContext(credentials),
        createRequest("https", path).method(method, HttpRequest.BodyPublishers.noBody()));
  }

  private static HttpResponse<String> sendRequest(SSLContext context, HttpRequest.Builder request)
      throws Exception {
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
