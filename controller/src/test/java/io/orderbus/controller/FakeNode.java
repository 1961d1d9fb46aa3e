package io.orderbus.controller;

import io.orderbus.node.ControllerClient;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.LoadReport;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ControllerMessage.StreamRate;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.UploadState;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** A broker or target as controllers see it. A broker's takeover only proposes a new segment. */
final class FakeNode implements ControllerClient.Listener {
  final NodeInfo info;
  final ClusterMetadata metadata = new ClusterMetadata();
  final ControllerClient client;
  final Set<String> unreachableTargetIds = new HashSet<>();

  /** The rate of each stream id, which the broker reports while it owns the stream. */
  IntToLongFunction bytesPerSecond = _ -> 0;

  boolean draining;

  PathStatus pathStatus = PathStatus.IDLE;

  /** While set, the broker reaches its targets but commits nothing. */
  boolean failing;

  /** The most takeovers that the broker completes in 50 ms. */
  int takeoversPerInterval = Integer.MAX_VALUE;

  /** The broker never completes the takeover of these. */
  final Set<Integer> stuckStreamIds = new HashSet<>();

  private int takeoverCount;

  FakeNode(NodeConfig config, Role role, EventLoop eventLoop, Network network) {
    info = config.createNodeInfo(role, role == Role.BROKER ? 0 : 1, eventLoop.getRandom());
    client = new ControllerClient(config, eventLoop, network, metadata, this);
    eventLoop.scheduleRepeating(
        2 * config.getHeartbeatIntervalNanos(),
        () -> {
          takeoverCount = 0;
          proposeSegments();
        });
    if (role == Role.BROKER) {
      eventLoop.scheduleRepeating(LoadReport.INTERVAL_NANOS, this::reportLoad);
    }
  }

  @Override
  public Heartbeat createHeartbeat() {
    List<Integer> unavailableStreamIds =
        getOwnedStreams().stream()
            .filter(stream -> !canCommit() || !stream.isTakeoverComplete())
            .map(StreamMetadata::streamId)
            .toList();
    List<String> targetIds = getReachableTargets().stream().map(Member::targetId).toList();
    return new Heartbeat(
        info,
        metadata.getVersion(),
        /* recordedVersion= */ info.role() == Role.STORAGE ? metadata.getVersion() : 0,
        /* acceptsOlderMetadata= */ false,
        draining,
        targetIds,
        unavailableStreamIds,
        /* blockedStreamIds= */ List.of(),
        /* unreachableBrokerIds= */ List.of(),
        UploadState.IDLE,
        /* unaffectedStreamIds= */ List.of(),
        pathStatus);
  }

  @Override
  public NodeCondition createCondition() {
    return new NodeCondition(
        info.nodeId(),
        NodeCondition.RELEASE,
        WireVersions.CURRENT,
        /* full= */ false,
        "",
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        AccessDigests.NONE,
        List.of());
  }

  @Override
  public void handleMetadataUpdate(MetadataUpdate update) {
    proposeSegments();
  }

  private void reportLoad() {
    client.broadcast(
        new LoadReport(
            getOwnedStreams().stream()
                .map(StreamMetadata::streamId)
                .map(id -> new StreamRate(id, bytesPerSecond.applyAsLong(id)))
                .toList()));
  }

  private void proposeSegments() {
    for (StreamMetadata stream : getOwnedStreams()) {
      if (!stream.isTakeoverComplete()
          && canCommit()
          && !stuckStreamIds.contains(stream.streamId())
          && takeoverCount++ < takeoversPerInterval) {
        Segment segment = new Segment(Segment.createId(stream.epoch(), 1), 1, 0, selectEnsemble());
        client.broadcast(
            new ProposeChange(
                stream.streamId(),
                stream.epoch(),
                new OpenSegment(stream.getOpenSegmentId(), segment)));
      }
    }
  }

  private List<Member> selectEnsemble() {
    Map<String, Member> membersByZone = new TreeMap<>();
    getReachableTargets().forEach(member -> membersByZone.putIfAbsent(member.zone(), member));
    return List.copyOf(membersByZone.values());
  }

  private boolean canCommit() {
    return !failing && selectEnsemble().size() >= Segment.QUORUM;
  }

  private List<StreamMetadata> getOwnedStreams() {
    return metadata.getStreams().stream().filter(stream -> stream.isOwnedBy(info)).toList();
  }

  private List<Member> getReachableTargets() {
    return metadata.getNodes().stream()
        .filter(node -> info.role() == Role.BROKER && node.status() == NodeStatus.UP)
        .map(NodeMetadata::info)
        .filter(
            node -> node.role() == Role.STORAGE && !unreachableTargetIds.contains(node.nodeId()))
        .map(node -> new Member(node.nodeId(), node.zone(), node.diskId(), node.bootId()))
        .toList();
  }
}
