package io.orderbus.broker.owner;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.TickClock;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.StreamChange.ReplaceSegment;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every closed segment in two zones. Offload normally removes a closed segment within
 * seconds. If the watermark is stuck, this asks the segments' members what they hold, and replaces
 * a segment that fewer than two of them hold with a copy.
 */
final class ChainRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ChainRepair.class);
  private static final long AUDIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final TickClock clock;
  private final List<Cancellable> auditCalls = new ArrayList<>();

  private long auditNanos;
  private long offloadedIndex;
  private @Nullable SegmentCopy copy;
  private long replacedSegmentId;

  ChainRepair(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
    this.clock = stream.broker().clock();
    this.auditNanos = clock.getTimeNanos();
  }

  void update() {
    StreamMetadata metadata = stream.getMetadata();
    if (metadata.offloadedIndex() != offloadedIndex) {
      offloadedIndex = metadata.offloadedIndex();
      auditNanos = clock.getTimeNanos();
    }
    if (copy == null) {
      if (clock.hasElapsed(stream.broker().tuning().auditInterval().toNanos(), auditNanos)) {
        auditChain();
      }
    } else if (!isInChain(replacedSegmentId)) {
      cancel();
      auditChain();
    } else if (copy.isStalled() || metadata.isObsolete(copy.getSegment().segmentId())) {
      cancel();
    } else if (copy.isComplete()) {
      proposer.propose(new ReplaceSegment(replacedSegmentId, copy.getSegment()));
    }
  }

  void handleSynced(Target target, Synced synced) {
    if (copy != null && copy.getSegment().segmentId() == synced.segmentId()) {
      copy.handleSynced(target, synced.syncedIndex());
    }
  }

  void cancel() {
    auditCalls.forEach(Cancellable::cancel);
    auditCalls.clear();
    if (copy != null) {
      copy.cancel();
      copy = null;
    }
  }

  private void auditChain() {
    cancel();
    auditNanos = clock.getTimeNanos();
    List<Segment> chain = stream.getMetadata().chain();
    for (int index = 0; index + 1 < chain.size(); index++) {
      auditSegment(chain.get(index), chain.get(index + 1).startIndex() - 1);
    }
  }

  private void auditSegment(Segment segment, long lastIndex) {
    // A fence at the current epoch changes nothing, and returns what the target holds.
    var fence =
        new FenceSegment(stream.getStreamId(), stream.getMetadata().epoch(), segment.segmentId());
    List<String> lackingTargetIds = new ArrayList<>();
    for (Member member : segment.ensemble()) {
      Consumer<Result> handleReply =
          result -> {
            if (result instanceof SegmentStatus status
                && status.intact()
                && status.lastIndex() >= lastIndex) {
              return;
            }
            lackingTargetIds.add(member.targetId());
            if (segment.ensemble().size() - lackingTargetIds.size() < Segment.QUORUM) {
              startCopy(segment, lastIndex, lackingTargetIds);
            }
          };
      Link link = stream.broker().targets().getTarget(member.targetId()).getLink();
      auditCalls.add(link.call(fence, AUDIT_TIMEOUT_NANOS, handleReply));
    }
  }

  private void startCopy(Segment segment, long lastIndex, List<String> lackingTargetIds) {
    StreamMetadata metadata = stream.getMetadata();
    List<Member> ensemble = stream.broker().targets().getPreferredEnsemble();
    if (copy != null || ensemble.isEmpty() || !isInChain(segment.segmentId())) {
      return;
    }
    LOG.warn(
        "Stream {} copies segment {}, which {} cannot serve",
        metadata.name(),
        Segment.formatId(segment.segmentId()),
        lackingTargetIds);
    replacedSegmentId = segment.segmentId();
    long startIndex = Math.max(segment.startIndex(), metadata.offloadedIndex() + 1);
    long startOffset = Math.max(segment.startOffset(), metadata.offloadedOffset());
    copy =
        new SegmentCopy(
            stream,
            new Segment(proposer.allocateSegmentId(), startIndex, startOffset, ensemble),
            lastIndex);
  }

  private boolean isInChain(long segmentId) {
    return stream.getMetadata().chain().stream()
        .anyMatch(segment -> segment.segmentId() == segmentId);
  }
}
