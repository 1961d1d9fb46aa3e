package io.orderbus.controller;

import io.orderbus.controller.PeerMessage.Echo;
import io.orderbus.controller.consensus.Consensus;
import io.orderbus.node.NodeConfig;
import java.util.Map;
import java.util.TreeMap;

/**
 * Transfers the leadership if the round trips to both peers are long, and the one between them is
 * short. Behind a congested uplink, a leader's heartbeats keep arriving, so Raft keeps it, while
 * each commit waits in a growing queue. Time is counted in ticks, which a paused process lacks.
 */
final class SlowLeaderCheck {
  private record ReceivedEcho(Echo echo, long tickCount) {}

  private final Consensus consensus;
  private final PeerLinks peers;
  private final long failureTimeoutTicks;
  private final Map<String, ReceivedEcho> echoesByPeerId = new TreeMap<>();
  private long tickCount;

  SlowLeaderCheck(NodeConfig config, Consensus consensus, PeerLinks peers) {
    this.consensus = consensus;
    this.peers = peers;
    this.failureTimeoutTicks =
        config.failureTimeout().toNanos() / config.getHeartbeatIntervalNanos();
  }

  void handleEcho(String peerId, Echo echo) {
    echoesByPeerId.put(peerId, new ReceivedEcho(echo, tickCount));
  }

  void handleTick() {
    tickCount++;
    echoesByPeerId
        .values()
        .removeIf(received -> tickCount - received.tickCount > failureTimeoutTicks);
    peers.getConnectedIds().forEach(this::sendEcho);
    // A sample has up to two ticks of waiting, so equal links are never both late and timely.
    long lateTicks = failureTimeoutTicks / 2 + 2;
    if (consensus.isLeader()
        && echoesByPeerId.values().stream()
            .allMatch(received -> getRoundTripTicks(received) > lateTicks)) {
      echoesByPeerId.entrySet().stream()
          .filter(peer -> peer.getValue().echo.hasTimelyPeer())
          .findFirst()
          .ifPresent(peer -> consensus.transferLeadership(peer.getKey()));
    }
  }

  private void sendEcho(String peerId) {
    ReceivedEcho received = echoesByPeerId.get(peerId);
    boolean hasTimelyPeer =
        echoesByPeerId.entrySet().stream()
            .anyMatch(
                other ->
                    !other.getKey().equals(peerId)
                        && getRoundTripTicks(other.getValue()) <= failureTimeoutTicks / 2);
    peers.sendMessage(
        peerId,
        new Echo(tickCount, received == null ? 0 : received.echo.tickCount(), hasTimelyPeer));
  }

  private long getRoundTripTicks(ReceivedEcho received) {
    return tickCount - received.echo.echoedTickCount();
  }
}
