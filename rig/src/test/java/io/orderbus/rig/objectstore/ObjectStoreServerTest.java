package io.orderbus.rig.objectstore;

import static io.orderbus.rig.objectstore.ObjectStoreServer.BUCKET_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Object;

class ObjectStoreServerTest {
  @TempDir Path directory;
  private ObjectStoreServer server;
  private S3Client client;

  @BeforeEach
  void startServerWithoutLatency() throws IOException {
    startServer(Duration.ZERO);
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "0, true, WHEN_SUPPORTED",
    "3000001, true, WHEN_SUPPORTED",
    "3000001, true, WHEN_REQUIRED",
    "3000001, false, WHEN_SUPPORTED",
    "3000001, false, WHEN_REQUIRED"
  })
  void returnsWhatWasPutInEveryBodyEncoding(
      int size, boolean chunked, RequestChecksumCalculation checksums) {
    byte[] expected = new byte[size];
    new Random(size).nextBytes(expected);
    try (S3Client writer =
        createClientBuilder()
            .requestChecksumCalculation(checksums)
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(chunked))
            .build()) {
      writer.putObject(
          request -> request.bucket(BUCKET_NAME).key("a/b c+&d"), RequestBody.fromBytes(expected));
    }
    assertThat(getBytes("a/b c+&d", null)).isEqualTo(expected);
    assertThat(listKeys("a/b c+", null)).containsExactly("a/b c+&d");
  }

  @ParameterizedTest
  @CsvSource({"bytes=2-4, 234", "bytes=7-, 789", "bytes=-2, 89", "bytes=8-99, 89"})
  void returnsTheRequestedRange(String range, String expected) {
    putText("key", "0123456789");
    assertThat(getBytes("key", range)).asString(UTF_8).isEqualTo(expected);
  }

  @Test
  void copiesOnlyAnObjectThatExists() {
    putText(".markers/claim", "content");
    var request =
        CopyObjectRequest.builder()
            .sourceBucket(BUCKET_NAME)
            .destinationBucket(BUCKET_NAME)
            .destinationKey("a/copy");

    client.copyObject(request.sourceKey(".markers/claim").build());

    assertThat(getBytes("a/copy", null)).asString(UTF_8).isEqualTo("content");
    assertThatThrownBy(() -> client.copyObject(request.sourceKey("missing").build()))
        .isInstanceOf(NoSuchKeyException.class);
  }

  @Test
  void listsKeysInOrderAcrossPages() {
    List.of("s/4", "t/1", "s/2", "r/9", "s/1", "s/3", "s/5").forEach(key -> putText(key, "x"));
    assertThat(listKeys("s/", null)).containsExactly("s/1", "s/2", "s/3", "s/4", "s/5");
    assertThat(listKeys("s/", "s/2")).containsExactly("s/3", "s/4", "s/5");
    assertThat(listKeys("u/", null)).isEmpty();
  }

  @Test
  void answersBadRequestsWithS3Errors() {
    putText("key", "first");
    assertThatThrownBy(() -> getBytes("missing", null)).isInstanceOf(NoSuchKeyException.class);
    assertThatThrownBy(() -> getBytes("key", "bytes=5-")).hasMessageContaining("Status Code: 416");
    assertThatThrownBy(() -> client.headBucket(request -> request.bucket("other")))
        .isInstanceOf(NoSuchBucketException.class);
    assertThatThrownBy(
            () ->
                client.putObject(
                    request -> request.bucket(BUCKET_NAME).key("key").ifNoneMatch("*"),
                    RequestBody.fromString("second")))
        .hasMessageContaining("Status Code: 412");
    assertThat(getBytes("key", null)).asString(UTF_8).isEqualTo("first");
  }

  @Test
  void verifiesAndConfirmsTheChecksumHeader() {
    String checksum = "4waSgw==";
    PutObjectRequest request =
        PutObjectRequest.builder().bucket(BUCKET_NAME).key("key").checksumCRC32C(checksum).build();

    assertThat(client.putObject(request, RequestBody.fromString("123456789")).checksumCRC32C())
        .isEqualTo(checksum);
    assertThatThrownBy(() -> client.putObject(request, RequestBody.fromString("123456780")))
        .hasMessageContaining("Status Code: 400");
    assertThat(getBytes("key", null)).asString(UTF_8).isEqualTo("123456789");
  }

  @Test
  void discardsAnIncompleteUpload() throws IOException {
    try (Socket socket = new Socket("127.0.0.1", server.getPort())) {
      String request = "PUT /" + BUCKET_NAME + "/key HTTP/1.1\r\nContent-Length: 10\r\n\r\n12345";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
    assertThat(listKeys("", null)).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void keepsObjectsAcrossARestart() throws IOException {
    putText("a/key", "value");
    stopServer();
    startServer(Duration.ZERO);
    assertThat(listKeys("", null)).containsExactly("a/key");
    assertThat(getBytes("a/key", null)).asString(UTF_8).isEqualTo("value");
  }

  @Test
  void delaysEachRequestByAtLeastTheMinimumLatency() throws IOException {
    Duration latency = Duration.ofMillis(300);
    stopServer();
    startServer(latency);
    putText("key", "loads the client's classes");
    long startNanos = System.nanoTime();
    client.headBucket(request -> request.bucket(BUCKET_NAME));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(latency);
  }

  @Test
  void presentsShardsAsOneBucket(@TempDir Path secondDirectory) throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress("127.0.0.1", 0);
    List<String> keys = IntStream.range(10, 30).mapToObj(number -> "s/a&" + number).toList();
    client.close();
    try (ObjectStoreServer first = server;
        ObjectStoreServer second =
            new ObjectStoreServer(anyPort, secondDirectory, Duration.ZERO, Duration.ZERO)) {
      server =
          new ObjectStoreServer(
              anyPort,
              Stream.of(first, second)
                  .map(shard -> URI.create("http://127.0.0.1:" + shard.getPort()))
                  .toList());
      client = createClientBuilder().build();
      keys.forEach(key -> putText(key, key));

      assertThat(directory).isNotEmptyDirectory();
      assertThat(secondDirectory).isNotEmptyDirectory();
      assertThat(listKeys("s/", keys.get(2))).isEqualTo(keys.subList(3, keys.size()));
      assertThat(keys)
          .allSatisfy(
              key ->
                  assertThat(getBytes(key, "bytes=2-"))
                      .asString(UTF_8)
                      .isEqualTo(key.substring(2)));
      assertThatThrownBy(() -> getBytes("missing", null)).isInstanceOf(NoSuchKeyException.class);

      CopyObjectRequest.Builder copy =
          CopyObjectRequest.builder()
              .sourceBucket(BUCKET_NAME)
              .destinationBucket(BUCKET_NAME)
              .destinationKey("copy");
      for (String key : keys) {
        client.copyObject(copy.sourceKey(key).build());
        assertThat(getBytes("copy", null)).asString(UTF_8).isEqualTo(key);
      }
      assertThatThrownBy(() -> client.copyObject(copy.sourceKey("missing").build()))
          .hasMessageContaining("Status Code: 404");
    }
    assertThatThrownBy(() -> listKeys("s/", null)).hasMessageContaining("Status Code: 503");
  }

  private void startServer(Duration latency) throws IOException {
    server =
        new ObjectStoreServer(new InetSocketAddress("127.0.0.1", 0), directory, latency, latency);
    client = createClientBuilder().build();
  }

  private S3ClientBuilder createClientBuilder() {
    return S3Client.builder()
        .endpointOverride(URI.create("http://127.0.0.1:" + server.getPort()))
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test")))
        .forcePathStyle(true);
  }

  private void putText(String key, String text) {
    client.putObject(request -> request.bucket(BUCKET_NAME).key(key), RequestBody.fromString(text));
  }

  private byte[] getBytes(String key, String range) {
    return client
        .getObjectAsBytes(request -> request.bucket(BUCKET_NAME).key(key).range(range))
        .asByteArray();
  }

  private List<String> listKeys(String prefix, String startAfter) {
    return client
        .listObjectsV2Paginator(
            request -> request.bucket(BUCKET_NAME).prefix(prefix).startAfter(startAfter).maxKeys(2))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }
}
