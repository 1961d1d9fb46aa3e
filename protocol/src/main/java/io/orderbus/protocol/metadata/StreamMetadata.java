package io.orderbus.protocol.metadata;

import java.util.List;
import java.util.Optional;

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
    long version) {

  public Optional<Segment> findOpenSegment() {
    return chain.isEmpty() ? Optional.empty() : Optional.of(chain.get(chain.size() - 1));
  }

  /** Returns the id of the open segment, or {@link Segment#NO_SEGMENT_ID}. */
  public long getOpenSegmentId() {
    return findOpenSegment().map(Segment::segmentId).orElse(Segment.NO_SEGMENT_ID);
  }

  /** Returns whether the owner of {@code epoch} has committed a segment to the chain. */
  public boolean isTakeoverComplete() {
    return !chain.isEmpty() && Segment.getEpoch(getOpenSegmentId()) == epoch;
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
    return (Segment.getEpoch(segmentId) < epoch || segmentId < getOpenSegmentId())
        && chain.stream().noneMatch(segment -> segment.segmentId() == segmentId);
  }
}
