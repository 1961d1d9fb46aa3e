package io.orderbus.archive.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.endpoints.AwsEndpointAttribute;
import software.amazon.awssdk.awscore.endpoints.authscheme.SigV4AuthScheme;
import software.amazon.awssdk.endpoints.Endpoint;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.utils.DateUtils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Creates signed requests with the SDK's endpoint rules and signer, but without its pipeline, which
 * takes two thirds of a small request's CPU time. Thread-safe.
 */
final class WriteSigner {
  /** Where and how the SDK would send a request for the bucket. */
  private record BucketEndpoint(URI url, String signingName, String signingRegion) {}

  /** Servers refuse a signature from 15 minutes on. The SDK corrects its clock from the same 4. */
  private static final Duration MIN_CLOCK_SKEW = Duration.ofMinutes(4);

  private final S3Client client;
  private final String bucket;
  private final AwsCredentialsProvider credentials;
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private volatile @Nullable BucketEndpoint resolvedEndpoint;
  private volatile Clock signingClock = Clock.systemUTC();

  WriteSigner(S3Client client, String bucket, AwsCredentialsProvider credentials) {
    this.client = client;
    this.bucket = bucket;
    this.credentials = credentials;
  }

  /** Over http, the signature includes the SHA-256 of {@code content}. */
  SdkHttpRequest createRequest(
      SdkHttpMethod method, String key, Map<String, String> headers, ByteBuf content) {
    BucketEndpoint endpoint = getEndpoint();
    SdkHttpRequest.Builder builder =
        SdkHttpRequest.builder()
            .method(method)
            .uri(endpoint.url())
            .encodedPath(
                SdkHttpUtils.appendUri(
                    endpoint.url().getRawPath() + "/", SdkHttpUtils.urlEncodeIgnoreSlashes(key)))
            .putHeader("User-Agent", "orderbus");
    headers.forEach(builder::putHeader);
    if (method == SdkHttpMethod.PUT) {
      builder.putHeader("Content-Length", Integer.toString(content.readableBytes()));
    }
    return signer
        .sign(
            request ->
                request
                    .identity(credentials.resolveCredentials())
                    .request(builder.build())
                    .payload(() -> new ByteBufInputStream(content.duplicate()))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, endpoint.signingName())
                    .putProperty(AwsV4HttpSigner.REGION_NAME, endpoint.signingRegion())
                    .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, signingClock)
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                    .putProperty(
                        AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED,
                        !endpoint.url().getScheme().equals("https")))
        .request();
  }

  /** Adopts the server's clock after a refusal, if it differs enough to be the cause. */
  void correctClock(WriteResponse refusal) {
    String date = refusal.findHeader("Date");
    if (date != null) {
      Instant serverTime = DateUtils.parseRfc1123Date(date);
      if (Duration.between(signingClock.instant(), serverTime).abs().compareTo(MIN_CLOCK_SKEW)
          > 0) {
        signingClock = Clock.offset(Clock.systemUTC(), Duration.between(Instant.now(), serverTime));
      }
    }
  }

  private BucketEndpoint getEndpoint() {
    BucketEndpoint endpoint = resolvedEndpoint;
    if (endpoint == null) {
      endpoint = resolveEndpoint();
      resolvedEndpoint = endpoint;
    }
    return endpoint;
  }

  /**
   * Starts a request, and aborts it once it has its endpoint. Only the client knows the parameters
   * of the rules, which include variables and profiles for FIPS, dual stack and access points.
   */
  private BucketEndpoint resolveEndpoint() {
    var result = new CompletableFuture<Endpoint>();
    S3EndpointProvider recorder =
        parameters -> {
          result.complete(S3EndpointProvider.defaultProvider().resolveEndpoint(parameters).join());
          throw new IllegalStateException("this request only resolves the endpoint");
        };
    var unusedCredentials = StaticCredentialsProvider.create(AwsBasicCredentials.create("-", "-"));
    try {
      client.headBucket(
          request ->
              request
                  .bucket(bucket)
                  .overrideConfiguration(
                      options ->
                          options
                              .endpointProvider(recorder)
                              .credentialsProvider(unusedCredentials)));
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
    Endpoint endpoint = result.join();
    if (!(endpoint.attribute(AwsEndpointAttribute.AUTH_SCHEMES).getFirst()
        instanceof SigV4AuthScheme scheme)) {
      throw new IllegalStateException("bucket=%s does not accept SigV4".formatted(bucket));
    }
    return new BucketEndpoint(
        endpoint.endpointUrl().toUri(), scheme.signingName(), scheme.signingRegion());
  }
}
