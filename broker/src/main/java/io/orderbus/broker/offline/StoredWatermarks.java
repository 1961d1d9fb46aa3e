package io.orderbus.broker.offline;

import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.archive.coverage.Coverage;
import io.orderbus.protocol.log.LogPosition;
import java.util.Optional;
import java.util.Set;

/** The {@link WatermarkMarkers} of one cluster. */
record StoredWatermarks(Bucket bucket, String clusterId) {
  /**
   * Returns the position of the stream's last marker, unless it is below {@code minIndex}. The
   * listing starts there, so it passes no delete marker of an earlier one.
   */
  Optional<LogPosition> findLastPosition(int streamId, long minIndex) {
    var markers = new WatermarkMarkers(clusterId, streamId);
    return bucket
        .listObjects(markers.formatPrefix(), markers.formatStartAfter(minIndex))
        .flatMap(object -> WatermarkMarkers.parseKey(object.key()).stream())
        .reduce(Coverage::getLater);
  }

  /** Returns the streams with a marker after their first entry, except {@code knownIds}. */
  Set<Integer> findOtherStreamIds(Set<Integer> knownIds) {
    return StreamDirectories.findOtherIds(
        bucket,
        WatermarkMarkers.formatClusterPrefix(clusterId),
        knownIds,
        key ->
            WatermarkMarkers.parseKey(key)
                .filter(position -> !position.equals(LogPosition.FIRST))
                .isPresent());
  }
}
