package io.orderbus.archive.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectStore.Summary;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.services.s3.model.S3Exception;

class S3UploadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String CHECKSUM_HEADER = "x-amz-checksum-crc32c";
  private static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";

  private enum Response {
    CONFIRM_CHECKSUM,
    ENCRYPT,
    BAD_DIGEST,
    SLOW_DOWN,
    EARLY_REFUSAL,
    NONE
  }

  private final byte[] content = new byte[300_001];
  private final List<Boolean> signedPayloads = new CopyOnWriteArrayList<>();
  private final List<byte[]> bodies = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private final List<String> encryptionHeaders = new CopyOnWriteArrayList<>();
  private S3ObjectStore store;
  private volatile Response response = Response.CONFIRM_CHECKSUM;

  S3UploadTest() throws IOException {
    new Random(1).nextBytes(content);
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    store = createStore(null);
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @Test
  void signsEachPayloadOverHttp() {
    assertThat(putObject()).succeedsWithin(TIMEOUT);
    assertThat(putObject()).succeedsWithin(TIMEOUT);

    assertThat(signedPayloads).containsExactly(true, true);
    assertThat(bodies).allSatisfy(body -> assertThat(body).isEqualTo(content));
  }

  /**
   * Under SSE-KMS, an ETag looks like the content's MD5, but differs from it and between uploads.
   */
  @ParameterizedTest
  @CsvSource({"alias/orders, aws:kms alias/orders", ", null null"})
  void storesAndReadsAnObjectUnderSseKms(String kmsKeyId, String expectedHeaders) {
    store.close();
    store = createStore(kmsKeyId);
    response = Response.ENCRYPT;
    var download = new CompletableFuture<byte[]>();

    assertThat(putObject()).succeedsWithin(TIMEOUT);
    assertThat(putObject()).succeedsWithin(TIMEOUT);
    store.get(
        new Summary("key", content.length),
        ByteBufUtil::getBytes,
        download::complete,
        download::completeExceptionally);

    assertThat(download).succeedsWithin(TIMEOUT).isEqualTo(content);
    // With a key, the probe precedes the two uploads.
    assertThat(encryptionHeaders.removeLast()).isEqualTo("null null");
    assertThat(encryptionHeaders).hasSize(kmsKeyId == null ? 2 : 3).containsOnly(expectedHeaders);
  }

  @Test
  void failsAnUploadThatTheServerDoesNotEncrypt() {
    store.close();
    store = createStore("alias/orders");

    assertThat(putObject())
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withMessageContaining("did not confirm SSE-KMS");
    assertThat(bodies).singleElement().isEqualTo(new byte[0]);
  }

  @Test
  void reportsTheErrorOfTheResponseBody() {
    response = Response.BAD_DIGEST;

    assertThat(putObject())
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(S3Exception.class)
        .withMessageContaining("wrong checksum");
  }

  /** The upload exceeds the sockets' buffers, so the response precedes its end. */
  @Test
  void reportsARefusalThatPrecedesTheEndOfTheBody() {
    response = Response.EARLY_REFUSAL;
    ByteBuf large = Unpooled.directBuffer(32 << 20).writerIndex(32 << 20);

    assertThat(putObject(large))
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withMessageContaining("Status Code: 403");

    response = Response.CONFIRM_CHECKSUM;
    assertThat(putObject()).succeedsWithin(TIMEOUT);
    assertThat(large.refCnt()).isZero();
  }

  @Test
  void spacesWritesAfterSlowDown() {
    response = Response.SLOW_DOWN;
    Stream.generate(this::putObject)
        .limit(40)
        .toList()
        .forEach(upload -> assertThat(upload).failsWithin(TIMEOUT));
    response = Response.CONFIRM_CHECKSUM;
    long startNanos = System.nanoTime();

    var uploads = Stream.generate(this::putObject).limit(31).toList();

    uploads.forEach(upload -> assertThat(upload).succeedsWithin(TIMEOUT));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void sendsHeapAndDirectChunksInOrder() {
    ByteBuf direct = Unpooled.directBuffer().writeBytes(content, 100, content.length - 100);

    assertThat(putObject(Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(content, 0, 100), direct)))
        .succeedsWithin(TIMEOUT);

    assertThat(bodies).singleElement().isEqualTo(content);
    assertThat(direct.refCnt()).isZero();
  }

  /** The endpoint's port is closed, and the server is the proxy. */
  @Test
  void uploadsThroughTheProxyOfTheJvm() {
    store.close();
    System.setProperty("http.proxyHost", "127.0.0.1");
    System.setProperty("http.proxyPort", Integer.toString(server.getAddress().getPort()));
    System.setProperty("http.nonProxyHosts", "none");
    try {
      store = createStore(URI.create("http://127.0.0.1:1"), null);
    } finally {
      List.of("http.proxyHost", "http.proxyPort", "http.nonProxyHosts")
          .forEach(System::clearProperty);
    }

    assertThat(putObject()).succeedsWithin(TIMEOUT);
    assertThat(bodies).singleElement().isEqualTo(content);
  }

  @Test
  void abortsAnUploadWithoutResponse() {
    response = Response.NONE;

    assertThat(putObject())
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(ApiCallTimeoutException.class);
  }

  private S3ObjectStore createStore(String kmsKeyId) {
    return createStore(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), kmsKeyId);
  }

  private static S3ObjectStore createStore(URI endpoint, String kmsKeyId) {
    Executor directExecutor = Runnable::run;
    return new S3ObjectStore(
        new S3Config("bucket", "us-east-1", endpoint, "a", "b", kmsKeyId), directExecutor);
  }

  private CompletableFuture<Boolean> putObject() {
    return putObject(Unpooled.wrappedBuffer(content));
  }

  private CompletableFuture<Boolean> putObject(ByteBuf object) {
    var result = new CompletableFuture<Boolean>();
    store.put("key", () -> object, () -> result.complete(true), result::completeExceptionally);
    return result;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    if (response == Response.EARLY_REFUSAL) {
      exchange.sendResponseHeaders(403, 1);
      exchange.getResponseBody().write(' ');
      exchange.getResponseBody().flush();
      return;
    }
    Headers headers = exchange.getRequestHeaders();
    encryptionHeaders.add(
        headers.getFirst(ENCRYPTION_HEADER)
            + " "
            + headers.getFirst(ENCRYPTION_HEADER + "-aws-kms-key-id"));
    exchange.getResponseHeaders().set("ETag", "\"%032x\"".formatted(encryptionHeaders.size()));
    if (response == Response.ENCRYPT) {
      exchange.getResponseHeaders().set(ENCRYPTION_HEADER, "aws:kms");
    }
    if (exchange.getRequestMethod().equals("GET")) {
      try (exchange) {
        exchange.sendResponseHeaders(206, bodies.getLast().length);
        exchange.getResponseBody().write(bodies.getLast());
      }
      return;
    }
    signedPayloads.add(!"UNSIGNED-PAYLOAD".equals(headers.getFirst("x-amz-content-sha256")));
    bodies.add(exchange.getRequestBody().readAllBytes());
    if (response == Response.NONE) {
      return;
    }
    try (exchange) {
      if (response == Response.SLOW_DOWN) {
        exchange.sendResponseHeaders(503, 0);
        exchange
            .getResponseBody()
            .write("<Error><Code>SlowDown</Code></Error>".getBytes(StandardCharsets.UTF_8));
        return;
      }
      if (response == Response.BAD_DIGEST) {
        exchange.sendResponseHeaders(400, 0);
        String xml = "<Error><Code>BadDigest</Code><Message>wrong checksum</Message></Error>";
        exchange.getResponseBody().write(xml.getBytes(StandardCharsets.UTF_8));
        return;
      }
      exchange.getResponseHeaders().set(CHECKSUM_HEADER, headers.getFirst(CHECKSUM_HEADER));
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
