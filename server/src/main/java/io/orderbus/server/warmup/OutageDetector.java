package io.orderbus.server.warmup;

import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.Diagnosis;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.Verdict;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides from the leader's successive reports whether the cluster needs a node that has not warmed
 * up. Such a node cannot carry a peak, so only a fault counts: a handover, which makes its stream
 * unavailable for a moment, is none.
 */
final class OutageDetector {
  /** A takeover on a saturated broker takes up to about 200 ms. */
  static final long MAX_TAKEOVER_NANOS = Duration.ofSeconds(1).toNanos();

  private final Role role;
  private final String zone;

  /** By name, the streams that were unavailable in every report since that time. */
  private Map<String, Long> unavailableSinceNanos = Map.of();

  OutageDetector(Role role, String zone) {
    this.role = role;
    this.zone = zone;
  }

  /** Takes the next report, which has the whole metadata. Returns whether it shows an outage. */
  boolean checkReport(ClusterReport report, long nowNanos) {
    ClusterMetadata metadata = report.toMetadata();
    return !metadata.getStreams().isEmpty()
        && (hasUnavailableStream(report, metadata, nowNanos)
            || hasFailedPeer(metadata)
            || hearsNoBroker(report, metadata));
  }

  private boolean hasUnavailableStream(
      ClusterReport report, ClusterMetadata metadata, long nowNanos) {
    if (metadata.getStreams().stream().noneMatch(stream -> stream.epoch() > 0)) {
      return false;
    }
    List<Problem> problems =
        Diagnosis.of(report).problems().stream()
            .filter(problem -> problem.kind().getVerdict() == Verdict.UNAVAILABLE)
            .toList();
    Map<String, Long> previous = unavailableSinceNanos;
    unavailableSinceNanos = new HashMap<>();
    for (Problem problem : problems) {
      if (problem.kind() != Problem.Kind.STREAM_UNAVAILABLE) {
        return true;
      }
      problem
          .subjects()
          .forEach(name -> unavailableSinceNanos.put(name, previous.getOrDefault(name, nowNanos)));
    }
    return metadata.getStreams().stream().anyMatch(stream -> hasFailedOwner(metadata, stream))
        || unavailableSinceNanos.values().stream()
            .anyMatch(sinceNanos -> nowNanos - sinceNanos >= MAX_TAKEOVER_NANOS);
  }

  private static boolean hasFailedOwner(ClusterMetadata metadata, StreamMetadata stream) {
    return metadata
        .findNode(stream.ownerId())
        .filter(owner -> owner.status() == NodeStatus.DOWN)
        .isPresent();
  }

  /** Without this node, one more failure would then stop streams. */
  private boolean hasFailedPeer(ClusterMetadata metadata) {
    return metadata.getNodes().stream()
        .filter(node -> node.info().role() == role && !node.info().zone().equals(zone))
        .anyMatch(node -> node.status() != NodeStatus.UP && node.mode() != NodeMode.DRAINED);
  }

  /** For its first failure timeouts, a new leader still lists the brokers as up. */
  private static boolean hearsNoBroker(ClusterReport report, ClusterMetadata metadata) {
    return metadata.getNodes().stream()
        .filter(node -> node.info().role() == Role.BROKER)
        .allMatch(node -> report.findCondition(node.info().nodeId()).isEmpty());
  }
}
