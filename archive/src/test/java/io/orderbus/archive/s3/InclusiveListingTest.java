package io.orderbus.archive.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orderbus.archive.ObjectStore.Page;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** A server lists the key of {@code start-after} too, as SeaweedFS does in a versioned bucket. */
class InclusiveListingTest {
  private static final byte[] BODY =
      """
      <ListBucketResult><IsTruncated>false</IsTruncated>
      <Contents><Key>venue/last</Key><Size>1</Size></Contents></ListBucketResult>
      """
          .getBytes(UTF_8);

  @Test
  void listsNothingAfterTheLastKey() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", InclusiveListingTest::sendResponse);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor)) {
      CompletableFuture<Page> page = new CompletableFuture<>();

      store.list("venue/", "venue/last", 10, page::complete, page::completeExceptionally);

      assertThat(page.join()).isEqualTo(new Page(List.of(), /* isTruncated= */ false));
    } finally {
      server.stop(0);
    }
  }

  private static void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, BODY.length);
      exchange.getResponseBody().write(BODY);
    }
  }
}
