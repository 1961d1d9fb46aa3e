package io.orderbus.storage;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.TargetMessage.SetForwarding;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Sends an owner's entries on to the members that it has named. It never queues or repeats one: the
 * owner sends what does not arrive. It connects only to registered targets.
 */
final class EntryForwarder {
  /** A link to another target, shared by all segments. */
  private static final class Peer {
    private final Link link;
    private int segmentCount;
    private boolean usedRecently;

    Peer(Link link) {
      this.link = link;
    }
  }

  private record Destination(Peer peer, long bootId) {}

  private record ForwardedSegment(long segmentId, List<Destination> destinations) {}

  /** Longer than an owner's hold-down, so that its next test finds the link connected. */
  private static final long IDLE_LINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop eventLoop;
  private final Network network;
  private final ClusterMetadata metadata;
  private final Map<String, Peer> peersById = new LinkedHashMap<>();

  /** For each owner's connection, the forwarded segments by stream id. */
  private final Map<Connection, IntObjectMap<ForwardedSegment>> segmentsByOwner = new HashMap<>();

  EntryForwarder(EventLoop eventLoop, Network network, ClusterMetadata metadata) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.metadata = metadata;
    eventLoop.scheduleRepeating(IDLE_LINK_TIMEOUT_NANOS, this::closeIdleLinks);
  }

  void setDestinations(Connection owner, SetForwarding request) {
    if (request.destinations().size() >= Segment.MAX_ENSEMBLE_SIZE) {
      throw new MalformedDataException(
          "destinationCount=%d exceeds the other members of an ensemble"
              .formatted(request.destinations().size()));
    }
    var segments = segmentsByOwner.computeIfAbsent(owner, _ -> new IntObjectHashMap<>());
    ForwardedSegment previous = segments.remove(request.streamId());
    if (previous != null) {
      countSegment(previous, -1);
    }
    if (!request.destinations().isEmpty()) {
      var segment =
          new ForwardedSegment(
              request.segmentId(),
              request.destinations().stream()
                  .flatMap(member -> findDestination(member).stream())
                  .toList());
      segments.put(request.streamId(), segment);
      countSegment(segment, 1);
    }
  }

  void forwardEntry(Connection owner, StoreEntry request) {
    var segments = segmentsByOwner.get(owner);
    ForwardedSegment segment = segments == null ? null : segments.get(request.streamId());
    if (segment != null && segment.segmentId == request.segmentId()) {
      for (Destination destination : segment.destinations) {
        if (destination.peer.link.isWritable()) {
          destination.peer.link.send(request.withTargetBootId(destination.bootId));
        }
      }
    }
  }

  void removeOwner(Connection owner) {
    var segments = segmentsByOwner.remove(owner);
    if (segments != null) {
      segments.values().forEach(segment -> countSegment(segment, -1));
    }
  }

  private static void countSegment(ForwardedSegment segment, int sign) {
    for (Destination destination : segment.destinations) {
      destination.peer.segmentCount += sign;
      destination.peer.usedRecently = true;
    }
  }

  private Optional<Destination> findDestination(Member member) {
    return metadata
        .findNode(member.targetId())
        .map(NodeMetadata::info)
        .filter(info -> info.role() == Role.STORAGE)
        .map(info -> new Destination(getOrConnectPeer(info), member.bootId()));
  }

  private Peer getOrConnectPeer(NodeInfo info) {
    Peer peer = peersById.get(info.nodeId());
    if (peer == null || !peer.link.getAddress().equals(info.address())) {
      if (peer != null) {
        peer.link.close();
      }
      var expectedPeer = new ExpectedPeer(Role.STORAGE, info.nodeId());
      peer = new Peer(new Link(eventLoop, network, info.address(), expectedPeer));
      peersById.put(info.nodeId(), peer);
    }
    return peer;
  }

  private void closeIdleLinks() {
    for (var iterator = peersById.values().iterator(); iterator.hasNext(); ) {
      Peer peer = iterator.next();
      if (peer.segmentCount == 0 && !peer.usedRecently) {
        peer.link.close();
        iterator.remove();
      }
      peer.usedRecently = false;
    }
  }
}
