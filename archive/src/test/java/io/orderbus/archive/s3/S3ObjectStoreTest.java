package io.orderbus.archive.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3ObjectStoreTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "<html><body>Down for maintenance</body></html>"})
  void failsRequestsThatAProxyAnswersWithStatus200(String body) throws IOException {
    HttpServer server = startServer(200, body.getBytes(StandardCharsets.UTF_8));
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var put = new CompletableFuture<Object>();
    var get = new CompletableFuture<Object>();
    var list = new CompletableFuture<Object>();
    var copy = new CompletableFuture<Object>();
    var deletion = new CompletableFuture<Object>();
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor)) {
      store.put("key", () -> Unpooled.copyInt(1), () -> put.complete("stored"), put::complete);
      store.get(new ObjectStore.Summary("key", 4), _ -> "read", get::complete, get::complete);
      store.list("key", "key", 1, list::complete, list::complete);
      store.copy("key", "copy", () -> copy.complete("copied"), copy::complete);
      store.delete("key", () -> deletion.complete("deleted"), deletion::complete);

      for (CompletableFuture<Object> result : List.of(put, get, list, copy, deletion)) {
        assertThat(result).succeedsWithin(Duration.ofSeconds(60)).isInstanceOf(Exception.class);
      }
    } finally {
      server.stop(0);
    }
  }

  @Test
  void recognizesAnObjectInAnArchiveTier() throws IOException {
    HttpServer server =
        startServer(
            403, "<Error><Code>InvalidObjectState</Code></Error>".getBytes(StandardCharsets.UTF_8));
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var get = new CompletableFuture<Object>();
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor)) {
      store.get(new ObjectStore.Summary("key", 4), _ -> "read", get::complete, get::complete);

      assertThat(get)
          .succeedsWithin(Duration.ofSeconds(60))
          .isInstanceOf(ObjectStore.ArchiveTierException.class);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void sendsTheChecksumHeaderThatObjectLockRequires() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    var checksum = new CompletableFuture<String>();
    server.createContext(
        "/",
        exchange -> {
          checksum.complete(
              String.valueOf(exchange.getRequestHeaders().getFirst("x-amz-checksum-crc32c")));
          exchange.close();
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor)) {
      store.put(
          "key",
          () ->
              Unpooled.wrappedBuffer(
                  "1234".getBytes(StandardCharsets.UTF_8),
                  "56789".getBytes(StandardCharsets.UTF_8)),
          () -> {},
          _ -> {});

      // 0xE3069283, the check value of CRC32C, in Base64.
      assertThat(checksum).succeedsWithin(Duration.ofSeconds(60)).isEqualTo("4waSgw==");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void failsARequestWhoseBodyIsShorterThanItsRange() throws IOException {
    assertThat(getFourBytes(206, "ab", "bytes 0-3/4"))
        .isInstanceOfSatisfying(
            RuntimeException.class,
            failure ->
                assertThat(failure)
                    .hasMessageContaining("ended after 2 of 4 bytes")
                    .matches(_ -> !ObjectStore.isObjectFailure(failure)));
  }

  @Test
  void decodesAnObjectThatIsShorterThanRequested() throws IOException {
    assertThat(getFourBytes(206, "ab", "bytes 0-1/2")).isEqualTo("ab");
  }

  @Test
  void decodesAnEmptyObject() throws IOException {
    assertThat(getFourBytes(416, "<Error><Code>InvalidRange</Code></Error>", "bytes */0"))
        .isEqualTo("");
  }

  /** Returns the content or the failure of a get that has this response. */
  private static Object getFourBytes(int status, String body, String contentRange)
      throws IOException {
    HttpServer server =
        startServer(
            status,
            body.getBytes(StandardCharsets.UTF_8),
            Map.of("ETag", "\"1\"", "Content-Range", contentRange));
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var get = new CompletableFuture<Object>();
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor)) {
      store.get(
          new ObjectStore.Summary("key", 4),
          content -> content.toString(StandardCharsets.UTF_8),
          get::complete,
          get::complete);
      return get.join();
    } finally {
      server.stop(0);
    }
  }

  private static HttpServer startServer(int status, byte[] body) throws IOException {
    return startServer(status, body, Map.of());
  }

  private static HttpServer startServer(int status, byte[] body, Map<String, String> headers)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            headers.forEach(exchange.getResponseHeaders()::set);
            exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    return server;
  }
}
