package io.orderbus.controller.scale;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.LoadReport;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ControllerMessage.ReportReachability;
import io.orderbus.protocol.message.ControllerMessage.StreamRate;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.UploadState;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Link;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The control traffic of many brokers and targets: heartbeats, load reports, takeovers and
 * watermarks. It omits rolls, bucket generations and lookups, so it gives a lower bound of the
 * controllers' work. All nodes share one decoded copy of the metadata.
 */
final class EmulatedNodes {
  static final List<String> ZONES = List.of("a", "b", "c");

  private static final long TICK_NANOS = Duration.ofMillis(25).toNanos();
  private static final int TICKS_PER_OFFLOAD = 200;
  private static final int TICKS_PER_REPORT = 20;
  private static final long STREAM_BYTES_PER_SECOND = 150_000;

  private final class Node {
    final NodeInfo info;
    final int groupIndex;
    final SimulatedEventLoop eventLoop;
    final List<Link> links = new ArrayList<>();

    /** The takeovers that wait for this node's copy of the metadata, ordered by version. */
    final Queue<StreamMetadata> takeovers = new ArrayDeque<>();

    long version;

    Node(Role role, String zone, int groupIndex) {
      String nodeId = formatNodeId(role, zone, groupIndex);
      long runId = nodesById.size() + 1L;
      this.info =
          new NodeInfo(
              nodeId, role, zone, new Address(nodeId, 1), runId, role == Role.BROKER ? 0 : runId);
      this.groupIndex = groupIndex;
      this.eventLoop = cluster.createEventLoop();
    }

    void start() {
      var network =
          new IncarnationCheckingNetwork(
              cluster.createNetwork(info.nodeId(), info.role(), eventLoop),
              eventLoop,
              info.role(),
              _ -> {});
      for (Address address : ScaleCluster.CONTROLLER_ADDRESSES.values()) {
        links.add(new Link(eventLoop, network, address, new Listener(this)));
      }
      eventLoop.scheduleRepeating(TICK_NANOS, this::sendHeartbeat);
    }

    void broadcastMessage(Message message) {
      eventLoop.execute(() -> links.forEach(link -> link.send(message)));
    }

    void reportReachability() {
      if (info.role() == Role.BROKER) {
        broadcastMessage(new ReportReachability(reachableTargetIds));
      }
    }

    private void sendHeartbeat() {
      broadcastMessage(
          new Heartbeat(
              info,
              version,
              /* recordedVersion= */ info.role() == Role.STORAGE ? version : 0,
              /* acceptsOlderMetadata= */ false,
              /* draining= */ false,
              /* reachableTargetIds= */ List.of(),
              /* unavailableStreamIds= */ List.of(),
              /* blockedStreamIds= */ List.of(),
              /* unreachableBrokerIds= */ List.of(),
              UploadState.IDLE,
              /* unaffectedStreamIds= */ List.of(),
              PathStatus.IDLE));
    }
  }

  private final class Listener implements Link.Listener {
    private final Node node;

    Listener(Node node) {
      this.node = node;
    }

    @Override
    public void handleConnect() {
      node.reportReachability();
    }

    @Override
    public void handleMessage(Message message) {
      if (message instanceof MetadataChanged changed) {
        // A target's message lacks the watermarks of other streams.
        if (node.info.role() == Role.BROKER && changed.version() > metadata.getVersion()) {
          applyUpdate(changed.decodeUpdate(SchemaVersions.CURRENT, metadata));
        }
        node.version = Math.max(node.version, changed.version());
        while (!node.takeovers.isEmpty() && node.takeovers.element().version() <= node.version) {
          proposeSegment(node.takeovers.remove());
        }
      }
    }
  }

  private final ScaleCluster cluster;
  private final int groupCount;
  private final Map<String, Node> nodesById = new TreeMap<>();
  private final ClusterMetadata metadata = new ClusterMetadata();

  /** The first version in which the current takeover of each stream was complete. */
  private final Map<Integer, Long> servedVersionsById = new HashMap<>();

  private String stoppedZone = "";
  private List<String> reachableTargetIds = List.of();
  private long tickCount;

  EmulatedNodes(ScaleCluster cluster, int groupCount) {
    this.cluster = cluster;
    this.groupCount = groupCount;
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      for (String zone : ZONES) {
        for (Role role : List.of(Role.STORAGE, Role.BROKER)) {
          var node = new Node(role, zone, groupIndex);
          nodesById.put(node.info.nodeId(), node);
        }
      }
    }
  }

  /** Returns streams of version 1, of which the brokers of {@code ownerZones} own even shares. */
  List<StreamMetadata> createStreams(int streamCount, List<String> ownerZones) {
    List<StreamMetadata> streams = new ArrayList<>();
    for (int index = 0; index < streamCount; index++) {
      String zone = ownerZones.get(index / groupCount % ownerZones.size());
      Node owner = nodesById.get(formatNodeId(Role.BROKER, zone, index % groupCount));
      streams.add(
          new StreamMetadata(
              index + 1,
              "instrument-" + index,
              /* epoch= */ 1,
              owner.info.nodeId(),
              owner.info.bootId(),
              List.of(new Segment(Segment.createId(1, 0), 1, 0, createEnsemble(owner))),
              /* offloadedIndex= */ 0,
              /* offloadedOffset= */ 0,
              List.of(new RecordedBucket("http://127.0.0.1:9000/orderbus", 0)),
              /* version= */ 1));
    }
    return streams;
  }

  /** Only one node loads the whole metadata. The brokers reach no target yet. */
  void startNodes() {
    nodesById.values().stream().skip(1).forEach(node -> node.version = 1);
    nodesById.values().forEach(Node::start);
  }

  /** Makes each stream report 150 kB/s, and a watermark every 5 s. */
  void startTraffic() {
    cluster.createEventLoop().scheduleRepeating(TICK_NANOS, this::handleTick);
  }

  /**
   * Silences the nodes of {@code zone}, which can be empty. The brokers reach all other targets.
   */
  void setStoppedZone(String zone) {
    stoppedZone = zone;
    reachableTargetIds =
        nodesById.values().stream()
            .map(node -> node.info)
            .filter(info -> info.role() == Role.STORAGE && !info.zone().equals(zone))
            .map(NodeInfo::nodeId)
            .toList();
    for (Node node : nodesById.values()) {
      node.eventLoop.setPaused(node.info.zone().equals(zone));
      node.reportReachability();
    }
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns whether each stream has a running owner, which knows that its takeover is complete. */
  boolean areStreamsServed(Set<Integer> streamIds) {
    return streamIds.stream()
        .map(streamId -> metadata.findStream(streamId).orElseThrow())
        .allMatch(
            stream -> {
              Node owner = nodesById.get(stream.ownerId());
              return stream.isTakeoverComplete()
                  && !owner.info.zone().equals(stoppedZone)
                  && owner.version >= servedVersionsById.getOrDefault(stream.streamId(), 0L);
            });
  }

  private static String formatNodeId(Role role, String zone, int groupIndex) {
    return "%s-%s%03d".formatted(role.formatName(), zone, groupIndex);
  }

  private List<Member> createEnsemble(Node owner) {
    return ZONES.stream()
        .filter(zone -> !zone.equals(stoppedZone))
        .map(zone -> nodesById.get(formatNodeId(Role.STORAGE, zone, owner.groupIndex)).info)
        .map(info -> new Member(info.nodeId(), info.zone(), info.diskId(), info.bootId()))
        .toList();
  }

  private void applyUpdate(MetadataUpdate update) {
    metadata.apply(update);
    for (StreamMetadata stream :
        update.streams().stream()
            .sorted(Comparator.comparingLong(StreamMetadata::version))
            .toList()) {
      if (stream.isTakeoverComplete()) {
        servedVersionsById.putIfAbsent(stream.streamId(), stream.version());
      } else {
        servedVersionsById.remove(stream.streamId());
        nodesById.get(stream.ownerId()).takeovers.add(stream);
      }
    }
  }

  private void handleTick() {
    tickCount++;
    int streamCount = metadata.getStreams().size();
    int firstId = 1 + (int) (tickCount % TICKS_PER_OFFLOAD);
    for (int streamId = firstId; streamId <= streamCount; streamId += TICKS_PER_OFFLOAD) {
      StreamMetadata stream = metadata.findStream(streamId).orElseThrow();
      if (stream.isTakeoverComplete()) {
        proposeChange(
            stream,
            new AdvanceWatermark(stream.offloadedIndex() + 1, stream.offloadedOffset() + 1));
      }
    }
    if (tickCount % TICKS_PER_REPORT == 1) {
      metadata.getStreams().stream()
          .collect(
              Collectors.groupingBy(
                  StreamMetadata::ownerId,
                  TreeMap::new,
                  Collectors.mapping(
                      stream -> new StreamRate(stream.streamId(), STREAM_BYTES_PER_SECOND),
                      Collectors.toList())))
          .forEach(
              (ownerId, rates) -> nodesById.get(ownerId).broadcastMessage(new LoadReport(rates)));
    }
  }

  private void proposeSegment(StreamMetadata stream) {
    var segment =
        new Segment(
            Segment.createId(stream.epoch(), 0),
            stream.offloadedIndex() + 1,
            stream.offloadedOffset(),
            createEnsemble(nodesById.get(stream.ownerId())));
    proposeChange(stream, new OpenSegment(stream.getOpenSegmentId(), segment));
  }

  private void proposeChange(StreamMetadata stream, StreamChange change) {
    nodesById
        .get(stream.ownerId())
        .broadcastMessage(new ProposeChange(stream.streamId(), stream.epoch(), change));
  }
}
