package io.orderbus.broker.follower;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.WatchLevel;
import io.orderbus.protocol.message.TargetMessage.WatchStream;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Zone-local commit: a follower's subscription to the members of the open segment. All of them send
 * their sync notices, and the one in the follower's zone also relays the entries. So the follower
 * sees a quorum one cross-zone round trip before the owner could report it.
 *
 * <p>If the follower's zone has no member, the one in the owner's zone relays. It has one copy less
 * to forward then, and the owner's event loop is the busier one.
 */
final class EnsembleWatch {
  private final StreamContext stream;
  private final Segment segment;
  private final long segmentId;
  private final String relayZone;

  /** The boot id and the synced index of each member. A notice reads no other object. */
  private final long[] memberStates;

  private long quorumIndex;
  private WatchLevel relayLevel = WatchLevel.ENTRIES;

  /** What has been relayed since the stream last had a reader on this broker. */
  private long unreadBytes;

  /** The last entry that the owner sent with {@link StoreEntry#soleSegment}. */
  private long soleSegmentIndex;

  /** Takes over the subscriptions of {@code previous}, which the caller must not close. */
  EnsembleWatch(StreamContext stream, Segment segment, @Nullable EnsembleWatch previous) {
    this.stream = stream;
    this.segment = segment;
    this.segmentId = segment.segmentId();
    this.relayZone =
        segment.ensemble().stream().anyMatch(this::isLocal)
            ? stream.broker().self().zone()
            : stream
                .broker()
                .metadata()
                .findNode(stream.getMetadata().ownerId())
                .map(owner -> owner.info().zone())
                .orElse("");
    this.memberStates =
        segment.ensemble().stream()
            .flatMapToLong(member -> LongStream.of(member.bootId(), 0))
            .toArray();
    if (previous == null) {
      segment.ensemble().forEach(this::subscribe);
    } else {
      replaceSubscriptions(previous);
    }
  }

  long getSegmentId() {
    return segmentId;
  }

  /** Returns an index that is committed, or 0. */
  long getCommitIndex() {
    return Math.min(soleSegmentIndex, quorumIndex);
  }

  /** Returns the highest index that two members have reported as synced, or 0. */
  long getQuorumIndex() {
    return quorumIndex;
  }

  /**
   * Returns the latency of the fastest member in another zone, or 0. It shows the speed of the
   * network, whatever happens to the local member.
   */
  long findRemoteLatencyNanos() {
    long minLatencyNanos = 0;
    for (Member member : segment.ensemble()) {
      long latencyNanos = getTarget(member).getProbeLatencyNanos();
      if (!isLocal(member) && (minLatencyNanos == 0 || latencyNanos < minLatencyNanos)) {
        minLatencyNanos = latencyNanos;
      }
    }
    return minLatencyNanos;
  }

  /**
   * Returns whether the links to two members are faster than {@code maxDelayNanos}. One of them
   * then reports each committed entry within that time.
   */
  boolean hasTimelyQuorum(long maxDelayNanos) {
    return segment.ensemble().stream()
            .filter(member -> getTarget(member).isReachableAs(member))
            .filter(member -> getTarget(member).getPathDelayNanos() < maxDelayNanos)
            .count()
        >= Segment.QUORUM;
  }

  boolean isEveryMemberReachable() {
    for (Member member : segment.ensemble()) {
      if (!getTarget(member).isReachableAs(member)) {
        return false;
      }
    }
    return true;
  }

  boolean hasReachableRelay() {
    return segment.ensemble().stream()
        .anyMatch(member -> isRelay(member) && getTarget(member).isReachableAs(member));
  }

  /** Returns the {@link Target#getMessageCount} of the relay, or 0 without one. */
  long countRelayMessages() {
    for (Member member : segment.ensemble()) {
      if (isRelay(member)) {
        return getTarget(member).getMessageCount();
      }
    }
    return 0;
  }

  /** Returns the round-trip time to a relay in this zone, or 0. Another shares the owner's path. */
  long findLocalRelayDelayNanos() {
    for (Member member : segment.ensemble()) {
      if (isLocal(member)) {
        return getTarget(member).getPathDelayNanos();
      }
    }
    return 0;
  }

  /** Subscribes again. A target forgets a subscription when its connection closes. */
  void handleTargetConnect(Target target) {
    segment.ensemble().stream()
        .filter(member -> member.targetId().equals(target.getId()))
        .forEach(this::subscribe);
  }

  void handleRelayedEntry(StoreEntry relayed) {
    updateRelayLevel(relayed.entry().getLength());
    if (relayed.soleSegment() && relayed.segmentId() == segmentId) {
      soleSegmentIndex = Math.max(soleSegmentIndex, relayed.entry().getIndex());
    }
  }

  /** Handles a notice that names the watched segment. */
  void handleSynced(Target target, long syncedIndex) {
    for (int index = 0; index < memberStates.length; index += 2) {
      if (target.isReachableAs(memberStates[index])) {
        memberStates[index + 1] = syncedIndex;
      }
    }
    quorumIndex =
        Segment.getQuorumIndex(
            memberStates.length / 2, memberIndex -> memberStates[2 * memberIndex + 1]);
  }

  void close() {
    segment.ensemble().forEach(member -> setLevel(member, WatchLevel.NONE));
  }

  /**
   * A loaded broker does without the records that nobody reads from it. A quiet stream, or one
   * whose readers come and go, keeps them: each return costs a read of the targets.
   */
  private void updateRelayLevel(int relayedBytes) {
    unreadBytes = stream.listener().getReaderCount() > 0 ? 0 : unreadBytes + relayedBytes;
    WatchLevel level =
        unreadBytes >= stream.broker().tuning().checkpointBytes()
                && stream.broker().targets().getForwardingPolicy().isBrokerLoaded()
            ? WatchLevel.BATCH_HEADERS
            : WatchLevel.ENTRIES;
    if (level != relayLevel) {
      relayLevel = level;
      segment.ensemble().stream().filter(this::isRelay).forEach(this::subscribe);
    }
  }

  /** A subscription names no segment, so a roll changes only those of the replaced members. */
  private void replaceSubscriptions(EnsembleWatch previous) {
    // The cancellations go first: a restarted target is another member.
    for (Member member : previous.segment.ensemble()) {
      if (getLevel(member) == WatchLevel.NONE) {
        setLevel(member, WatchLevel.NONE);
      }
    }
    for (Member member : segment.ensemble()) {
      if (getLevel(member) != previous.getLevel(member)) {
        subscribe(member);
      }
    }
  }

  private void subscribe(Member member) {
    setLevel(member, getLevel(member));
  }

  private WatchLevel getLevel(Member member) {
    if (!segment.ensemble().contains(member)) {
      return WatchLevel.NONE;
    }
    return isRelay(member) ? relayLevel : WatchLevel.NOTICES;
  }

  private void setLevel(Member member, WatchLevel level) {
    getTarget(member).getLink().send(new WatchStream(stream.getStreamId(), level));
  }

  private boolean isRelay(Member member) {
    return member.zone().equals(relayZone);
  }

  private boolean isLocal(Member member) {
    return member.zone().equals(stream.broker().self().zone());
  }

  private Target getTarget(Member member) {
    return stream.broker().targets().getTarget(member.targetId());
  }
}
