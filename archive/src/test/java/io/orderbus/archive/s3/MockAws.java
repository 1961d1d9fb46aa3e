package io.orderbus.archive.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** S3, STS, and the credential endpoints of a container and an instance, on one loopback port. */
final class MockAws implements AutoCloseable {
  final List<String> stsRequests = new CopyOnWriteArrayList<>();

  /** Each service issues the access key SERVICE-VERSION, with the token SERVICE-VERSION-token. */
  volatile int keyVersion = 1;

  /** By default so short that the SDK refreshes the credentials within seconds. */
  volatile Duration keyLifetime = Duration.ofSeconds(4);

  volatile boolean isStsFailing;
  volatile boolean hasInstanceRole;

  /** The access key and the session token of the last upload, separated by a space. */
  volatile String lastUploadCredentials = "";

  private final HttpServer server;

  MockAws() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/bucket", this::handleUpload);
    server.createContext("/", this::handleSts);
    server.createContext(
        "/container", exchange -> sendResponse(exchange, 200, formatJson("container")));
    server.createContext("/latest", this::handleInstanceMetadata);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleUpload(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getRequestHeaders();
    lastUploadCredentials =
        headers.getFirst("Authorization").replaceFirst(".*Credential=([^/]+)/.*", "$1")
            + " "
            + headers.getFirst("X-Amz-Security-Token");
    exchange.getResponseHeaders().set("ETag", "\"1\"");
    sendResponse(exchange, 200, "");
  }

  private void handleSts(HttpExchange exchange) throws IOException {
    String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    stsRequests.add(form);
    if (isStsFailing) {
      sendResponse(exchange, 503, "");
      return;
    }
    String xml =
        """
        <%1$sResponse><%1$sResult><Credentials>
          <AccessKeyId>sts-%2$d</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
          <SessionToken>sts-%2$d-token</SessionToken><Expiration>%3$s</Expiration>
        </Credentials></%1$sResult></%1$sResponse>
        """
            .formatted(form.replaceFirst(".*Action=(\\w+).*", "$1"), keyVersion, computeExpiry());
    sendResponse(exchange, 200, xml);
  }

  private void handleInstanceMetadata(HttpExchange exchange) throws IOException {
    // The other requests are for the session's token and the role's name.
    boolean isCredentialsRequest = exchange.getRequestURI().getPath().endsWith("/role");
    sendResponse(
        exchange,
        hasInstanceRole ? 200 : 404,
        isCredentialsRequest ? formatJson("instance") : "role");
  }

  private String formatJson(String service) {
    return """
        {"AccessKeyId": "%1$s", "SecretAccessKey": "secret", "Token": "%1$s-token", "Expiration": "%2$s"}
        """
        .formatted(service + "-" + keyVersion, computeExpiry());
  }

  private Instant computeExpiry() {
    return Instant.now().plus(keyLifetime).truncatedTo(ChronoUnit.SECONDS);
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
