package io.orderbus.archive.coverage;

import io.orderbus.archive.StreamDescriptor;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import java.util.Optional;

/**
 * Where a stream ends in the bucket. Uploads finish out of order, so a missing object is either
 * lost or an unfinished upload. Only a current watermark marker shows the latter, because the
 * watermark never passes the last marker.
 *
 * @param position an entry that is missing before it counts as lost. Objects after it follow an
 *     unfinished upload.
 * @param provenEnd all entries before it were stored, according to the marker or the descriptor. It
 *     is not after {@code position}.
 */
public record StreamEnd(LogPosition position, LogPosition provenEnd) {
  /**
   * Returns the end that the evidence shows. Changes no argument.
   *
   * @param offloadedIndex the highest watermark that a checkpoint or the metadata names, or 0
   * @param lastMarker the position of the stream's last watermark marker. One below {@link
   *     #computeMinMarkerIndex} is ignored, so the caller need not search for it.
   */
  public static StreamEnd resolve(
      Coverage coverage, long offloadedIndex, Optional<LogPosition> lastMarker) {
    StreamDescriptor descriptor = coverage.getDescriptor();
    long minMarkerIndex = computeMinMarkerIndex(descriptor, offloadedIndex);
    Optional<LogPosition> marker =
        lastMarker
            .filter(position -> position.index() >= minMarkerIndex)
            .map(descriptor::clampToOriginEnd);
    LogPosition provenEnd = marker.orElseGet(() -> findDescribedEnd(descriptor));
    LogPosition end =
        marker.isPresent() && !coverage.hasUnknownOrigin()
            ? coverage.findFirstMissing(provenEnd)
            : Coverage.getLater(provenEnd, coverage.getListedEnd());
    return new StreamEnd(descriptor.clampToOriginEnd(end), provenEnd);
  }

  /** Returns the index below which a marker is outdated, since the watermark has passed it. */
  public static long computeMinMarkerIndex(StreamDescriptor descriptor, long offloadedIndex) {
    return Math.max(offloadedIndex + 1, findDescribedEnd(descriptor).index());
  }

  /** Returns the end of the entries that are stored before {@code descriptor} is. */
  private static LogPosition findDescribedEnd(StreamDescriptor descriptor) {
    LogPosition start = descriptor.start();
    LogPosition end = start.equals(LogPosition.FIRST) ? start : skipControlEntry(start);
    for (Origin origin : descriptor.origins()) {
      // A restore stores the continuation before the descriptor, and an accepted loss after it.
      boolean isRestored = !origin.clusterId().equals(descriptor.clusterId());
      end =
          Coverage.getLater(
              end, isRestored ? skipControlEntry(origin.getNextStart()) : origin.end());
    }
    return end;
  }

  private static LogPosition skipControlEntry(LogPosition position) {
    return new LogPosition(position.index() + 1, position.offset());
  }
}
