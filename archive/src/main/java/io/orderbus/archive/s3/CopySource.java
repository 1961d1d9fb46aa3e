package io.orderbus.archive.s3;

import java.time.Duration;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Resolves the source of a copy on SeaweedFS. Without a version ID, its {@code CopyObject} copies a
 * delete marker, and takes 13 s for a key that has no versions. A copy by version ID still fails in
 * a server that lacks the source, whichever server resolved it. See
 * journal/bugs/seaweed-copy-of-missing-marker.md.
 */
final class CopySource {
  /** The version ID of an object that was stored without versioning. */
  private static final String NULL_VERSION_ID = "null";

  private CopySource() {}

  /**
   * Returns the ID of the current version of {@code key}. It uses a GET, since the 404 of a HEAD
   * has no error code, and can be a proxy's.
   *
   * @throws NoSuchKeyException if {@code key} is absent or has a delete marker
   */
  static String fetchVersionId(S3Client client, String bucket, String key, Duration timeout) {
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(bucket)
            .key(key)
            .range("bytes=0-0")
            .overrideConfiguration(options -> options.apiCallTimeout(timeout))
            .build();
    try {
      return getVersionId(client.getObjectAsBytes(request).response().sdkHttpResponse());
    } catch (S3Exception e) {
      if (e.statusCode() != S3ObjectStore.STATUS_RANGE_NOT_SATISFIABLE) {
        throw e;
      }
      // The range starts at 0, so the object is empty.
      return getVersionId(e.awsErrorDetails().sdkHttpResponse());
    }
  }

  private static String getVersionId(SdkHttpResponse response) {
    return response.firstMatchingHeader("x-amz-version-id").orElse(NULL_VERSION_ID);
  }
}
