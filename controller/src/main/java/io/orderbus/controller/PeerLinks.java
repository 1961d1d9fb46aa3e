package io.orderbus.controller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.controller.ownership.HealthDelta;
import io.orderbus.controller.ownership.HealthEncoder;
import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.node.ClusterClock;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage.ClockReading;
import io.orderbus.protocol.message.ControllerMessage.ControllerPayload;
import io.orderbus.protocol.message.ControllerMessage.CountRun;
import io.orderbus.protocol.message.ControllerMessage.ReadClock;
import io.orderbus.protocol.message.ControllerMessage.RunCounted;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links on which a controller sends to the others. It receives on those that they open. */
final class PeerLinks {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLinks.class);

  private final String localId;
  private final EventLoop eventLoop;
  private final Network network;
  private final ClusterClock clock;
  private final CountRun countRequest;
  private final PeerRuns peerRuns;
  private final ObjLongConsumer<String> onRunCounted;
  private final Map<String, Link> linksById = new TreeMap<>();
  private final HealthEncoder healthEncoder = new HealthEncoder();

  /** The peers whose current connection has carried the last health report. */
  private final Set<String> informedPeerIds = new HashSet<>();

  private final ByteBuf payload = Unpooled.buffer();
  private final IoThread encodingThread;

  /** The peers for which {@code encodingThread} has a message. */
  private final Set<String> encodingPeerIds = new HashSet<>();

  PeerLinks(
      NodeConfig config,
      EventLoop eventLoop,
      Network network,
      ClusterClock clock,
      CountRun countRequest,
      PeerRuns peerRuns,
      ObjLongConsumer<String> onRunCounted,
      IoThread encodingThread) {
    this.encodingThread = encodingThread;
    this.clock = clock;
    this.countRequest = countRequest;
    this.peerRuns = peerRuns;
    this.onRunCounted = onRunCounted;
    this.localId = config.nodeId();
    this.eventLoop = eventLoop;
    this.network = network;
    setAddresses(config.controllers());
  }

  /** Connects to each peer that is new, or whose address has changed. */
  void setAddresses(Map<String, Address> addressesById) {
    addressesById.forEach(
        (peerId, address) -> {
          Link previous = linksById.get(peerId);
          if (peerId.equals(localId)
              || (previous != null && previous.getAddress().equals(address))) {
            return;
          }
          if (previous != null) {
            previous.close();
            peerRuns.forgetRun(peerId);
          }
          linksById.put(
              peerId,
              new Link(
                  eventLoop,
                  network,
                  address,
                  new ExpectedPeer(Role.CONTROLLER, peerId),
                  new Listener(peerId)));
        });
  }

  Address getAddress(String peerId) {
    return getLink(peerId).getAddress();
  }

  boolean isPeer(String controllerId) {
    return linksById.containsKey(controllerId);
  }

  List<String> getConnectedIds() {
    return linksById.keySet().stream().filter(peerId -> getLink(peerId).isConnected()).toList();
  }

  /** Returns whether the peer is connected, and decodes all content of {@code featureLevel}. */
  boolean supportsLevel(String peerId, int featureLevel) {
    Link link = getLink(peerId);
    return link.isConnected() && link.getWireVersion() >= featureLevel;
  }

  /** Sends {@code message}, or drops it if the link is down or congested. */
  void sendMessage(String peerId, PeerMessage message) {
    Link link = getLink(peerId);
    if (link.isWritable()) {
      PeerMessage.CODEC.forVersion(link.getWireVersion()).encode(message, payload.clear());
      link.send(new ControllerPayload(payload));
    }
  }

  /**
   * Like {@link #sendMessage}, but another thread encodes {@code message}, which must be immutable.
   * Later messages can overtake it. It is also dropped while an earlier one is being encoded.
   */
  void sendLargeMessage(String peerId, PeerMessage message) {
    if (!getLink(peerId).isWritable() || !encodingPeerIds.add(peerId)) {
      return;
    }
    int wireVersion = getLink(peerId).getWireVersion();
    encodingThread.submit(
        () -> PeerMessage.CODEC.forVersion(wireVersion).encode(message),
        bytes -> {
          encodingPeerIds.remove(peerId);
          Link link = getLink(peerId);
          if (link.isWritable() && link.getWireVersion() == wireVersion) {
            link.send(new ControllerPayload(bytes));
          }
        },
        failure -> {
          throw new UncheckedIOException(failure);
        });
  }

  void broadcastMessage(PeerMessage message) {
    linksById.keySet().forEach(peerId -> sendMessage(peerId, message));
  }

  /** Sends each peer how {@code report} differs from the last one that it was sent. */
  void broadcastHealth(HealthReport report) {
    HealthDelta delta = healthEncoder.encodeReport(report);
    for (String peerId : linksById.keySet()) {
      if (getLink(peerId).isWritable()) {
        boolean needsAll = informedPeerIds.add(peerId);
        sendMessage(
            peerId, new PeerMessage.Health(needsAll ? healthEncoder.encodeInitialDelta() : delta));
      } else {
        informedPeerIds.remove(peerId);
      }
    }
  }

  /** Asks all three controllers, including this one, for the time. */
  void broadcastClockRequest(ReadClock request) {
    clock.handleReading(localId, clock.createReading(request));
    linksById.values().forEach(link -> link.send(request));
  }

  /** See {@link Link#call}. */
  void callPeer(String peerId, Command command, long timeoutNanos, Consumer<Result> callback) {
    getLink(peerId).call(command, timeoutNanos, callback);
  }

  private Link getLink(String peerId) {
    return Objects.requireNonNull(linksById.get(peerId), peerId);
  }

  private final class Listener implements Link.Listener {
    private final String peerId;

    Listener(String peerId) {
      this.peerId = peerId;
    }

    @Override
    public void handleConnect() {
      LOG.info("Connected to controller {}", peerId);
      informedPeerIds.remove(peerId);
      getLink(peerId).send(countRequest);
    }

    @Override
    public void handleMessage(Message message) {
      switch (message) {
        case ClockReading reading -> clock.handleReading(peerId, reading);
        case RunCounted(long count) -> onRunCounted.accept(peerId, count);
        case ControllerPayload(ByteBuf bytes)
            when PeerMessage.CODEC.forVersion(getLink(peerId).getWireVersion()).decode(bytes)
                instanceof PeerMessage.RunIdentified(long runId) ->
            peerRuns.verifyRun(peerId, runId);
        default -> throw MalformedDataException.createUnexpected(message);
      }
    }

    @Override
    public void handleDisconnect(String reason) {
      LOG.warn("Disconnected from controller {}: {}", peerId, reason);
    }
  }
}
