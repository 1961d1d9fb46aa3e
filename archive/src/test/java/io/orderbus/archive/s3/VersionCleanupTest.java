package io.orderbus.archive.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class VersionCleanupTest {
  private static final String VERSIONS =
      "<ListVersionsResult><IsTruncated>false</IsTruncated>"
          + formatVersion("a", 5, /* isLatest= */ true)
          + formatVersion("a", 4, /* isLatest= */ false)
          + formatVersion("a", 3, /* isLatest= */ false)
          + formatVersion("a", 2, /* isLatest= */ false)
          + formatVersion("a", 1, /* isLatest= */ false)
          + formatVersion("ab", 2, /* isLatest= */ false)
          + "</ListVersionsResult>";

  private final List<String> requests = new CopyOnWriteArrayList<>();

  @Test
  void keepsTheOldestVersionAndThoseAfterTheLimit() throws IOException {
    deleteVersions(/* isVersioned= */ true, /* maxSeconds= */ 3);

    assertThat(requests)
        .filteredOn(request -> request.startsWith("DELETE"))
        .containsExactly("DELETE /bucket/a?versionId=2", "DELETE /bucket/a?versionId=3");
  }

  @Test
  void keepsTheCurrentVersion() throws IOException {
    deleteVersions(/* isVersioned= */ true, /* maxSeconds= */ 9);

    assertThat(requests).contains("DELETE /bucket/a?versionId=4");
    assertThat(requests).doesNotContain("DELETE /bucket/a?versionId=5");
  }

  @Test
  void sendsNoRequestToAnUnversionedBucket() throws IOException {
    deleteVersions(/* isVersioned= */ false, /* maxSeconds= */ 3);

    assertThat(requests).containsExactly("PUT /bucket/a");
  }

  private void deleteVersions(boolean isVersioned, int maxSeconds) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", exchange -> sendResponse(exchange, isVersioned));
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor)) {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      store.put(
          "a",
          () -> Unpooled.EMPTY_BUFFER,
          () ->
              store.deleteIntermediateVersions(
                  "a",
                  maxSeconds * 1000L,
                  () -> result.complete(true),
                  result::completeExceptionally),
          result::completeExceptionally);
      result.join();
    } finally {
      server.stop(0);
    }
  }

  private void sendResponse(HttpExchange exchange, boolean isVersioned) throws IOException {
    try (exchange) {
      String method = exchange.getRequestMethod();
      requests.add(method + " " + exchange.getRequestURI());
      exchange.getResponseHeaders().add("ETag", "tag");
      if (isVersioned) {
        exchange.getResponseHeaders().add("x-amz-version-id", "5");
      }
      if (method.equals("GET")) {
        byte[] body = VERSIONS.getBytes(UTF_8);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      } else {
        exchange.sendResponseHeaders(method.equals("DELETE") ? 204 : 200, -1);
      }
    }
  }

  /** The version's id is its modification time. */
  private static String formatVersion(String key, int seconds, boolean isLatest) {
    return """
    <Version><Key>%s</Key><VersionId>%d</VersionId><IsLatest>%b</IsLatest>
    <LastModified>%s</LastModified></Version>
    """
        .formatted(key, seconds, isLatest, Instant.ofEpochSecond(seconds));
  }
}
