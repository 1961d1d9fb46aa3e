package io.orderbus.archive.s3;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The {@code object_store} settings of a broker.
 *
 * @param endpoint the URL of an S3-compatible server, or null for AWS
 * @param accessKey null, like {@code secretKey}, for the SDK's default credential providers
 * @param kmsKeyId the id, alias or ARN of a key for SSE-KMS, or null for the bucket's default
 */
public record S3Config(
    String bucket,
    String region,
    @Nullable URI endpoint,
    @Nullable String accessKey,
    @Nullable String secretKey,
    @Nullable String kmsKeyId) {
  /** Creates settings with static keys and the bucket's default encryption. */
  public S3Config(
      String bucket, String region, @Nullable URI endpoint, String accessKey, String secretKey) {
    this(bucket, region, endpoint, accessKey, secretKey, null);
  }

  public S3Config {
    checkFormat("bucket", bucket, "[\\w.-]+|arn:\\S+", "the bucket's name, not a URL or a path");
    checkFormat("region", region, "[\\w.-]+", "a region's code, such as eu-west-2");
    checkFormat("access_key", accessKey, "\\S+", "a key without white space");
    checkFormat("kms_key_id", kmsKeyId, "\\p{Graph}+", "a key's id, alias or ARN");
    if ((accessKey == null) != (secretKey == null)) {
      throw new IllegalArgumentException(
          "object_store needs both access_key and secret_key, or neither");
    }
    if (endpoint != null && !isHttpUrl(endpoint)) {
      throw new IllegalArgumentException(
          "object_store.endpoint must be http://HOST[:PORT] or https://HOST[:PORT]");
    }
  }

  /** Returns the bucket's URL, without credentials. */
  public String formatLocation() {
    return endpoint == null
        ? "s3://" + bucket
        : endpoint.toString().replaceFirst("/+$", "") + "/" + bucket;
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "S3Config[bucket=%s, region=%s, endpoint=%s]".formatted(bucket, region, endpoint);
  }

  private static boolean isHttpUrl(URI uri) {
    return ("http".equals(uri.getScheme()) || "https".equals(uri.getScheme()))
        && uri.getHost() != null
        && uri.getUserInfo() == null;
  }

  private static void checkFormat(
      String key, @Nullable String value, String pattern, String expected) {
    if (value != null && !value.matches(pattern)) {
      throw new IllegalArgumentException("object_store.%s must be %s".formatted(key, expected));
    }
  }
}
