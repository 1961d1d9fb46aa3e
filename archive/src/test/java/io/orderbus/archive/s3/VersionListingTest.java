package io.orderbus.archive.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In one directory, the mock has the object a, the deleted key b, and the object c. */
class VersionListingTest {
  private static final String DIRECTORY = "venue/0000000001/";

  @Test
  void marksANonemptyPageOfSeaweedAsTruncated() throws IOException {
    assertThat(listPage("SeaweedFS 30GB 4.18", DIRECTORY))
        .usingRecursiveComparison()
        .ignoringFields("objects.listingMillis")
        .isEqualTo(
            new Page(List.of(new Summary("venue/0000000001/a", 1)), /* isTruncated= */ true));
  }

  @Test
  void findsAnObjectAfterAPageOfDeleteMarkers() throws IOException {
    assertThat(listPage("SeaweedFS 30GB 4.18", "venue/0000000001/a").objects())
        .containsExactly(new Summary("venue/0000000001/c", 1));
  }

  @Test
  void findsThatObjectBehindAProxyThatReplacesTheServerHeader() throws IOException {
    var headers = Map.of("Server", "nginx", "X-Amz-Request-Id", "18F9851BBE827ACF41A043AF");

    assertThat(listPage(headers, DIRECTORY, DIRECTORY + "a").objects())
        .containsExactly(new Summary(DIRECTORY + "c", 1));
  }

  /** The IDs have the forms of Amazon S3, MinIO, and a server that starts them with seconds. */
  @ParameterizedTest
  @ValueSource(strings = {"1B2C3D4E5F6G7H8J", "18F9851BBE827ACF", "6B42A0C874E88A4D89061234"})
  void listsNoVersionsOfAnotherServerBehindAProxy(String requestId) throws IOException {
    var headers = Map.of("Server", "nginx", "X-Amz-Request-Id", requestId);

    assertThat(listPage(headers, DIRECTORY, DIRECTORY + "a").objects()).isEmpty();
  }

  @Test
  void listsNoVersionsOfAnotherServer() throws IOException {
    assertThat(listPage("AmazonS3", "venue/0000000001/a").objects()).isEmpty();
  }

  /** ListObjectsV2 skips c, and continues with the next directory. */
  @ParameterizedTest
  @ValueSource(strings = {"venue/", "venue/0"})
  void findsAnObjectThatAPageOfSeveralDirectoriesOmits(String prefix) throws IOException {
    assertThat(listPage("SeaweedFS 30GB 4.18", prefix, DIRECTORY + "a").objects())
        .containsExactly(new Summary(DIRECTORY + "c", 1));
  }

  private static Page listPage(String serverName, String startAfter) throws IOException {
    return listPage(serverName, DIRECTORY, startAfter);
  }

  private static Page listPage(String serverName, String prefix, String startAfter)
      throws IOException {
    return listPage(Map.of("Server", serverName), prefix, startAfter);
  }

  private static Page listPage(Map<String, String> headers, String prefix, String startAfter)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", exchange -> sendResponse(exchange, headers));
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor)) {
      CompletableFuture<Page> page = new CompletableFuture<>();
      store.list(
          prefix, startAfter, ObjectStore.ALL_KEYS, page::complete, page::completeExceptionally);
      return page.join();
    } finally {
      server.stop(0);
    }
  }

  private static void sendResponse(HttpExchange exchange, Map<String, String> headers)
      throws IOException {
    try (exchange) {
      byte[] body = formatBody(exchange.getRequestURI().getQuery()).getBytes(UTF_8);
      headers.forEach(exchange.getResponseHeaders()::add);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static String formatBody(String query) {
    if (query.contains("key-marker=venue/0000000001/a")) {
      return """
      <ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>venue/0000000001/b</NextKeyMarker>
      <DeleteMarker><Key>venue/0000000001/b</Key><IsLatest>true</IsLatest></DeleteMarker>
      <Version><Key>venue/0000000001/b</Key><IsLatest>false</IsLatest><Size>1</Size></Version>
      </ListVersionsResult>
      """;
    }
    if (query.contains("key-marker=venue/0000000001/b")) {
      return """
      <ListVersionsResult><IsTruncated>false</IsTruncated>
      <Version><Key>venue/0000000001/c</Key><IsLatest>true</IsLatest><Size>1</Size></Version>
      </ListVersionsResult>
      """;
    }
    if (query.matches(".*prefix=venue/0?(&.*)?")) {
      return """
      <ListBucketResult><IsTruncated>false</IsTruncated>
      <Contents><Key>venue/0000000002/a</Key><Size>1</Size></Contents></ListBucketResult>
      """;
    }
    return """
    <ListBucketResult><IsTruncated>false</IsTruncated>
    <Contents><Key>venue/0000000001/a</Key><Size>1</Size></Contents></ListBucketResult>
    """;
  }
}
