package io.orderbus.controller.consensus;

import io.orderbus.controller.consensus.ConsensusMessage.LogStatus;
import io.orderbus.controller.consensus.ConsensusMessage.PreVoteResult;
import io.orderbus.controller.consensus.ConsensusMessage.RequestPreVote;
import io.orderbus.controller.consensus.ConsensusMessage.RequestVote;
import io.orderbus.controller.consensus.ConsensusMessage.VoteResult;
import io.orderbus.controller.consensus.LogRecord.CleanStop;
import io.orderbus.controller.consensus.LogRecord.Vote;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Keeps the promises that a controller made before it started, although its disk may have lost
 * them. An old disk looks like an intact one, so the gate applies on every start.
 *
 * <p>Every vote and every acknowledgement of an earlier run went to one of the peers. So once
 * <em>all</em> peers have reported their status to this run, their terms bound the terms in which
 * it may have voted, and one of their logs has every committed entry.
 *
 * <p>A log that ends with a {@link CleanStop} has every promise, unless a later run has taken part
 * in Raft. The record names three witnesses: both peers, and a node of this zone. A run takes part
 * only after two of them have counted it. So if two have counted none between that run and this
 * one, the log is current, and the gate restricts nothing. See spec/restart.pml.
 */
final class VoteGate {
  private static final int WITNESS_QUORUM = 2;

  private final List<String> peerIds;
  private final List<Long> stopCounts;
  private final Set<Long> confirmedStopCounts = new HashSet<>();
  private final Map<String, Long> runCountsByPeer = new TreeMap<>();
  private final Set<String> lostPeerIds = new HashSet<>();
  private final Map<String, LogId> lastIdsByPeer = new TreeMap<>();
  private int highestTerm;

  VoteGate(List<String> peerIds, List<Long> stopCounts) {
    this.peerIds = peerIds;
    this.stopCounts = stopCounts;
  }

  /** Handles the count that any witness has given to this run. */
  void handleRunCount(long count) {
    if (!isOpen() && stopCounts.contains(count - 1)) {
      confirmedStopCounts.add(count - 1);
    }
  }

  void handlePeerRunCount(String peerId, long count) {
    handleRunCount(count);
    if (peerIds.contains(peerId)) {
      runCountsByPeer.put(peerId, count);
    }
  }

  /** Continues as if {@code peerId} had restarted with an empty disk. */
  void handleLostPeer(String peerId) {
    lostPeerIds.add(peerId);
    handleStatus(peerId, new LogStatus(0, LogId.NONE));
  }

  void handleStatus(String peerId, LogStatus status) {
    highestTerm = Math.max(highestTerm, status.term());
    // Each report is a valid bound. The lowest is kept, since a peer can lose an uncommitted tail
    // that it reported earlier, and then no candidate would ever pass.
    lastIdsByPeer.merge(peerId, status.lastId(), BinaryOperator.minBy(Comparator.naturalOrder()));
  }

  /** Returns the peers whose answers would open the gate, or none if it is open. */
  List<String> getAwaitedIds() {
    return peerIds.stream().filter(peerId -> !isLogCurrent() && !hasAnswered(peerId)).toList();
  }

  /** Returns whether Raft may start. Until then the controller only exchanges its status. */
  boolean isOpen() {
    return getAwaitedIds().isEmpty();
  }

  /**
   * Returns the state in which Raft starts. With the highest term, it refuses deposed leaders. With
   * a vote for itself, it cannot vote a second time in that term.
   */
  Vote getInitialVote(Vote storedVote, String localId) {
    return new Vote(Math.max(storedVote.term(), highestTerm), localId);
  }

  /** Returns whether an open gate passes an incoming {@code message}. */
  boolean permitsReceiving(ConsensusMessage message, LogId localLastId) {
    return switch (message) {
      // It may answer a request of an earlier run, which had a longer log.
      case PreVoteResult _, VoteResult _ -> isElectable(localLastId);
      default -> permitsSending(message);
    };
  }

  /** Returns whether an open gate passes an outgoing {@code message}. */
  boolean permitsSending(ConsensusMessage message) {
    return switch (message) {
      case RequestPreVote request -> isElectable(request.lastId());
      case RequestVote request -> isElectable(request.lastId());
      default -> true;
    };
  }

  /** Returns the record that ends this run, unless the log may still lack an earlier promise. */
  Optional<CleanStop> createCleanStop(LogId localLastId, OptionalLong zoneWitnessCount) {
    if (!isOpen() || !isElectable(localLastId)) {
      return Optional.empty();
    }
    List<Long> runCounts = new ArrayList<>(runCountsByPeer.values());
    zoneWitnessCount.ifPresent(runCounts::add);
    return Optional.of(new CleanStop(List.copyOf(runCounts)));
  }

  private boolean isLogCurrent() {
    return confirmedStopCounts.size() >= WITNESS_QUORUM;
  }

  private boolean hasAnswered(String peerId) {
    return lostPeerIds.contains(peerId)
        || (lastIdsByPeer.containsKey(peerId) && runCountsByPeer.containsKey(peerId));
  }

  private boolean isElectable(LogId candidateLastId) {
    return isLogCurrent()
        || candidateLastId.compareTo(Collections.max(lastIdsByPeer.values())) >= 0;
  }
}
