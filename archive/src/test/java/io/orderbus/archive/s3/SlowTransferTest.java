package io.orderbus.archive.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

class SlowTransferTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final byte[] BODY =
      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
          .getBytes(StandardCharsets.UTF_8);

  private final CompletableFuture<Object> result = new CompletableFuture<>();
  private HttpServer server;
  private S3ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 1024);
    server.createContext("/", SlowTransferTest::sendResponse);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Executor directExecutor = Runnable::run;
    store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor);
  }

  @AfterEach
  void stopServer() {
    result.complete("stopped");
    store.close();
    server.stop(0);
  }

  @Test
  void endsAListingWhileDownloadsOccupyAllTheirThreads() {
    for (int count = 0; count < 300; count++) {
      store.get(
          new ObjectStore.Summary("key", BODY.length),
          _ -> "read",
          _ -> result.join(),
          _ -> result.join());
    }

    store.list("key", "key", 1, result::complete, result::complete);

    assertThat(result).succeedsWithin(TIMEOUT);
  }

  @Test
  void completesADownloadThatMakesProgress() {
    store.get(
        new ObjectStore.Summary("slow", BODY.length),
        _ -> "read",
        result::complete,
        result::complete);

    assertThat(result).succeedsWithin(TIMEOUT).isEqualTo("read");
  }

  /** At the server's rate, it takes twice its timeout of 12 s. */
  @Test
  void completesAnUploadThatMakesProgress() {
    store.put(
        "slow",
        () -> Unpooled.wrappedBuffer(new byte[16_000_000]),
        () -> result.complete("stored"),
        result::complete);

    assertThat(result).succeedsWithin(TIMEOUT.multipliedBy(3)).isEqualTo("stored");
  }

  @Test
  void completesACopyOfAnObjectThatTakesOverFourSeconds() {
    store.copy("large", "large", () -> result.complete("copied"), result::complete);

    assertThat(result).succeedsWithin(TIMEOUT).isEqualTo("copied");
  }

  @Test
  void abortsADownloadThatStops() {
    store.get(
        new ObjectStore.Summary("stopped", BODY.length),
        _ -> "read",
        result::complete,
        result::complete);

    assertThat(result).succeedsWithin(TIMEOUT).isInstanceOf(ApiCallTimeoutException.class);
  }

  private static void sendResponse(HttpExchange exchange) throws IOException {
    if (exchange.getRequestURI().getPath().endsWith("stopped")) {
      exchange.getResponseHeaders().set("ETag", "1");
      exchange.sendResponseHeaders(200, BODY.length);
      exchange.getResponseBody().write(BODY[0]);
      exchange.getResponseBody().flush();
      return;
    }
    try (exchange) {
      while (exchange.getRequestBody().readNBytes(66_000).length > 0) {
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
      if (exchange.getRequestHeaders().containsKey("x-amz-copy-source")) {
        LockSupport.parkNanos(Duration.ofSeconds(6).toNanos());
        exchange.sendResponseHeaders(200, 0);
        String xml = "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>";
        exchange.getResponseBody().write(xml.getBytes(StandardCharsets.UTF_8));
        return;
      }
      if (exchange.getRequestMethod().equals("PUT")) {
        exchange.getResponseHeaders().set("ETag", "1");
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      exchange.getResponseHeaders().set("ETag", "1");
      exchange.sendResponseHeaders(200, BODY.length);
      for (byte value : BODY) {
        exchange.getResponseBody().write(value);
        if (exchange.getRequestURI().getPath().endsWith("slow")) {
          exchange.getResponseBody().flush();
          LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
      }
    }
  }
}
