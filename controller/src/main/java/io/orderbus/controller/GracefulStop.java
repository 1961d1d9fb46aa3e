package io.orderbus.controller;

import io.orderbus.controller.PeerMessage.Status;
import io.orderbus.controller.consensus.Consensus;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a graceful stop until the other two controllers can commit without this one. Leaving
 * earlier would stop all metadata commits, and a controller that has crashed needs this one to
 * rejoin.
 */
final class GracefulStop {
  private static final Logger LOG = LoggerFactory.getLogger(GracefulStop.class);

  private final String localId;
  private final EventLoop eventLoop;
  private final Consensus consensus;
  private final PeerLinks peers;

  /** The latest status of each peer, of those that arrived after {@link #start}. */
  private final Map<String, Status> statusesByPeer = new TreeMap<>();

  private boolean stopping;
  private long deadlineNanos;
  private int transferCount;
  private @Nullable Runnable onDrained;

  GracefulStop(String localId, EventLoop eventLoop, Consensus consensus, PeerLinks peers) {
    this.localId = localId;
    this.eventLoop = eventLoop;
    this.consensus = consensus;
    this.peers = peers;
  }

  void start(Duration timeout, Runnable onDrained) {
    LOG.info("Waiting until the other controllers have a leader without {}", localId);
    this.onDrained = onDrained;
    deadlineNanos = eventLoop.getTimeNanos() + timeout.toNanos();
    stopping = true;
    statusesByPeer.clear();
    broadcastStatus();
  }

  boolean isStopping() {
    return stopping;
  }

  void handleStatus(String peerId, Status status) {
    statusesByPeer.put(peerId, status);
  }

  void handleTick() {
    broadcastStatus();
    Runnable callback = onDrained;
    if (callback == null) {
      return;
    }
    List<String> peerIds = peers.getConnectedIds();
    statusesByPeer.keySet().retainAll(peerIds);
    // Without any peer, or with one that stops too, there is no quorum to preserve.
    if (peerIds.isEmpty()
        || eventLoop.getTimeNanos() - deadlineNanos >= 0
        || statusesByPeer.values().stream().anyMatch(Status::stopping)
        || peerIds.stream().anyMatch(peerId -> getFollowerIds(peerId).size() == 2)) {
      onDrained = null;
      callback.run();
    } else if (consensus.isLeader()) {
      List<String> followerIds = getFollowerIds(localId);
      if (!followerIds.isEmpty()) {
        consensus.transferLeadership(followerIds.get(transferCount++ % followerIds.size()));
      }
    }
  }

  /** Returns the peers that report {@code leaderId} as their leader, which can be one of them. */
  private List<String> getFollowerIds(String leaderId) {
    return statusesByPeer.entrySet().stream()
        .filter(status -> status.getValue().leaderId().equals(leaderId))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void broadcastStatus() {
    peers.broadcastMessage(new Status(consensus.findLeaderId().orElse(""), stopping));
  }
}
