package io.orderbus.broker.owner.mirror;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Optional;

/**
 * Compares a mirror's log with the primary's. The mirror repeats each origin of the primary, so
 * they share a history while its origins are a prefix of the primary's, and it has not passed the
 * next.
 *
 * @param next the position after the mirror's last entry
 */
record HistoryComparison(StreamMetadata mirror, StreamMetadata source, LogPosition next) {
  boolean hasDiverged() {
    if (Origin.countCommon(mirror.getOrigins(), source.getOrigins()) < mirror.getOrigins().size()) {
      return true;
    }
    return findOriginEnd()
        .filter(end -> next.index() >= end.index() && !next.equals(end))
        .isPresent();
  }

  boolean isAtOriginEnd() {
    return findOriginEnd().filter(next::equals).isPresent();
  }

  boolean isNextEntryExpired() {
    return next.index() < source.getRetainedStart().index();
  }

  /** Returns the origin that has ended the mirror's generation in the primary, if one has. */
  Optional<Origin> findNextOrigin() {
    return source.getOrigins().stream().skip(mirror.getOrigins().size()).findFirst();
  }

  private Optional<LogPosition> findOriginEnd() {
    return findNextOrigin().map(Origin::end);
  }
}
