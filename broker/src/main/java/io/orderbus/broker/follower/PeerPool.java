package io.orderbus.broker.follower;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Links to all other brokers. They are open before they are needed, to keep failover short. */
public final class PeerPool {
  private final String selfId;
  private final EventLoop eventLoop;
  private final Network network;
  private final Map<String, Peer> peersById = new HashMap<>();

  public PeerPool(String selfId, EventLoop eventLoop, Network network) {
    this.selfId = selfId;
    this.eventLoop = eventLoop;
    this.network = network;
  }

  /** Connects to a broker that is new or has moved, and disconnects from one that is removed. */
  public void updateNode(NodeMetadata metadata) {
    NodeInfo node = metadata.info();
    if (metadata.mode() == NodeMode.REMOVED) {
      Optional.ofNullable(peersById.remove(node.nodeId())).ifPresent(Peer::close);
      return;
    }
    if (node.role() != Role.BROKER || node.nodeId().equals(selfId)) {
      return;
    }
    Peer peer = peersById.get(node.nodeId());
    if (peer != null && peer.getLink().getAddress().equals(node.address())) {
      return;
    }
    if (peer != null) {
      peer.close();
    }
    peersById.put(node.nodeId(), new Peer(eventLoop, network, node));
  }

  public Stream<Integer> getFollowedStreamIds() {
    return peersById.values().stream().flatMap(peer -> peer.getFollowedStreamIds().stream());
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

  @Nullable Peer findPeer(String brokerId) {
    return peersById.get(brokerId);
  }
}
