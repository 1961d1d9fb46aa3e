package io.orderbus.archive.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.utils.DateUtils;

/** The HTTP client only records requests, so nothing is sent. */
class WriteSignerTest {
  private static final String KEY = "venue/a b+~.claim";
  private static final AwsCredentialsProvider CREDENTIALS =
      StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test"));

  private final List<SdkHttpRequest> sdkRequests = new ArrayList<>();
  private final SdkHttpClient recorder =
      new SdkHttpClient() {
        @Override
        public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
          sdkRequests.add(request.httpRequest());
          throw new IllegalStateException("not sent");
        }

        @Override
        public void close() {}
      };

  @ParameterizedTest
  @CsvSource({
    "bucket, http://127.0.0.1:9000",
    "bucket, https://127.0.0.1/base/",
    "bucket,",
    "dotted.bucket,",
    "arn:aws:s3:eu-west-2:123456789012:accesspoint/orders,"
  })
  void usesTheUrlAndScopeOfTheSdk(String bucket, URI endpoint) {
    try (S3Client client = createClient(bucket, endpoint)) {
      SdkHttpRequest actual = createPut(new WriteSigner(client, bucket, CREDENTIALS));
      assertThat(sdkRequests).isEmpty();
      assertThatThrownBy(() -> client.deleteObject(request -> request.bucket(bucket).key(KEY)))
          .hasMessageContaining("not sent");

      SdkHttpRequest expected = sdkRequests.getFirst();
      assertThat(actual.getUri()).isEqualTo(expected.getUri());
      assertThat(getHeader(actual, "Host")).isEqualTo(getHeader(expected, "Host"));
      assertThat(getScope(actual)).isEqualTo(getScope(expected));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "http://127.0.0.1, ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
    "https://127.0.0.1, UNSIGNED-PAYLOAD"
  })
  void signsTheContentUnlessTlsProtectsIt(URI endpoint, String expectedHash) {
    try (S3Client client = createClient("bucket", endpoint)) {
      SdkHttpRequest request = createPut(new WriteSigner(client, "bucket", CREDENTIALS));

      assertThat(getHeader(request, "x-amz-content-sha256")).isEqualTo(expectedHash);
    }
  }

  @Test
  void adoptsTheClockOfAServerThatRefusesARequest() {
    try (S3Client client = createClient("bucket", URI.create("http://127.0.0.1"))) {
      var signer = new WriteSigner(client, "bucket", CREDENTIALS);
      Instant serverTime = Instant.now().plus(Duration.ofHours(1));

      signer.correctClock(
          new WriteResponse(
              SdkHttpResponse.builder()
                  .putHeader("Date", DateUtils.formatRfc822Date(serverTime))
                  .build(),
              ""));

      String date = getHeader(createPut(signer), "X-Amz-Date");
      assertThat(DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX").parse(date, Instant::from))
          .isBetween(serverTime.minusSeconds(2), serverTime.plusSeconds(600));
    }
  }

  private S3Client createClient(String bucket, URI endpoint) {
    var config = new S3Config(bucket, "eu-west-2", endpoint, "test", "test");
    return S3ObjectStore.createClient(config, CREDENTIALS, recorder);
  }

  private static SdkHttpRequest createPut(WriteSigner signer) {
    return signer.createRequest(
        SdkHttpMethod.PUT, KEY, Map.of(), Unpooled.wrappedBuffer("abc".getBytes(UTF_8)));
  }

  /** Returns the region and the service of the signature. */
  private static String getScope(SdkHttpRequest request) {
    return getHeader(request, "Authorization").replaceAll(".*/[0-9]{8}/(.*)/aws4_request.*", "$1");
  }

  private static String getHeader(SdkHttpRequest request, String name) {
    return request.firstMatchingHeader(name).orElseThrow();
  }
}
