package io.orderbus.protocol.metadata;

import io.orderbus.protocol.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A stream, as the controllers know it.
 *
 * @param streamId positive, and never reused
 * @param epoch incremented with every assignment of an owner; 0 before the first
 * @param ownerId the broker that was granted {@code epoch}; empty before the first assignment
 * @param ownerBootId the run of that broker that was granted {@code epoch}
 * @param chain the segments in log order. The last is open; it is absent only before the first
 *     takeover. A closed segment is removed once it has no entry above {@code offloadedIndex}.
 * @param offloadedIndex the object store has all entries up to this one, which is a checkpoint (or
 *     0). Targets may trim the entries <em>below</em> it.
 * @param offloadedOffset the end offset of that entry
 * @param attributes at most one of each type
 * @param version the metadata version of its last change
 */
public record StreamMetadata(
    int streamId,
    String name,
    int epoch,
    String ownerId,
    long ownerBootId,
    List<Segment> chain,
    long offloadedIndex,
    long offloadedOffset,
    List<StreamAttribute> attributes,
    long version) {

  /** Creates a stream without attributes. */
  public StreamMetadata(
      int streamId,
      String name,
      int epoch,
      String ownerId,
      long ownerBootId,
      List<Segment> chain,
      long offloadedIndex,
      long offloadedOffset,
      long version) {
    this(
        streamId,
        name,
        epoch,
        ownerId,
        ownerBootId,
        chain,
        offloadedIndex,
        offloadedOffset,
        List.of(),
        version);
  }

  public <A extends StreamAttribute> Optional<A> findAttribute(Class<A> type) {
    for (int index = 0; index < attributes.size(); index++) {
      if (type.isInstance(attributes.get(index))) {
        return Optional.of(type.cast(attributes.get(index)));
      }
    }
    return Optional.empty();
  }

  /** Returns a copy in which {@code attribute} replaces any other of its type. */
  public StreamMetadata withAttribute(StreamAttribute attribute, long newVersion) {
    List<StreamAttribute> newAttributes = listOtherAttributes(attribute.getClass());
    newAttributes.add(attribute);
    return withAttributes(List.copyOf(newAttributes), newVersion);
  }

  public StreamMetadata withoutAttribute(Class<? extends StreamAttribute> type, long newVersion) {
    return withAttributes(List.copyOf(listOtherAttributes(type)), newVersion);
  }

  /** Returns a copy in the next epoch, which is granted to one run of a broker, or to none. */
  public StreamMetadata withNextEpoch(String newOwnerId, long newOwnerBootId, long newVersion) {
    return new StreamMetadata(
        streamId,
        name,
        epoch + 1,
        newOwnerId,
        newOwnerBootId,
        chain,
        offloadedIndex,
        offloadedOffset,
        attributes,
        newVersion);
  }

  public StreamMetadata withLog(
      List<Segment> newChain, long newOffloadedIndex, long newOffloadedOffset, long newVersion) {
    return new StreamMetadata(
        streamId,
        name,
        epoch,
        ownerId,
        ownerBootId,
        newChain,
        newOffloadedIndex,
        newOffloadedOffset,
        attributes,
        newVersion);
  }

  /** Returns a copy whose recorded bucket, if any, has {@code version} as its last offload. */
  public StreamMetadata withOffloadRecorded() {
    return findAttribute(StreamAttribute.RecordedBucket.class)
        .map(
            bucket ->
                withAttribute(
                    new StreamAttribute.RecordedBucket(bucket.location(), version), version))
        .orElse(this);
  }

  public StreamAttribute.Retention getRetention() {
    return findAttribute(StreamAttribute.Retention.class).orElse(StreamAttribute.Retention.DEFAULT);
  }

  /** Returns the position of the first entry that has not expired. */
  public LogPosition getRetainedStart() {
    return findAttribute(StreamAttribute.RetainedStart.class)
        .map(StreamAttribute.RetainedStart::start)
        .orElse(LogPosition.FIRST);
  }

  public StreamAttribute.Snapshots getSnapshots() {
    return findAttribute(StreamAttribute.Snapshots.class).orElse(StreamAttribute.Snapshots.NONE);
  }

  public StreamAttribute.RemovedSnapshots getRemovedSnapshots() {
    return findAttribute(StreamAttribute.RemovedSnapshots.class)
        .orElse(StreamAttribute.RemovedSnapshots.NONE);
  }

  /** Returns a snapshot that is committed, or that was until its recent removal. */
  public Optional<Snapshot> findKnownSnapshot(long snapshotId) {
    return Stream.concat(
            getSnapshots().committed().stream(), getRemovedSnapshots().recent().stream())
        .filter(snapshot -> snapshot.getId() == snapshotId)
        .findFirst();
  }

  public List<Origin> getOrigins() {
    return findAttribute(StreamAttribute.Origins.class)
        .map(StreamAttribute.Origins::origins)
        .orElse(List.of());
  }

  /** Returns the offset at which the stream continued after each origin. */
  public List<Long> getResumedOffsets() {
    return getOrigins().stream().map(origin -> origin.end().offset()).toList();
  }

  /** Returns the first index after the last origin, or 0 if the stream has none. */
  public long getGenerationStartIndex() {
    List<Origin> origins = getOrigins();
    return origins.isEmpty() ? 0 : origins.get(origins.size() - 1).getNextStart().index();
  }

  public boolean isDeleting() {
    return findAttribute(StreamAttribute.Deleting.class).isPresent();
  }

  /** Returns a clause that says what a stream that {@link #isDeleting} waits for. */
  public String describePendingDeletion() {
    return "being deleted, which completes once a broker reaches all but one of "
        + findOpenSegment().stream()
            .flatMap(segment -> segment.ensemble().stream())
            .map(Member::targetId)
            .toList();
  }

  public boolean isDeleted() {
    return findAttribute(StreamAttribute.Deleted.class).isPresent();
  }

  /** Returns whether this is a tombstone whose objects a broker has yet to delete. */
  public boolean isObjectDeletionPending() {
    return findAttribute(StreamAttribute.Deleted.class)
        .filter(StreamAttribute.Deleted::objectDeletionPending)
        .isPresent();
  }

  /**
   * Returns the number of restores and accepted losses. Each can reuse offsets, so a client's
   * offsets are valid only within one generation.
   */
  public int getGeneration() {
    return getOrigins().size() + (isLossAccepted() ? 1 : 0);
  }

  /** Returns whether an operator has accepted a loss that no owner has assessed yet. */
  public boolean isLossAccepted() {
    return findAttribute(StreamAttribute.AcceptedLoss.class)
        .filter(loss -> loss.segmentId() == getOpenSegmentId())
        .isPresent();
  }

  /** Returns whether the bucket may have changes that were lost from the metadata. */
  public boolean needsArchiveAdoption() {
    return findAttribute(StreamAttribute.MetadataLoss.class)
        .filter(loss -> !loss.isArchiveAdopted())
        .isPresent();
  }

  /** Returns whether no segment follows the last origin, or the restart of a mirror, yet. */
  public boolean isContinuedFromObjects() {
    return chain.isEmpty() && (offloadedIndex > 0 || !getOrigins().isEmpty());
  }

  /** Returns whether the stream belongs to a standby cluster. */
  public boolean isMirror() {
    return findAttribute(StreamAttribute.Mirror.class).isPresent();
  }

  /** Returns whether this mirror may take appends in the offered term {@code termNumber}. */
  public boolean hasConfirmedHandover(long termNumber) {
    return attributes.contains(new StreamAttribute.ConfirmedHandover(termNumber))
        && !isLossAccepted()
        && !isDeleting();
  }

  /** Returns the truncation that a failback has ordered, until the stream has its origins. */
  public Optional<StreamAttribute.Truncation> findPendingTruncation() {
    return findAttribute(StreamAttribute.Truncation.class)
        .filter(truncation -> !truncation.origins().equals(getOrigins()));
  }

  /** Returns whether any segment of the chain has {@code targetId} as a member. */
  public boolean isStoredOn(String targetId) {
    return chain.stream()
        .flatMap(segment -> segment.ensemble().stream())
        .anyMatch(member -> member.targetId().equals(targetId));
  }

  public Optional<Segment> findOpenSegment() {
    return chain.isEmpty() ? Optional.empty() : Optional.of(chain.get(chain.size() - 1));
  }

  /** Returns the id of the open segment, or {@link Segment#NO_SEGMENT_ID}. */
  public long getOpenSegmentId() {
    return findOpenSegment().map(Segment::segmentId).orElse(Segment.NO_SEGMENT_ID);
  }

  /** Returns whether the owner of {@code epoch} has committed a segment with the whole tail. */
  public boolean isTakeoverComplete() {
    return !chain.isEmpty()
        && Segment.getEpoch(getOpenSegmentId()) == epoch
        && !chain.get(chain.size() - 1).isPartial();
  }

  /** Returns the zone in which the owner should be, or an empty string. */
  public String getPreferredZone() {
    return findAttribute(StreamAttribute.PreferredZone.class)
        .map(StreamAttribute.PreferredZone::zone)
        .orElse("");
  }

  public boolean isOwnedBy(NodeInfo broker) {
    return ownerId.equals(broker.nodeId()) && ownerBootId == broker.bootId();
  }

  /**
   * Returns whether {@code segmentId} is outside the chain and can never join it, so that a target
   * may delete it. A segment joins only in its own epoch, and only if its id is above the open
   * segment's.
   */
  public boolean isObsolete(long segmentId) {
    // A lost change may have replaced a segment of the chain with this one.
    if (segmentId > getOpenSegmentId()
        && findAttribute(StreamAttribute.MetadataLoss.class).isPresent()) {
      return false;
    }
    return (Segment.getEpoch(segmentId) < epoch || segmentId < getOpenSegmentId())
        && chain.stream().noneMatch(segment -> segment.segmentId() == segmentId);
  }

  private List<StreamAttribute> listOtherAttributes(Class<?> type) {
    List<StreamAttribute> others = new ArrayList<>(attributes);
    others.removeIf(type::isInstance);
    return others;
  }

  private StreamMetadata withAttributes(List<StreamAttribute> newAttributes, long newVersion) {
    return new StreamMetadata(
        streamId,
        name,
        epoch,
        ownerId,
        ownerBootId,
        chain,
        offloadedIndex,
        offloadedOffset,
        newAttributes,
        newVersion);
  }
}
