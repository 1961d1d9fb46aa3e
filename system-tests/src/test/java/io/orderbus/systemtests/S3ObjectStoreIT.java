package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.s3.S3Config;
import io.orderbus.archive.s3.S3ObjectStore;
import io.orderbus.cli.local.LocalNode;
import io.orderbus.cli.local.NodeLauncher;
import io.orderbus.protocol.Address;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@link S3ObjectStore} against the S3 server of a local cluster. */
@Timeout(120)
class S3ObjectStoreIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static LocalNode server;
  private static NettyRuntime runtime;
  private static S3ObjectStore store;

  @BeforeAll
  static void startServer() throws IOException {
    int port;
    try (ServerSocket socket = bindSocket()) {
      port = socket.getLocalPort();
    }
    server = new LocalNode("s3", LocalNode.Kind.S3, "", new Address("127.0.0.1", port), directory);
    Files.writeString(
        server.getConfigFile(),
        "endpoint=http://%s\nbucket=test\naccess_key=user\nsecret_key=secret\n"
            .formatted(server.address()));
    NodeLauncher.launchNode(server);
    runtime = NettyRuntime.start("test", Throwable::printStackTrace);
    store = createStore(port, "secret");
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> listKeys("none/", "none/", 1) != null);
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.findProcess().ifPresent(ProcessHandle::destroyForcibly);
    await().atMost(TIMEOUT).until(() -> server.findProcess().isEmpty());
    store.close();
    runtime.close();
  }

  @Test
  void readsAnObjectThatWasStoredConcurrentlyManyTimes() throws Exception {
    byte[] content = new byte[4 << 20];
    new Random(1).nextBytes(content);
    List<CompletableFuture<Void>> puts =
        IntStream.range(0, 8).mapToObj(_ -> putObject(store, "same/1/key", content)).toList();
    for (CompletableFuture<Void> put : puts) {
      put.get();
    }

    Summary summary = new Summary("same/1/key", content.length);
    assertThat(listKeys("same/", "same/", 9))
        .usingRecursiveComparison()
        .ignoringFields("objects.modificationMillis", "objects.listingMillis")
        .isEqualTo(new Page(List.of(summary), false));
    assertThat(getObject(summary).get()).isEqualTo(content);
  }

  @Test
  void listsPagesInKeyOrderAfterAnAbsentKey() throws Exception {
    for (String key : List.of("list/1/3-0", "list/1/1-0", "list/1/4-0", "list/1/2-0", "list/2/5")) {
      putObject(store, key, new byte[1]).get();
    }

    assertThat(listKeys("list/1/", "list/1/1z", 2))
        .usingRecursiveComparison()
        .ignoringFields("objects.modificationMillis", "objects.listingMillis")
        .isEqualTo(
            new Page(List.of(new Summary("list/1/2-0", 1), new Summary("list/1/3-0", 1)), true));
    assertThat(listKeys("list/1/", "list/1/3-0", 2))
        .usingRecursiveComparison()
        .ignoringFields("objects.modificationMillis", "objects.listingMillis")
        .isEqualTo(new Page(List.of(new Summary("list/1/4-0", 1)), false));
  }

  @Test
  void listsALaterModificationTimeAfterACopyOntoItself() throws Exception {
    putObject(store, "renew/1/key", new byte[1]).get();
    long initialMillis = listKeys("renew/", "renew/", 9).objects().getFirst().modificationMillis();

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              CompletableFuture<Void> copied = new CompletableFuture<>();
              store.copy(
                  "renew/1/key",
                  "renew/1/key",
                  () -> copied.complete(null),
                  copied::completeExceptionally);
              copied.get();
              return listKeys("renew/", "renew/", 9).objects().getFirst().modificationMillis()
                  > initialMillis;
            });
  }

  @Test
  void deletesAnObjectAndAcceptsARepeatedDeletion() throws Exception {
    putObject(store, "delete/1/key", new byte[1]).get();

    for (int attempt = 0; attempt < 2; attempt++) {
      CompletableFuture<Void> deleted = new CompletableFuture<>();
      store.delete("delete/1/key", () -> deleted.complete(null), deleted::completeExceptionally);
      deleted.get();
    }

    assertThat(listKeys("delete/", "delete/", 9).objects()).isEmpty();
  }

  @Test
  void reportsAMissingObject() {
    assertThat(getObject(new Summary("absent", 1)))
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void failsWithAWrongSecretAndDoesNotRevealIt() {
    try (S3ObjectStore denied = createStore(server.address().port(), "mistyped-secret")) {
      assertThat(putObject(denied, "denied", new byte[1]))
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("403")
          .withMessageNotContaining("mistyped-secret");
    }
  }

  @Test
  void timesOutAnUploadThatTheServerDoesNotRead() throws IOException {
    try (ServerSocket silentServer = bindSocket();
        S3ObjectStore hung = createStore(silentServer.getLocalPort(), "secret")) {
      assertThat(putObject(hung, "hung", new byte[8 << 20]))
          .failsWithin(TIMEOUT)
          .withThrowableOfType(ExecutionException.class)
          .withMessageContaining("ApiCallTimeoutException");
    }
  }

  private static ServerSocket bindSocket() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  private static S3ObjectStore createStore(int port, String secretKey) {
    URI endpoint = URI.create("http://127.0.0.1:" + port);
    return new S3ObjectStore(
        new S3Config("test", "us-east-1", endpoint, "user", secretKey), runtime.getEventLoop());
  }

  private static CompletableFuture<Void> putObject(S3ObjectStore into, String key, byte[] content) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    into.put(
        key,
        () -> Unpooled.wrappedBuffer(content),
        () -> result.complete(null),
        result::completeExceptionally);
    return result;
  }

  private static CompletableFuture<byte[]> getObject(Summary object) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    store.get(object, ByteBufUtil::getBytes, result::complete, result::completeExceptionally);
    return result;
  }

  private static Page listKeys(String prefix, String startAfter, int maxKeyCount) throws Exception {
    CompletableFuture<Page> result = new CompletableFuture<>();
    store.list(prefix, startAfter, maxKeyCount, result::complete, result::completeExceptionally);
    return result.get();
  }
}
