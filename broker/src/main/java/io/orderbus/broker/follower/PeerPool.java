package io.orderbus.broker.follower;

import io.orderbus.broker.role.QueueBudget;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Links to all other brokers. They are open before they are needed, to keep failover short. */
public final class PeerPool {
  /** The first exchange of each connection. It carries nothing of a client until that ends. */
  public interface Handshake {
    void start(Link link, Runnable onEnd);
  }

  // In failure timeouts.
  private static final int PROBE_INTERVAL_TIMEOUTS = 2;
  private static final int STALL_TIMEOUTS = 3;

  /** One for each other broker of a group, and one for a link in standby. */
  private static final int MIN_PROBES_PER_ROUND = 3;

  private final NodeConfig config;
  private final EventLoop eventLoop;
  private final Network network;
  private final TickClock clock;
  private final QueueBudget queueBudget;
  private final long failureTimeoutNanos;
  private final Map<String, Peer> peersById = new HashMap<>();
  private final Set<String> downBrokerIds = new HashSet<>();

  private long probeRoundCount;
  private Handshake handshake = (_, onEnd) -> onEnd.run();

  public PeerPool(
      NodeConfig config,
      EventLoop eventLoop,
      Network network,
      TickClock clock,
      QueueBudget queueBudget) {
    this.config = config;
    this.eventLoop = eventLoop;
    this.network = network;
    this.clock = clock;
    this.queueBudget = queueBudget;
    this.failureTimeoutNanos = config.failureTimeout().toNanos();
    eventLoop.scheduleRepeating(PROBE_INTERVAL_TIMEOUTS * failureTimeoutNanos, this::sendProbes);
  }

  /** Call this before any update. */
  public void setHandshake(Handshake newHandshake) {
    handshake = newHandshake;
  }

  public List<Link> listConnectedLinks() {
    return peersById.values().stream().map(Peer::getLink).filter(Link::isConnected).toList();
  }

  /** Connects to a broker that is new or has moved, and disconnects from one that is removed. */
  public void updateNode(NodeMetadata metadata) {
    NodeInfo node = metadata.info();
    if (metadata.mode() == NodeMode.REMOVED) {
      Optional.ofNullable(peersById.remove(node.nodeId())).ifPresent(Peer::close);
      return;
    }
    if (node.role() != Role.BROKER || node.nodeId().equals(config.nodeId())) {
      return;
    }
    Peer peer = peersById.get(node.nodeId());
    if (metadata.status() == NodeStatus.DOWN) {
      downBrokerIds.add(node.nodeId());
    } else if (downBrokerIds.remove(node.nodeId()) && peer != null) {
      peer.getMonitor().restartTimeout();
    }
    if (peer != null && peer.getLink().getAddress().equals(node.address())) {
      return;
    }
    if (peer != null) {
      peer.close();
    }
    peersById.put(
        node.nodeId(),
        new Peer(
            eventLoop, network, node, clock, queueBudget, this::getStallTimeoutNanos, handshake));
  }

  /** Returns the brokers that run, and to which this broker cannot forward its appends. */
  public List<String> getUnreachableBrokerIds() {
    return peersById.entrySet().stream()
        .filter(entry -> entry.getValue().getMonitor().isStalled())
        .map(Map.Entry::getKey)
        .filter(brokerId -> !downBrokerIds.contains(brokerId))
        .sorted()
        .toList();
  }

  /** Returns the connected links to the running brokers of the other zones. */
  public List<Link> getRemoteLinks() {
    return peersById.values().stream()
        .filter(peer -> !peer.getNode().zone().equals(config.zone()))
        .filter(peer -> !downBrokerIds.contains(peer.getNode().nodeId()))
        .map(Peer::getLink)
        .filter(Link::isConnected)
        .toList();
  }

  public void handleTick() {
    peersById.values().forEach(Peer::handleTick);
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    for (String brokerId : getUnreachableBrokerIds()) {
      Address address = Objects.requireNonNull(findPeer(brokerId)).getLink().getAddress();
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.BROKER_UNREACHABLE,
              "cannot forward appends to broker %s at %s, which is up."
                  .formatted(brokerId, address),
              "Check that broker's advertise address and firewall, and the bandwidth, packet loss and MTU of the network to it."));
    }
  }

  /** Puts the links without a follower in standby, except those to suspect brokers. */
  public void updateStandby(Predicate<String> isSuspect) {
    peersById.forEach((brokerId, peer) -> peer.updateStandby(isSuspect.test(brokerId)));
  }

  /** Sends {@code command} to every other broker, and passes on all results. */
  public void callAll(Command command, long timeoutNanos, Consumer<List<Result>> callback) {
    List<Peer> peers = List.copyOf(peersById.values());
    List<Result> results = new ArrayList<>();
    if (peers.isEmpty()) {
      callback.accept(results);
    }
    Consumer<Result> collector =
        result -> {
          results.add(result);
          if (results.size() == peers.size()) {
            callback.accept(results);
          }
        };
    peers.forEach(peer -> peer.getLink().call(command, timeoutNanos, collector));
  }

  /** Sends {@code command} to {@code brokerId}. Returns false instead if that is unknown. */
  public boolean tryCall(
      String brokerId, Command command, long timeoutNanos, Consumer<Result> callback) {
    Peer peer = findPeer(brokerId);
    if (peer != null) {
      peer.getLink().call(command, timeoutNanos, callback);
    }
    return peer != null;
  }

  @Nullable Peer findPeer(String brokerId) {
    return peersById.get(brokerId);
  }

  private long getStallTimeoutNanos() {
    return (long) (STALL_TIMEOUTS * failureTimeoutNanos * network.getTimeoutFactor());
  }

  /** Probes the links in standby in turn, so that the traffic does not grow with the cluster. */
  private void sendProbes() {
    List<Peer> standbyPeers = new ArrayList<>();
    for (Peer peer : peersById.values()) {
      if (peer.isStandby()) {
        standbyPeers.add(peer);
      } else {
        peer.getMonitor().sendProbe();
      }
    }
    int usedCount = peersById.size() - standbyPeers.size();
    int probeCount = Math.min(standbyPeers.size(), Math.max(1, MIN_PROBES_PER_ROUND - usedCount));
    for (int count = 0; count < probeCount; count++) {
      standbyPeers
          .get(Math.floorMod(probeRoundCount++, standbyPeers.size()))
          .getMonitor()
          .sendProbe();
    }
  }
}
