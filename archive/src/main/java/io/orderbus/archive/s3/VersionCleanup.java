package io.orderbus.archive.s3;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/**
 * Deletes the versions that renewals leave in a versioned bucket. The oldest version stays, so an
 * operator can still undo an overwrite. See journal/bugs/renewal-ignores-object-age.md.
 */
final class VersionCleanup {
  /** SeaweedFS scans a whole directory for each listing of versions. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  private VersionCleanup() {}

  /** Handles one page of versions, and returns the number that it deleted. */
  static int deleteIntermediateVersions(
      S3Client client, String bucket, String key, long maxMillis) {
    ListObjectVersionsResponse response =
        client.listObjectVersions(
            ListObjectVersionsRequest.builder()
                .bucket(bucket)
                .prefix(key)
                .overrideConfiguration(options -> options.apiCallTimeout(REQUEST_TIMEOUT))
                .build());
    S3ObjectStore.requireField("ListObjectVersions", "IsTruncated", response.isTruncated());
    // The response has the newest version first, which orders versions of the same second.
    List<ObjectVersion> obsoleteVersions =
        response.versions().reversed().stream()
            .filter(version -> version.key().equals(key))
            .sorted(Comparator.comparing(ObjectVersion::lastModified))
            .skip(1)
            .filter(version -> Boolean.FALSE.equals(version.isLatest()))
            .filter(version -> version.lastModified().toEpochMilli() <= maxMillis)
            .toList();
    for (ObjectVersion version : obsoleteVersions) {
      client.deleteObject(
          DeleteObjectRequest.builder()
              .bucket(bucket)
              .key(key)
              .versionId(
                  S3ObjectStore.requireField(
                      "ListObjectVersions", "VersionId", version.versionId()))
              .overrideConfiguration(options -> options.apiCallTimeout(REQUEST_TIMEOUT))
              .build());
    }
    return obsoleteVersions.size();
  }
}
