package io.orderbus.broker.owner.replication;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.broker.targets.Target;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.TargetMessage.DiscardSegment;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.ReserveSessions;
import io.orderbus.protocol.message.TargetMessage.ResumeSegment;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;

/** Sends one segment's entries to one member of its ensemble, and tracks what that has synced. */
final class MemberWriter {
  private static final int UNKNOWN_COUNT = -1;

  private final StreamContext stream;
  private final Segment segment;
  private final Member member;
  private final Target target;
  private final boolean local;
  private final Entry header;
  private final long headerIndex;
  private final TickClock clock;
  private final SyncTimeouts timeouts;

  private int connectionCount;
  private long nextIndex;
  private long syncedIndex;
  private long lastPacedIndex = -1;
  private long maxIndex = Long.MAX_VALUE;
  private int reservedSessionCount = UNKNOWN_COUNT;
  private boolean failed;

  /** Whether another member forwards the entries, so that {@code nextIndex} is out of date. */
  private boolean suspended;

  /** Whether the member has not answered since a reconnection, so a fence may have been missed. */
  private boolean resuming;

  /** Whether the member had nothing to sync at the last tick, after which no tick may follow. */
  private boolean idle;

  /** When the member last synced something, or had nothing to sync. */
  private long progressNanos;

  /** The commit index at {@code lagStartNanos}; the member lags until it has synced that entry. */
  private long lagIndex;

  private long lagStartNanos;

  MemberWriter(StreamContext stream, Segment segment, Member member, Entry header) {
    this.stream = stream;
    this.segment = segment;
    this.member = member;
    this.local = member.zone().equals(stream.broker().config().zone());
    this.header = header;
    this.headerIndex = header.getIndex();
    this.target = stream.broker().targets().getTarget(member.targetId());
    this.clock = stream.broker().clock();
    this.timeouts = SyncTimeouts.of(stream.broker().config());
    this.connectionCount = target.getConnectionCount();
    this.nextIndex = headerIndex;
    this.syncedIndex = nextIndex - 1;
    this.lagIndex = nextIndex;
    this.progressNanos = clock.getTimeNanos();
    this.lagStartNanos = progressNanos;
  }

  Member getMember() {
    return member;
  }

  Target getTarget() {
    return target;
  }

  long getSyncedIndex() {
    return syncedIndex;
  }

  /** Returns whether the member can never store another entry of this segment. */
  boolean hasFailed() {
    return failed;
  }

  /** Returns whether the member can be expected to sync the next entry. */
  boolean isWorking() {
    return !failed
        && !resuming
        && target.getLink().isConnected()
        && target.isReachableAs(member)
        && (idle || !clock.hasElapsed(timeouts.failedNanos(), progressNanos));
  }

  /** Sends the entries that the member lacks, as far as its link and credit take them. */
  void sendEntries(boolean soleSegment) {
    if (connectionCount != target.getConnectionCount()) {
      connectionCount = target.getConnectionCount();
      nextIndex = syncedIndex + 1;
      resuming = true;
      reservedSessionCount = UNKNOWN_COUNT;
      target.getLink().send(new ResumeSegment(stream.getStreamId(), segment.segmentId()));
    }
    StreamLog log = stream.log();
    while (!failed
        && !suspended
        && nextIndex <= Math.min(log.getLastIndex(), maxIndex)
        && target.canSendEntry()
        && !isWindowFull()) {
      Entry entry = nextIndex == headerIndex ? header : log.findEntry(nextIndex);
      if (entry == null) {
        fail("it lags by more than the tail cache");
        return;
      }
      target.sendEntry(
          new StoreEntry(
              log.getStreamId(),
              segment.segmentId(),
              member.bootId(),
              headerIndex,
              log.getCommitIndex(),
              Math.max(log.getCheckpointIndex(), headerIndex),
              soleSegment,
              entry));
      nextIndex++;
      if (local) {
        stream.broker().targets().getForwardingPolicy().recordLocalBytes(entry.getLength());
      }
    }
  }

  /** Returns whether the member is in the owner's zone. */
  boolean isLocal() {
    return local;
  }

  /** Returns whether the member has synced the header. */
  boolean hasSegment() {
    return syncedIndex >= headerIndex;
  }

  long getNextIndex() {
    return nextIndex;
  }

  /** Stops sending entries, because another member forwards them. */
  void suspendEntries() {
    suspended = true;
  }

  /** Sends entries again. Any that the member has not synced may have been dropped on the way. */
  void resumeEntries() {
    if (suspended) {
      suspended = false;
      nextIndex = Math.max(nextIndex, syncedIndex + 1);
    }
  }

  void paceEntries(long lastIndex) {
    lastPacedIndex = lastIndex;
  }

  void limitEntries(long lastIndex) {
    maxIndex = lastIndex;
  }

  void reserveSessions(int sessionCount) {
    if (sessionCount != reservedSessionCount) {
      reservedSessionCount = sessionCount;
      target
          .getLink()
          .send(new ReserveSessions(stream.getStreamId(), segment.segmentId(), sessionCount));
    }
  }

  void discardEntries() {
    target.getLink().send(new DiscardSegment(stream.getStreamId(), segment.segmentId()));
  }

  void handleSynced(long index) {
    if (index > stream.log().getLastIndex()) {
      throw new MalformedDataException(
          "syncedIndex=%d was never sent: streamId=%d".formatted(index, stream.getStreamId()));
    }
    resuming = false;
    if (index > syncedIndex) {
      syncedIndex = index;
      progressNanos = clock.getTimeNanos();
    }
  }

  void handleRejected(RejectReason reason) {
    if (reason == RejectReason.FENCED) {
      // The target is healthy: the stream has a newer owner, which the metadata will show.
      failed = true;
    } else if (!failed) {
      fail("it rejected an entry with " + reason);
    }
  }

  /** Reports the target if it stays behind the quorum. */
  void checkProgress() {
    long nowNanos = clock.getTimeNanos();
    boolean wasIdle = idle;
    idle = syncedIndex == stream.log().getLastIndex();
    if (idle || wasIdle) {
      progressNanos = nowNanos;
    }
    // A target that returns causes a tick.
    if (!idle && !failed && target.isReachableAs(member)) {
      stream.timer().requestTick();
    }
    if (syncedIndex >= lagIndex) {
      lagIndex = stream.log().getCommitIndex();
      lagStartNanos = nowNanos;
    }
    if (!failed
        && target.isReachableAs(member)
        && clock.hasElapsed(timeouts.slowNanos(), lagStartNanos)) {
      target.reportLag();
    }
  }

  private boolean isWindowFull() {
    return nextIndex <= lastPacedIndex
        && stream.log().countCachedBytes(syncedIndex + 1, nextIndex - 1)
            >= stream.broker().tuning().fetchBytes() / 4;
  }

  private void fail(String cause) {
    failed = true;
    target.reportFailure(cause);
  }
}
