package io.orderbus.broker.history;

import io.orderbus.archive.read.FindingMarkers;
import io.orderbus.archive.read.FindingMarkers.Marker;
import io.orderbus.archive.read.RangeCheck.Depth;
import io.orderbus.archive.read.RangeCheck.Inconclusive;
import io.orderbus.archive.read.RangeCheck.Outcome;
import io.orderbus.archive.read.RangeCheck.Passed;
import io.orderbus.archive.read.RangeCheck.Unreadable;
import io.orderbus.archive.stream.Archive;
import io.orderbus.node.ControllerClient;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ranges that this broker has found unreadable. It checks each again until it is readable or
 * has expired.
 */
public final class UnreadableHistory {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadableHistory.class);
  private static final long RECHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** For each stream. The scan finds further ranges again once these are repaired. */
  private static final int MAX_RANGE_COUNT = 64;

  private static final int MAX_DESCRIBED_RANGE_COUNT = 3;

  /** The findings of one stream. */
  private static final class Findings {
    /** Checks that start at different positions of one range find the same end. */
    final NavigableMap<Long, Unreadable> byEndIndex = new TreeMap<>();

    /** The ranges up to this end index have been checked in the current round. */
    long recheckedIndex;
  }

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private final Archive archive;
  private final Map<Integer, Findings> findingsByStreamId = new TreeMap<>();

  public UnreadableHistory(
      EventLoop loop, ClusterMetadata metadata, ControllerClient controllers, Archive archive) {
    this.loop = loop;
    this.metadata = metadata;
    this.controllers = controllers;
    this.archive = archive;
  }

  /**
   * Checks a position at which a read has found no intact object. In a later task, {@code callback}
   * gets the range if it is certainly unreadable, and otherwise empty.
   */
  public void diagnoseRead(
      StreamMetadata stream, LogPosition position, Consumer<Optional<UnreadableRange>> callback) {
    checkRange(
        stream,
        position,
        Depth.CONTENT,
        outcome ->
            callback.accept(
                outcome instanceof Unreadable found
                    ? Optional.of(found.range())
                    : Optional.empty()));
  }

  /** Returns whether the checkpoint at the watermark of {@code stream} was found unreadable. */
  public boolean isWatermarkUnreadable(StreamMetadata stream) {
    Findings findings = findingsByStreamId.get(stream.streamId());
    return findings != null && findings.byEndIndex.containsKey(stream.offloadedIndex() + 1);
  }

  /** Returns a live view of the streams that have an unreadable range. */
  public Set<Integer> getStreamIds() {
    return Collections.unmodifiableSet(findingsByStreamId.keySet());
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    findingsByStreamId.forEach(
        (streamId, findings) -> {
          List<UnreadableRange> ranges =
              findings.byEndIndex.values().stream().map(Unreadable::range).toList();
          if (!ranges.isEmpty()) {
            sink.accept(
                ReportedProblem.ofStream(
                    Kind.HISTORY_UNREADABLE,
                    streamId,
                    describeRanges(ranges),
                    "Put the objects back from an earlier version or a backup, or restore them from their archive tier. To list all damage, run: orderbus verify"));
          }
        });
  }

  /**
   * Checks an offloaded position, and records a finding. Objects are deleted only after the
   * controllers have committed their expiry, so a linearizable read after the check tells a loss
   * from an expiry.
   */
  void checkRange(
      StreamMetadata stream, LogPosition position, Depth depth, Consumer<Outcome> callback) {
    archive.checkRange(
        stream,
        position,
        depth,
        outcome -> {
          if (outcome instanceof Unreadable found && !found.range().isInverted()) {
            controllers.refreshMetadata(
                result ->
                    callback.accept(
                        result instanceof Result.ClusterDescribed
                                && isRetained(stream.streamId(), found.range().start())
                            ? addFinding(stream, found)
                            : new Inconclusive()));
          } else {
            callback.accept(outcome);
          }
        });
  }

  FindingMarkers getMarkers() {
    return archive.getFindingMarkers();
  }

  List<Marker> listFindings() {
    return findingsByStreamId.entrySet().stream()
        .flatMap(
            stream ->
                stream.getValue().byEndIndex.values().stream()
                    .map(finding -> Marker.of(stream.getKey(), finding)))
        .toList();
  }

  /** Returns {@code position}, or the stream's retained start if it has expired. */
  static LogPosition skipExpiredEntries(StreamMetadata stream, LogPosition position) {
    LogPosition start = stream.getRetainedStart();
    return position.isWithin(start.index() - 1, start.offset()) ? start : position;
  }

  private boolean isRetained(int streamId, LogPosition position) {
    return metadata
        .findStream(streamId)
        // Until the adoption, the metadata may lack an expiry whose objects are deleted.
        .filter(stream -> !stream.needsArchiveAdoption())
        .filter(stream -> skipExpiredEntries(stream, position).equals(position))
        .isPresent();
  }

  /** Returns {@code found}, with the earliest known start of its range. */
  private Unreadable addFinding(StreamMetadata stream, Unreadable found) {
    Findings findings =
        findingsByStreamId.computeIfAbsent(
            stream.streamId(),
            streamId -> {
              Findings created = new Findings();
              scheduleRecheck(streamId, created);
              return created;
            });
    UnreadableRange range = found.range();
    Unreadable known = findings.byEndIndex.get(range.end().index());
    if (known == null && findings.byEndIndex.size() >= MAX_RANGE_COUNT) {
      return found;
    }
    if (known == null) {
      LOG.error("History is unreadable: {}", range.describe(stream.name()));
      getMarkers().storeMarker(Marker.of(stream.streamId(), found), () -> {}, () -> {});
    }
    Unreadable merged =
        known != null && known.range().start().offset() <= range.start().offset()
            ? moveStart(found, known.range().start())
            : found;
    findings.byEndIndex.put(range.end().index(), merged);
    return merged;
  }

  private void scheduleRecheck(int streamId, Findings findings) {
    loop.schedule(RECHECK_INTERVAL_NANOS, () -> recheckNextRange(streamId, findings));
  }

  /** Continues at once after a check that passes, so that a repair soon clears all findings. */
  private void recheckNextRange(int streamId, Findings findings) {
    StreamMetadata stream = metadata.findStream(streamId).orElse(null);
    if (stream != null) {
      findings.byEndIndex.headMap(stream.getRetainedStart().index(), true).clear();
    }
    if (stream == null || findings.byEndIndex.isEmpty()) {
      findingsByStreamId.remove(streamId);
      return;
    }
    Unreadable known =
        Objects.requireNonNullElse(
                findings.byEndIndex.higherEntry(findings.recheckedIndex),
                findings.byEndIndex.firstEntry())
            .getValue();
    LogPosition start = skipExpiredEntries(stream, known.range().start());
    keepRemainder(findings, known, start);
    checkRange(
        stream,
        start,
        known.depth(),
        outcome -> {
          if (outcome instanceof Passed(LogPosition end)) {
            keepRemainder(findings, known, end);
            recheckNextRange(streamId, findings);
            return;
          }
          if (outcome instanceof Unreadable found && found.range().isInverted()) {
            // A client's wrong start was in a real gap. The scan finds what remains of that gap.
            findings.byEndIndex.remove(known.range().end().index());
          } else if (outcome instanceof Unreadable found
              && !found.range().end().equals(known.range().end())) {
            keepRemainder(findings, known, found.range().end());
          }
          findings.recheckedIndex = known.range().end().index();
          scheduleRecheck(streamId, findings);
        });
  }

  /** Replaces {@code known} with its part from {@code start} on, if there is one. */
  private static void keepRemainder(Findings findings, Unreadable known, LogPosition start) {
    long endIndex = known.range().end().index();
    if (start.index() < endIndex) {
      findings.byEndIndex.put(endIndex, moveStart(known, start));
    } else {
      findings.byEndIndex.remove(endIndex);
    }
  }

  private static Unreadable moveStart(Unreadable finding, LogPosition start) {
    UnreadableRange range = finding.range();
    return new Unreadable(new UnreadableRange(start, range.end(), range.cause()), finding.depth());
  }

  private static String describeRanges(List<UnreadableRange> ranges) {
    return ranges.stream()
        .limit(MAX_DESCRIBED_RANGE_COUNT)
        .map(UnreadableRange::describe)
        .collect(
            Collectors.joining(
                "; ", "", ranges.size() > MAX_DESCRIBED_RANGE_COUNT ? "; and later ranges." : "."));
  }
}
