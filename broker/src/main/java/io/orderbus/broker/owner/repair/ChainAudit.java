package io.orderbus.broker.owner.repair;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Asks the members of each segment once whether their copy is complete and intact. */
final class ChainAudit {
  /** Receives the bad copies. */
  interface Listener {
    /**
     * Called for each member of a closed segment that is silent or lacks entries.
     *
     * @param copyCount the number of members that may still have a good copy
     * @param isDamaged whether this member has found corruption, or has lost its disk
     */
    void handleBadCopy(Segment segment, long lastIndex, int copyCount, boolean isDamaged);

    /** Called for each member of the open segment that has found corruption. */
    void handleDamagedOpenSegment();
  }

  private final StreamContext stream;
  private final Listener listener;
  private final List<Cancellable> calls = new ArrayList<>();

  ChainAudit(StreamContext stream, Listener listener) {
    this.stream = stream;
    this.listener = listener;
  }

  /** Replaces the running audit, if there is one. */
  void start() {
    cancel();
    List<Segment> chain = stream.getMetadata().chain();
    for (int index = 0; index + 1 < chain.size(); index++) {
      auditClosedSegment(chain.get(index), chain.get(index + 1).startIndex() - 1);
    }
    auditOpenSegment(chain.getLast());
  }

  void cancel() {
    calls.forEach(Cancellable::cancel);
    calls.clear();
  }

  private void auditClosedSegment(Segment segment, long lastIndex) {
    List<Member> holders = new ArrayList<>(segment.ensemble());
    for (Member member : segment.ensemble()) {
      requestStatus(
          segment,
          member,
          result -> {
            boolean isDamaged =
                stream.broker().metadata().hasLostDisk(member)
                    || (result instanceof SegmentStatus status && !status.intact());
            if (isDamaged
                || !(result instanceof SegmentStatus status && status.lastIndex() >= lastIndex)) {
              holders.remove(member);
              listener.handleBadCopy(segment, lastIndex, holders.size(), isDamaged);
            }
          });
    }
  }

  private void auditOpenSegment(Segment segment) {
    for (Member member : segment.ensemble()) {
      requestStatus(
          segment,
          member,
          result -> {
            if (result instanceof SegmentStatus status && !status.intact()) {
              listener.handleDamagedOpenSegment();
            }
          });
    }
  }

  /** A fence at the current epoch changes nothing, and returns what the target holds. */
  private void requestStatus(Segment segment, Member member, Consumer<Result> callback) {
    var fence =
        new FenceSegment(stream.getStreamId(), stream.getMetadata().epoch(), segment.segmentId());
    Link link = stream.broker().targets().getTarget(member.targetId()).getLink();
    calls.add(link.call(fence, Target.REQUEST_TIMEOUT_NANOS, callback));
  }
}
