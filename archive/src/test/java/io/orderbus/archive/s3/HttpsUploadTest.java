package io.orderbus.archive.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Over https the payload is unsigned, so only the server's certificate protects it. */
class HttpsUploadTest {
  private static final String PASSWORD = "password";
  private static final String TRUST_STORE_PROPERTY = "javax.net.ssl.trustStore";

  private final byte[] content = new byte[1_000_000];
  private final List<byte[]> bodies = new CopyOnWriteArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void restoreTrustStore() {
    System.clearProperty(TRUST_STORE_PROPERTY);
    System.clearProperty(TRUST_STORE_PROPERTY + "Password");
  }

  @Test
  void uploadsToATrustedServer() throws Exception {
    new Random(1).nextBytes(content);

    assertThat(putObject("ip:127.0.0.1", /* isTrusted= */ true)).isEqualTo("stored");
    assertThat(bodies).singleElement().isEqualTo(content);
  }

  @Test
  void refusesAnUntrustedCertificate() throws Exception {
    assertThat(putObject("ip:127.0.0.1", /* isTrusted= */ false)).contains("SSLHandshakeException");
    assertThat(bodies).isEmpty();
  }

  @Test
  void refusesTheCertificateOfAnotherHost() throws Exception {
    assertThat(putObject("ip:127.0.0.2", /* isTrusted= */ true)).contains("SSLHandshakeException");
    assertThat(bodies).isEmpty();
  }

  /** Returns "stored", or the failure's message. */
  private String putObject(String certifiedName, boolean isTrusted) throws Exception {
    Path keyFile = createKeyFile(certifiedName);
    if (isTrusted) {
      System.setProperty(TRUST_STORE_PROPERTY, keyFile.toString());
      System.setProperty(TRUST_STORE_PROPERTY + "Password", PASSWORD);
    }
    HttpsServer server = startServer(keyFile);
    URI endpoint = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(
            new S3Config("bucket", "us-east-1", endpoint, "test", "test"), directExecutor)) {
      var result = new CompletableFuture<String>();
      store.put(
          "key",
          () -> Unpooled.wrappedBuffer(content),
          () -> result.complete("stored"),
          failure -> result.complete(failure.getMessage()));
      return result.join();
    } finally {
      server.stop(0);
    }
  }

  private Path createKeyFile(String certifiedName) throws IOException, InterruptedException {
    Path keyFile = directory.resolve("server.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=server",
                "-ext",
                "san=" + certifiedName,
                "-keystore",
                keyFile.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    return keyFile;
  }

  private HttpsServer startServer(Path keyFile) throws Exception {
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(
        KeyStore.getInstance(keyFile.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    var server =
        HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    server.createContext("/", this::storeObject);
    server.start();
    return server;
  }

  private void storeObject(HttpExchange exchange) throws IOException {
    try (exchange) {
      bodies.add(exchange.getRequestBody().readAllBytes());
      exchange.getResponseHeaders().set("ETag", "1");
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
