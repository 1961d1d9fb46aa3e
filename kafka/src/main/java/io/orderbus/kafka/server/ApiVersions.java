package io.orderbus.kafka.server;

import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;

/** The requests and versions that an endpoint supports. */
final class ApiVersions {
  private record VersionRange(ApiKeys key, int minVersion, int maxVersion) {}

  private static final List<VersionRange> RANGES =
      List.of(
          // librdkafka compresses only if version 0 is listed. It uses 3 or later.
          new VersionRange(ApiKeys.PRODUCE, 0, 8),
          // Version 13 names topics by id.
          new VersionRange(ApiKeys.FETCH, 4, 12),
          new VersionRange(ApiKeys.LIST_OFFSETS, 1, 5),
          new VersionRange(ApiKeys.METADATA, 0, 12),
          new VersionRange(ApiKeys.OFFSET_FETCH, 1, 7),
          new VersionRange(ApiKeys.FIND_COORDINATOR, 0, 3),
          // The next versions of these five add static membership.
          new VersionRange(ApiKeys.OFFSET_COMMIT, 2, 6),
          new VersionRange(ApiKeys.JOIN_GROUP, 0, 4),
          new VersionRange(ApiKeys.HEARTBEAT, 0, 2),
          new VersionRange(ApiKeys.LEAVE_GROUP, 0, 2),
          new VersionRange(ApiKeys.SYNC_GROUP, 0, 2),
          new VersionRange(ApiKeys.API_VERSIONS, 0, 4),
          new VersionRange(ApiKeys.INIT_PRODUCER_ID, 0, 4),
          new VersionRange(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 2, 4));

  private ApiVersions() {}

  static boolean isSupported(ApiKeys key, short version) {
    return key.isVersionSupported(version)
        && RANGES.stream()
            .anyMatch(
                range ->
                    range.key == key && version >= range.minVersion && version <= range.maxVersion);
  }

  static ApiVersionsResponseData createResponse() {
    var response = new ApiVersionsResponseData();
    for (VersionRange range : RANGES) {
      response
          .apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(range.key.id)
                  .setMinVersion((short) range.minVersion)
                  .setMaxVersion((short) range.maxVersion));
    }
    return response;
  }
}
