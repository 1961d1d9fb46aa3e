package io.orderbus.archive.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Page;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Copies on a mock with the responses of SeaweedFS 4.18. A source's key selects its state. */
class CopySourceTest {
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private volatile String serverName = "SeaweedFS 30GB 4.18";
  private HttpServer server;
  private S3ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Executor directExecutor = Runnable::run;
    store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor);
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"absent", "deleted"})
  void reportsAMissingSourceWithoutWritingTheDestination(String sourceKey) {
    assertThatThrownBy(() -> copyAfterListing(sourceKey))
        .hasCauseInstanceOf(NoSuchObjectException.class);
    assertThat(requests).containsExactly("GET " + sourceKey);
  }

  @ParameterizedTest
  @CsvSource({"versioned,v1", "empty,v2", "unversioned,null"})
  void copiesTheCurrentVersionById(String sourceKey, String versionId) {
    copyAfterListing(sourceKey);

    assertThat(requests)
        .containsExactly(
            "GET " + sourceKey, "COPY bucket/%s?versionId=%s".formatted(sourceKey, versionId));
  }

  @Test
  void failsIfOnlyTheServerOfTheReadHasTheSource() {
    assertThatThrownBy(() -> copyAfterListing("misrouted")).hasCauseInstanceOf(S3Exception.class);
  }

  @Test
  void doesNotReportAFailedReadAsAMissingSource() {
    assertThatThrownBy(() -> copyAfterListing("unreadable")).hasCauseInstanceOf(S3Exception.class);
    assertThat(requests).containsExactly("GET unreadable");
  }

  @Test
  void sendsOneRequestToOtherServers() {
    serverName = "AmazonS3";

    copyAfterListing("versioned");

    assertThat(requests).containsExactly("COPY bucket/versioned");
  }

  private void copyAfterListing(String sourceKey) {
    CompletableFuture<Page> page = new CompletableFuture<>();
    store.list("venue/", "venue/", 10, page::complete, page::completeExceptionally);
    page.join();
    CompletableFuture<Boolean> copied = new CompletableFuture<>();
    store.copy(sourceKey, "copy", () -> copied.complete(true), copied::completeExceptionally);
    copied.join();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String source = exchange.getRequestHeaders().getFirst("x-amz-copy-source");
    exchange.getResponseHeaders().set("Server", serverName);
    if (source != null) {
      requests.add("COPY " + source);
      if (source.contains("absent") || source.contains("misrouted")) {
        sendError(exchange, 400, "InvalidArgument");
      } else {
        sendResponse(exchange, 200, "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>");
      }
    } else if (exchange.getRequestURI().getQuery() != null) {
      sendResponse(
          exchange, 200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
    } else {
      handleRead(exchange, exchange.getRequestURI().getPath().substring("/bucket/".length()));
    }
  }

  private void handleRead(HttpExchange exchange, String key) throws IOException {
    requests.add("GET " + key);
    switch (key) {
      case "absent", "deleted" -> sendError(exchange, 404, "NoSuchKey");
      case "unreadable" -> sendError(exchange, 500, "InternalError");
      case "unversioned" -> sendResponse(exchange, 206, "x");
      case "empty" -> {
        exchange.getResponseHeaders().set("x-amz-version-id", "v2");
        sendError(exchange, 416, "InvalidRange");
      }
      default -> {
        exchange.getResponseHeaders().set("x-amz-version-id", "v1");
        sendResponse(exchange, 206, "x");
      }
    }
  }

  private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
    sendResponse(exchange, status, "<Error><Code>%s</Code></Error>".formatted(code));
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      byte[] content = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, content.length);
      exchange.getResponseBody().write(content);
    }
  }
}
