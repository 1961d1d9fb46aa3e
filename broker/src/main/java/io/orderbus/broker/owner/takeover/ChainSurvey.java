package io.orderbus.broker.owner.takeover;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.GenerationEnd;
import io.orderbus.protocol.metadata.StreamAttribute.MetadataLoss;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Link;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Asks the members of every segment what they hold, except the targets that are declared lost. */
final class ChainSurvey {
  record Replica(long segmentId, Member member) {}

  private final StreamContext stream;
  private final List<Segment> chain;
  private final CopySurvey copies;

  /** A mirror states where its generation ends, so a target that is down need not block it. */
  private final Optional<LogPosition> knownEnd;

  /** The last index of each replica that has replied; -1 if it is empty or on another disk. */
  private final Map<Replica, Long> lastIndexes = new LinkedHashMap<>();

  /** The indexes that each replica could not return. It may still have later entries. */
  private final Map<Replica, Set<Long>> missingIndexes = new LinkedHashMap<>();

  private final Map<Replica, Integer> failedReadCounts = new LinkedHashMap<>();
  private final Map<Replica, Cancellable> pendingFences = new LinkedHashMap<>();

  /** The replicas whose latest reply was that they cannot read their end. */
  private final Set<Replica> unreadableReplicas = new HashSet<>();

  /** Whether each replica's last failed read of the next entry was a timeout, not an error. */
  private final Map<Replica, Boolean> isTimeoutByFailedReplica = new LinkedHashMap<>();

  /** The highest commit index in any reply. */
  private long commitIndex = -1;

  ChainSurvey(StreamContext stream) {
    this.stream = stream;
    this.chain = stream.getMetadata().chain();
    this.copies = new CopySurvey(stream);
    StreamMetadata metadata = stream.getMetadata();
    this.knownEnd =
        metadata
            .findAttribute(GenerationEnd.class)
            .filter(_ -> metadata.findAttribute(MetadataLoss.class).isEmpty())
            .map(GenerationEnd::end);
  }

  /** Repeats the requests that have failed, and returns whether all replies have arrived. */
  boolean update() {
    List<Replica> missing = listMissingReplicas();
    missing.forEach(replica -> pendingFences.computeIfAbsent(replica, this::sendFence));
    return missing.isEmpty() && copies.update();
  }

  /** Returns whether it waits only for reachable members that cannot read their end. */
  boolean isBlockedByReadErrors() {
    List<Replica> missing = listMissingReplicas();
    return !missing.isEmpty()
        && unreadableReplicas.containsAll(missing)
        && missing.stream().allMatch(this::isReachable);
  }

  /**
   * Returns whether it waits only for reachable replicas that answer a read of the next entry with
   * an error. A timeout does not count, since this broker's path can cause it.
   */
  boolean isBlockedByUnreadableEntry() {
    return !isTimeoutByFailedReplica.isEmpty()
        && !isTimeoutByFailedReplica.containsValue(true)
        && Stream.concat(isTimeoutByFailedReplica.keySet().stream(), listMissingReplicas().stream())
            .allMatch(this::isReachable);
  }

  /** Returns whether the log is known to have no entry from {@code index} on. */
  boolean isKnownEnd(long index) {
    return knownEnd.filter(end -> index >= end.index()).isPresent();
  }

  /** Forgets the failed reads of an entry that is no longer needed. */
  void clearReadErrors() {
    isTimeoutByFailedReplica.clear();
  }

  /**
   * Returns a replica that has the entry at {@code index}, which is not below the watermark.
   * Prefers the one with the fewest failed reads, so that a lasting failure excludes no other.
   */
  Optional<Replica> findHolder(long index) {
    Stream<Replica> members =
        chain.reversed().stream()
            .filter(segment -> segment.startIndex() <= index)
            .limit(1)
            .flatMap(
                segment ->
                    segment.ensemble().stream()
                        .map(member -> new Replica(segment.segmentId(), member)));
    return Stream.concat(members, copies.streamCandidates(index))
        .filter(replica -> getLastIndex(replica) >= index)
        .filter(replica -> !missingIndexes.getOrDefault(replica, Set.of()).contains(index))
        .min(Comparator.comparing(replica -> failedReadCounts.getOrDefault(replica, 0)));
  }

  /** Returns the last index of {@code replica} that is in the chain, or -1. */
  long getLastIndex(Replica replica) {
    long lastIndex = lastIndexes.getOrDefault(replica, -1L);
    Segment open = chain.getLast();
    if (replica.segmentId > open.segmentId() && !lastIndexes.containsKey(replica)) {
      return copies.getLastIndex(replica);
    }
    if (replica.segmentId != open.segmentId()
        || stream.getMetadata().findAttribute(MetadataLoss.class).isEmpty()) {
      return lastIndex;
    }
    // A lost takeover may have replaced the entries that only one member has.
    long quorumIndex =
        open.getQuorumIndex(
            index ->
                lastIndexes.getOrDefault(
                    new Replica(open.segmentId(), open.ensemble().get(index)), -1L));
    return Math.min(lastIndex, Math.max(quorumIndex, commitIndex));
  }

  /** Records that {@code replica} could not return the entry at {@code index}. */
  void markMissing(Replica replica, long index) {
    isTimeoutByFailedReplica.remove(replica);
    missingIndexes.computeIfAbsent(replica, _ -> new HashSet<>()).add(index);
  }

  /** Makes {@link #update} ask {@code replica} again, after a read from it has failed. */
  void forgetReply(Replica replica, boolean isTimeout) {
    isTimeoutByFailedReplica.put(replica, isTimeout);
    failedReadCounts.merge(replica, 1, Integer::sum);
    lastIndexes.remove(replica);
    copies.forgetReply(replica.member.targetId());
  }

  void cancel() {
    pendingFences.values().forEach(Cancellable::cancel);
    copies.cancel();
  }

  private boolean isReachable(Replica replica) {
    return stream.broker().targets().getTarget(replica.member.targetId()).isReachable();
  }

  private List<Replica> listMissingReplicas() {
    return chain.stream()
        .flatMap(
            segment ->
                segment.ensemble().stream().map(member -> new Replica(segment.segmentId(), member)))
        .filter(replica -> !lastIndexes.containsKey(replica))
        .filter(replica -> !stream.broker().metadata().isLost(replica.member.targetId()))
        .filter(replica -> !(knownEnd.isPresent() && hasCompleteReplica(replica.segmentId)))
        .toList();
  }

  /**
   * Returns whether a replica has reported the last entry of the segment, and returned each
   * requested one. Further replies then cannot change the result.
   */
  private boolean hasCompleteReplica(long segmentId) {
    long endIndex = getEndIndex(segmentId);
    return lastIndexes.entrySet().stream()
        .anyMatch(
            reply ->
                reply.getKey().segmentId == segmentId
                    && reply.getValue() == endIndex
                    && !missingIndexes.containsKey(reply.getKey()));
  }

  /** A target can hold entries beyond the end of a closed segment, which are not in the log. */
  private long getEndIndex(long segmentId) {
    for (int index = 0; index + 1 < chain.size(); index++) {
      if (chain.get(index).segmentId() == segmentId) {
        return chain.get(index + 1).startIndex() - 1;
      }
    }
    return knownEnd.map(end -> end.index() - 1).orElse(Long.MAX_VALUE);
  }

  private Cancellable sendFence(Replica replica) {
    var fence =
        new FenceSegment(stream.getStreamId(), stream.getMetadata().epoch(), replica.segmentId);
    Link link = stream.broker().targets().getTarget(replica.member.targetId()).getLink();
    return link.call(
        fence,
        Target.REQUEST_TIMEOUT_NANOS,
        result -> {
          pendingFences.remove(replica);
          unreadableReplicas.remove(replica);
          if (!(result instanceof SegmentStatus status)) {
            return;
          }
          if (TailRecovery.mayHideTail(replica.member, status)) {
            unreadableReplicas.add(replica);
          } else {
            commitIndex = Math.max(commitIndex, status.commitIndex());
            // A replica that is not intact counts too: each entry that it returns is verified.
            lastIndexes.put(
                replica,
                status.diskId() == replica.member.diskId()
                    ? Math.min(status.lastIndex(), getEndIndex(replica.segmentId))
                    : -1);
          }
        });
  }
}
