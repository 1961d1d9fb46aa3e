package io.orderbus.broker.owner.repair;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.Target.CopyVersion;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Readability;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the members of a chain's segments whether their copy is complete and intact, and remembers
 * the good copies. A copy on a target that cannot read its files does not count.
 */
final class ChainAudit {
  /** Receives the results. */
  interface Listener {
    void handleClosedSegment(SegmentCopies copies);

    /** Called for each member of the open segment that has found corruption or cannot read it. */
    void handleDamagedOpenSegment(Segment segment);
  }

  private final StreamContext stream;
  private final Listener listener;
  private final List<Cancellable> calls = new ArrayList<>();
  private final Map<Long, List<CopyVersion>> holderVersionsBySegmentId = new HashMap<>();
  private int pendingCallCount;

  // The inputs for which isKnownIntact was last true, since each tick asks.
  private @Nullable List<Segment> intactChain;
  private long intactTargetsVersion;

  ChainAudit(StreamContext stream, Listener listener) {
    this.stream = stream;
    this.listener = listener;
  }

  /**
   * Replaces the running audit, if there is one.
   *
   * @param isUrgent whether to audit only the closed segments without two confirmed copies
   */
  void start(boolean isUrgent) {
    cancel();
    intactChain = null;
    List<Segment> chain = stream.getMetadata().chain();
    holderVersionsBySegmentId
        .keySet()
        .retainAll(chain.stream().map(Segment::segmentId).collect(Collectors.toSet()));
    for (int index = 0; index + 1 < chain.size(); index++) {
      if (!isUrgent || !hasConfirmedQuorum(chain.get(index))) {
        auditClosedSegment(chain.get(index), chain.get(index + 1).startIndex() - 1);
      }
    }
    if (!isUrgent) {
      auditOpenSegment(chain.getLast());
    }
  }

  /**
   * Returns whether an audit could find nothing: the chain {@link #isChainConfirmed}, and no member
   * has restarted or found damage in any stream. A probe reports both as a change of health.
   */
  boolean isKnownIntact() {
    List<Segment> chain = stream.getMetadata().chain();
    long targetsVersion = stream.broker().targets().getStateVersion();
    boolean isIntact =
        (targetsVersion == intactTargetsVersion && chain.equals(intactChain))
            || (streamMembers(chain).allMatch(this::hasNoDamage) && isChainConfirmed());
    intactChain = isIntact ? chain : null;
    intactTargetsVersion = targetsVersion;
    return isIntact;
  }

  private static Stream<Member> streamMembers(List<Segment> chain) {
    return chain.stream().flatMap(segment -> segment.ensemble().stream());
  }

  /** An audit learns nothing from an unreachable member, unless its disk is lost. */
  private boolean hasNoDamage(Member member) {
    Target target = getTarget(member);
    return !stream.broker().metadata().hasLostDisk(member)
        && (!target.isReachable()
            || target.findCopyVersion().equals(Optional.of(new CopyVersion(member.bootId(), 0))));
  }

  boolean isRunning() {
    return pendingCallCount > 0;
  }

  /**
   * Returns whether each closed segment had two good copies on targets that are unchanged since.
   */
  boolean isChainConfirmed() {
    List<Segment> chain = stream.getMetadata().chain();
    return chain.subList(0, chain.size() - 1).stream().allMatch(this::hasConfirmedQuorum);
  }

  void cancel() {
    calls.forEach(Cancellable::cancel);
    calls.clear();
    pendingCallCount = 0;
  }

  private boolean hasConfirmedQuorum(Segment segment) {
    List<CopyVersion> versions =
        holderVersionsBySegmentId.getOrDefault(segment.segmentId(), List.of());
    return findCopyVersions(segment.ensemble()).filter(versions::contains).count()
        >= Segment.QUORUM;
  }

  private Stream<CopyVersion> findCopyVersions(List<Member> members) {
    return members.stream().flatMap(member -> getTarget(member).findCopyVersion().stream());
  }

  private void auditClosedSegment(Segment segment, long lastIndex) {
    SegmentCopies copies = new SegmentCopies(segment, lastIndex);
    // A target that changes during the audit stays unconfirmed.
    List<CopyVersion> startVersions = findCopyVersions(segment.ensemble()).toList();
    for (Member member : segment.ensemble()) {
      requestStatus(
          segment,
          member,
          result -> {
            addResult(copies, member, result);
            if (copies.isComplete()) {
              holderVersionsBySegmentId.put(
                  segment.segmentId(),
                  findCopyVersions(copies.getHolders()).filter(startVersions::contains).toList());
              listener.handleClosedSegment(copies);
            }
          });
    }
  }

  /** The timeout of a target that works proves nothing, so it leaves {@code copies} incomplete. */
  private void addResult(SegmentCopies copies, Member member, Result result) {
    if (stream.broker().metadata().hasLostDisk(member)
        || (result instanceof SegmentStatus status && isDamaged(status))) {
      copies.addDamagedMember();
    } else if (result instanceof SegmentStatus status && getTarget(member).isReadable()) {
      copies.addReadableMember(member, status);
    } else if (!getTarget(member).isReadable()) {
      // A target answers from memory, also if its file system is dead.
      copies.addUnavailableMember();
    }
  }

  private static boolean isDamaged(SegmentStatus status) {
    return !status.intact() || status.readability() != Readability.READABLE;
  }

  private void auditOpenSegment(Segment segment) {
    for (Member member : segment.ensemble()) {
      requestStatus(
          segment,
          member,
          result -> {
            if (result instanceof SegmentStatus status && isDamaged(status)) {
              listener.handleDamagedOpenSegment(segment);
            }
          });
    }
  }

  /** A fence at the current epoch changes nothing, and returns what the target holds. */
  private void requestStatus(Segment segment, Member member, Consumer<Result> callback) {
    var fence =
        new FenceSegment(stream.getStreamId(), stream.getMetadata().epoch(), segment.segmentId());
    Link link = getTarget(member).getLink();
    pendingCallCount++;
    calls.add(
        link.call(
            fence,
            Target.REQUEST_TIMEOUT_NANOS,
            result -> {
              pendingCallCount--;
              stream.timer().requestTick();
              callback.accept(result);
            }));
  }

  private Target getTarget(Member member) {
    return stream.broker().targets().getTarget(member.targetId());
  }
}
