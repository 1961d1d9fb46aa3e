package io.orderbus.archive.s3;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.util.List;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

/**
 * Finds the keys that {@code ListObjectsV2} of SeaweedFS omits after a page of delete markers. See
 * journal/bugs/delete-markers-end-listing.md.
 */
final class VersionListing {
  /**
   * A stream's entries, snapshots or markers, or the keys with a common start of their name. A
   * single digit starts the names of streams' directories.
   */
  private static final Pattern SINGLE_DIRECTORY_SYNTAX =
      Pattern.compile(".*(?<!/origins)/[0-9]{10}/|.*[^/](?<!/[01])");

  private VersionListing() {}

  /**
   * Returns whether {@code prefix} may have subdirectories. {@code ListObjectsV2} continues with
   * the next one after it has omitted keys, so even a nonempty page can be incomplete.
   */
  static boolean maySpanDirectories(String prefix) {
    return !SINGLE_DIRECTORY_SYNTAX.matcher(prefix).matches();
  }

  /** Returns the first current objects after {@code startAfter}. Only an empty page is the last. */
  static Page listObjects(S3Client client, String bucket, String prefix, String startAfter) {
    for (String keyMarker = startAfter; ; ) {
      ListObjectVersionsResponse response =
          client.listObjectVersions(
              ListObjectVersionsRequest.builder()
                  .bucket(bucket)
                  .prefix(prefix)
                  .keyMarker(keyMarker)
                  .build());
      boolean isTruncated =
          S3ObjectStore.requireField("ListObjectVersions", "IsTruncated", response.isTruncated());
      List<Summary> objects =
          response.versions().stream()
              .filter(version -> Boolean.TRUE.equals(version.isLatest()))
              .filter(version -> version.key().compareTo(startAfter) > 0)
              .map(version -> new Summary(version.key(), version.size()))
              .toList();
      if (!objects.isEmpty() || !isTruncated) {
        return new Page(objects, !objects.isEmpty());
      }
      // A key's latest version is listed first, so the next request skips its other versions.
      String nextMarker = response.nextKeyMarker();
      if (nextMarker == null || nextMarker.compareTo(keyMarker) <= 0) {
        throw new IllegalStateException(
            "ListObjectVersions does not advance: key-marker=%s, NextKeyMarker=%s"
                .formatted(keyMarker, nextMarker));
      }
      keyMarker = nextMarker;
    }
  }
}
