package io.orderbus.archive.s3;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The {@code object_store} settings of a broker.
 *
 * @param endpoint the URL of an S3-compatible server, or null for AWS
 */
public record S3Config(
    String bucket, String region, @Nullable URI endpoint, String accessKey, String secretKey) {
  public S3Config {
    checkNotBlank("bucket", bucket);
    if (bucket.contains("://")) {
      throw new IllegalArgumentException(
          "object_store.bucket must be the bucket's name, not a URL");
    }
    checkNotBlank("region", region);
    checkNotBlank("access_key", accessKey);
    checkNotBlank("secret_key", secretKey);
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

  private static void checkNotBlank(String key, String value) {
    if (value.isBlank()) {
      throw new IllegalArgumentException("object_store.%s must not be empty".formatted(key));
    }
  }
}
