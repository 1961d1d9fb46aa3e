package io.orderbus.controller.state;

import io.orderbus.controller.state.Change.AssignOwner;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange.AdoptArchive;
import io.orderbus.protocol.message.StreamChange.AdvanceBucketGeneration;
import io.orderbus.protocol.message.StreamChange.AdvanceCopy;
import io.orderbus.protocol.message.StreamChange.AdvanceRetentionClock;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.message.StreamChange.AssessLoss;
import io.orderbus.protocol.message.StreamChange.ClearGap;
import io.orderbus.protocol.message.StreamChange.ClearGapIfUnchanged;
import io.orderbus.protocol.message.StreamChange.MergeSegments;
import io.orderbus.protocol.message.StreamChange.MirrorChange;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.StreamChange.PrepareRoll;
import io.orderbus.protocol.message.StreamChange.RecordBucket;
import io.orderbus.protocol.message.StreamChange.RecordGap;
import io.orderbus.protocol.message.StreamChange.RecordGapIfUnchanged;
import io.orderbus.protocol.message.StreamChange.ReplaceSegment;
import io.orderbus.protocol.message.StreamChange.ReplaceSegmentIfCovered;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.LostHistory;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.ConfirmedHandover;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamAttribute.GenerationEnd;
import io.orderbus.protocol.metadata.StreamAttribute.Origins;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Computes a stream's next state. Each result is empty if the change's condition does not hold. */
final class StreamTransitions {
  private StreamTransitions() {}

  static Optional<StreamMetadata> assignOwner(
      StreamMetadata stream, AssignOwner change, long version) {
    if (change.epoch() != stream.epoch() + 1 || stream.isDeleting()) {
      return Optional.empty();
    }
    return Optional.of(stream.withNextEpoch(change.ownerId(), change.ownerBootId(), version));
  }

  static Optional<StreamMetadata> applyProposal(
      ClusterMetadata metadata, StreamMetadata stream, ProposeChange proposal, long version) {
    if (proposal.epoch() != stream.epoch() || stream.ownerId().isEmpty()) {
      return Optional.empty();
    }
    var watermark = new AdvanceWatermark(stream.offloadedIndex(), stream.offloadedOffset());
    return switch (proposal.change()) {
      case OpenSegment open ->
          openSegment(stream, open).map(chain -> updateLog(stream, chain, watermark, version));
      case PrepareRoll(long streamVersion) ->
          streamVersion == stream.version()
              ? Optional.of(updateLog(stream, stream.chain(), watermark, version))
              : Optional.empty();
      case MergeSegments merge ->
          mergeSegments(stream, merge).map(chain -> updateLog(stream, chain, watermark, version));
      case ReplaceSegmentIfCovered replace ->
          replaceSegment(stream, replace)
              .map(chain -> updateLog(stream, chain, watermark, version));
      case ReplaceSegment(long segmentId, Segment copy) ->
          replaceSegment(stream, new ReplaceSegmentIfCovered(segmentId, copy, Long.MAX_VALUE))
              .map(chain -> updateLog(stream, chain, watermark, version));
      case AdvanceCopy advance ->
          advanceCopy(stream, advance).map(chain -> updateLog(stream, chain, watermark, version));
      case RecordGapIfUnchanged(long streamVersion, Gap gap) ->
          streamVersion == stream.version()
              ? Optional.of(stream.withAttribute(gap, version))
              : Optional.empty();
      case ClearGapIfUnchanged(long streamVersion) ->
          streamVersion == stream.version()
              ? Optional.of(stream.withoutAttribute(Gap.class, version))
              : Optional.empty();
      case RecordGap(Gap gap) -> Optional.of(stream.withAttribute(gap, version));
      case ClearGap _ -> Optional.of(stream.withoutAttribute(Gap.class, version));
      case RecordBucket bucket -> recordBucket(metadata, stream, bucket, version);
      case AdvanceBucketGeneration advance -> advanceGeneration(metadata, stream, advance, version);
      case AssessLoss assessment ->
          assessLoss(metadata, stream, assessment, version)
              .map(assessed -> MetadataLossTransitions.endLoss(assessed, version));
      case AdoptArchive adoption -> MetadataLossTransitions.adoptArchive(stream, adoption, version);
      case MirrorChange change -> MirrorTransitions.applyChange(metadata, stream, change, version);
      case AdvanceRetentionClock advance ->
          RetentionTransitions.advanceClock(stream, advance, version);
      case AdvanceWatermark advance ->
          advance.offloadedIndex() > stream.offloadedIndex()
              ? Optional.of(
                  updateLog(stream, stream.chain(), advance, version).withOffloadRecorded())
              : Optional.empty();
    };
  }

  /** A deletion needs a generation to confirm it in the bucket, even if no stream remains. */
  static Optional<StreamMetadata> applyToTombstone(
      ClusterMetadata metadata, ProposeChange proposal, long version) {
    return proposal.change() instanceof AdvanceBucketGeneration advance
        ? metadata
            .getTombstones()
            .findTombstone(proposal.streamId())
            .flatMap(tombstone -> advanceGeneration(metadata, tombstone, advance, version))
        : Optional.empty();
  }

  private static Optional<StreamMetadata> advanceGeneration(
      ClusterMetadata metadata,
      StreamMetadata stream,
      AdvanceBucketGeneration advance,
      long version) {
    return advance.parent().equals(metadata.getBucketGeneration())
            && advance.next().number() > advance.parent().number()
        ? Optional.of(stream.withAttribute(advance.next(), version))
        : Optional.empty();
  }

  private static Optional<StreamMetadata> recordBucket(
      ClusterMetadata metadata, StreamMetadata stream, RecordBucket change, long version) {
    Optional<RecordedBucket> recorded = stream.findAttribute(RecordedBucket.class);
    boolean isSecondBucket =
        change.isFirst()
            && metadata.getBucketIndex().getLocations().stream()
                .anyMatch(location -> !location.equals(change.location()));
    if (isSecondBucket
        || recorded.map(RecordedBucket::location).equals(Optional.of(change.location()))) {
      return Optional.empty();
    }
    long offloadVersion = recorded.map(RecordedBucket::offloadVersion).orElse(0L);
    return Optional.of(
        stream.withAttribute(new RecordedBucket(change.location(), offloadVersion), version));
  }

  private static Optional<StreamMetadata> assessLoss(
      ClusterMetadata metadata, StreamMetadata stream, AssessLoss change, long version) {
    LogPosition end = change.origin().end();
    if (!stream.isLossAccepted() || end.index() <= stream.offloadedIndex()) {
      return Optional.empty();
    }
    int skipCount =
        stream.isMirror() && metadata.getFeatureLevel() >= LostHistory.FEATURE_LEVEL
            ? MirrorTransitions.countSkips(LostHistory.MIRROR_LOSS, stream)
            : 1;
    List<Origin> origins = new ArrayList<>(stream.getOrigins());
    origins.add(
        stream
            .findAttribute(GenerationEnd.class)
            .map(
                mark ->
                    new Origin(
                        change.origin().clusterId(), end, mark.skipCount(), mark.historyId()))
            .orElse(new Origin(change.origin().clusterId(), end, skipCount, /* historyId= */ 0)));
    return Optional.of(
        stream
            .withLog(List.of(), end.index() - 1, end.offset(), version)
            .withNextEpoch(stream.ownerId(), stream.ownerBootId(), version)
            .withoutAttribute(Gap.class, version)
            .withoutAttribute(GenerationEnd.class, version)
            .withoutAttribute(ConfirmedHandover.class, version)
            .withAttribute(new Origins(List.copyOf(origins)), version));
  }

  private static Optional<List<Segment>> openSegment(StreamMetadata stream, OpenSegment change) {
    long previousStartIndex = stream.findOpenSegment().map(Segment::startIndex).orElse(0L);
    if (change.previousSegmentId() != stream.getOpenSegmentId()
        || !hasValidId(stream, change.segment())
        || change.segment().startIndex() < previousStartIndex) {
      return Optional.empty();
    }
    List<Segment> chain = new ArrayList<>(stream.chain());
    chain.add(change.segment());
    return Optional.of(chain);
  }

  private static Optional<List<Segment>> replaceSegment(
      StreamMetadata stream, ReplaceSegmentIfCovered change) {
    List<Segment> chain = new ArrayList<>(stream.chain());
    int index = chain.stream().map(Segment::segmentId).toList().indexOf(change.replacedSegmentId());
    if (index < 0 || index == chain.size() - 1 || !hasValidId(stream, change.copy())) {
      return Optional.empty();
    }
    long replacedStartIndex = chain.get(index).startIndex();
    long firstRequiredIndex = Math.max(replacedStartIndex, stream.offloadedIndex() + 1);
    long copyStartIndex = change.copy().startIndex();
    // An AdvanceCopy may have extended the segment since it was copied.
    long replacedEndIndex = chain.get(index + 1).startIndex();
    if (copyStartIndex < replacedStartIndex
        || copyStartIndex >= replacedEndIndex
        || change.endIndex() < replacedEndIndex) {
      return Optional.empty();
    }
    if (copyStartIndex > firstRequiredIndex) {
      // The copy has only the last entries, so the segment stays and ends before them.
      chain.add(index + 1, change.copy());
    } else {
      chain.set(index, change.copy());
    }
    return Optional.of(chain);
  }

  private static Optional<List<Segment>> advanceCopy(StreamMetadata stream, AdvanceCopy change) {
    List<Segment> chain = new ArrayList<>(stream.chain());
    int index = chain.stream().map(Segment::segmentId).toList().indexOf(change.replacedSegmentId());
    if (index < 0 || index == chain.size() - 1) {
      return Optional.empty();
    }
    Segment replaced = chain.get(index);
    Segment copy = change.copy();
    LogPosition end = change.end();
    boolean isInChain = index > 0 && chain.get(index - 1).equals(copy);
    boolean mayJoinChain =
        hasValidId(stream, copy)
            && copy.startIndex() >= replaced.startIndex()
            && copy.startIndex() <= Math.max(replaced.startIndex(), stream.offloadedIndex() + 1);
    if (!(isInChain || mayJoinChain)
        || end.index() <= Math.max(replaced.startIndex(), copy.startIndex())
        || end.index() > chain.get(index + 1).startIndex()) {
      return Optional.empty();
    }
    // If no entry remains in it, pruneChain removes it.
    chain.set(
        index, new Segment(replaced.segmentId(), end.index(), end.offset(), replaced.ensemble()));
    if (!isInChain) {
      chain.add(index, copy);
    }
    return Optional.of(chain);
  }

  private static Optional<List<Segment>> mergeSegments(
      StreamMetadata stream, MergeSegments change) {
    List<Segment> chain = new ArrayList<>(stream.chain());
    List<Long> startIndexes = chain.stream().map(Segment::startIndex).toList();
    int first = startIndexes.indexOf(change.copy().startIndex());
    int end = startIndexes.indexOf(change.endIndex());
    if (first < 0 || end < first + 2 || !hasValidId(stream, change.copy())) {
      return Optional.empty();
    }
    chain.subList(first, end).clear();
    chain.add(first, change.copy());
    return Optional.of(chain);
  }

  /** The conditions on which {@link StreamMetadata#isObsolete} relies, and uniqueness. */
  private static boolean hasValidId(StreamMetadata stream, Segment segment) {
    long segmentId = segment.segmentId();
    return Segment.getEpoch(segmentId) == stream.epoch()
        && segmentId > stream.getOpenSegmentId()
        && stream.chain().stream().noneMatch(other -> other.segmentId() == segmentId);
  }

  private static StreamMetadata updateLog(
      StreamMetadata stream, List<Segment> chain, AdvanceWatermark watermark, long version) {
    return stream.withLog(
        pruneChain(chain, watermark.offloadedIndex()),
        watermark.offloadedIndex(),
        watermark.offloadedOffset(),
        version);
  }

  /** Removes the closed segments that have no entry above {@code offloadedIndex}. */
  private static List<Segment> pruneChain(List<Segment> chain, long offloadedIndex) {
    List<Segment> retained = new ArrayList<>();
    for (int index = 0; index < chain.size(); index++) {
      long firstRequiredIndex = Math.max(chain.get(index).startIndex(), offloadedIndex + 1);
      if (index == chain.size() - 1 || firstRequiredIndex < chain.get(index + 1).startIndex()) {
        retained.add(chain.get(index));
      }
    }
    return List.copyOf(retained);
  }
}
