package io.orderbus.protocol.health;

import io.orderbus.protocol.health.NodeCondition.Replica;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.FenceEvidence;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Deleted;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamAttribute.PinnedOwner;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Diagnoses the streams. It applies the takeover's rule for enough replies to the metadata. */
final class StreamChecks {
  private final ClusterMetadata metadata;
  private final Findings findings;
  private final Set<Integer> unavailableStreamIds = new HashSet<>();
  private final Set<Integer> servedStreamIds = new HashSet<>();
  private final boolean areCommitsStalled;
  private final Set<Replica> damagedReplicas = new HashSet<>();

  /** The streams whose owner has itself reported the targets that its takeover waits for. */
  private final Set<Integer> waitingStreamIds = new HashSet<>();

  StreamChecks(ClusterReport report, ClusterMetadata metadata, Findings findings) {
    this.metadata = metadata;
    this.findings = findings;
    this.areCommitsStalled = report.areCommitsStalled();
    for (NodeCondition condition : report.conditions()) {
      servedStreamIds.addAll(condition.servedStreamIds());
      condition.unavailableStreamIds().stream()
          .filter(
              streamId ->
                  metadata
                      .findStream(streamId)
                      .filter(stream -> stream.ownerId().equals(condition.nodeId()))
                      .isPresent())
          .forEach(unavailableStreamIds::add);
      damagedReplicas.addAll(condition.damagedReplicas());
      condition.problems().stream()
          .filter(problem -> problem.kind() == Kind.STREAM_WAITS_FOR_TARGETS)
          .forEach(problem -> waitingStreamIds.addAll(problem.streamIds()));
    }
  }

  void checkStreams() {
    metadata.getStreams().forEach(this::checkStream);
    metadata.getStreams().forEach(this::checkDisks);
    metadata.getStreams().forEach(this::checkGap);
    metadata.getStreams().forEach(this::checkPin);
    for (StreamMetadata tombstone : metadata.getDeletedStreams()) {
      if (tombstone
          .findAttribute(Deleted.class)
          .filter(Deleted::objectDeletionPending)
          .isPresent()) {
        findings.add(
            Kind.OBJECT_DELETION_PENDING,
            tombstone.name(),
            "deleted, and a broker is deleting the objects.",
            "If this lasts, check the object store and the brokers' right to delete in it.");
      }
    }
  }

  private void checkDisks(StreamMetadata stream) {
    stream.chain().stream()
        .flatMap(segment -> segment.ensemble().stream())
        .filter(metadata::hasLostDisk)
        .map(Member::targetId)
        .distinct()
        .forEach(targetId -> reportLostDisk(stream, targetId));
  }

  private void reportLostDisk(StreamMetadata stream, String targetId) {
    String action = "Stop no other target until the owner has copied or offloaded them.";
    if (metadata.isLost(targetId)) {
      findings.add(
          Kind.REPLICA_DAMAGED,
          stream.name(),
          "%s is declared lost, and had a copy of records that are not offloaded."
              .formatted(targetId),
          action);
    } else {
      findings.add(
          Kind.REPLICA_DAMAGED,
          stream.name(),
          "%s runs on another disk than the one with its copy of records that are not offloaded."
              .formatted(targetId),
          "If its disk was not replaced, mount or correct its data_directory. " + action);
    }
  }

  private void checkGap(StreamMetadata stream) {
    stream
        .findAttribute(Gap.class)
        .ifPresent(
            gap ->
                findings.add(
                    Kind.STREAM_DATA_MISSING,
                    stream.name(),
                    gap.toUnreadableRange().describe() + ".",
                    "Restore the disk or the files of a target. Otherwise run: orderbus stream accept-loss STREAM"));
  }

  private void checkPin(StreamMetadata stream) {
    stream
        .findAttribute(PinnedOwner.class)
        .filter(pin -> metadata.findNode(pin.brokerId()).isEmpty())
        .ifPresent(
            pin ->
                findings.add(
                    Kind.PINNED_TO_REMOVED_BROKER,
                    stream.name(),
                    "pinned to the removed broker %s, and so not balanced."
                        .formatted(pin.brokerId()),
                    "Run: orderbus stream move NAME --unpin"));
  }

  private void checkStream(StreamMetadata stream) {
    if (stream.isDeleting()) {
      findings.add(
          Kind.STREAM_DELETING,
          stream.name(),
          stream.describePendingDeletion() + ".",
          "Start those targets, or restore the network to them. If one is lost for good, run: orderbus node declare-lost TARGET");
      return;
    }
    List<Member> ensemble = stream.findOpenSegment().map(Segment::ensemble).orElse(List.of());
    if (!metadata.isServed(stream)) {
      checkTakeover(stream, ensemble);
    } else if (unavailableStreamIds.contains(stream.streamId())) {
      findings.add(
          Kind.STREAM_UNAVAILABLE,
          stream.name(),
          "owner %s reaches no targets in two zones.".formatted(stream.ownerId()),
          "Start the targets that are down, or restore the network to them.");
    } else if (areCommitsStalled && !servedStreamIds.contains(stream.streamId())) {
      findings.add(
          Kind.STREAM_UNAVAILABLE,
          stream.name(),
          "stopped: no broker that reports can commit to it, and a failover needs the controllers.",
          "Follow the action of metadata_commits_stalled.");
    } else if (metadata.hasLostSegment(stream)) {
      findings.add(
          Kind.STREAM_DATA_MISSING,
          stream.name(),
          "every disk of a segment that is not offloaded is lost.",
          "Do not stop the owner, which may offload it from memory. If this lasts, run: orderbus stream accept-loss STREAM");
    } else if (ensemble.size() < Segment.MAX_ENSEMBLE_SIZE) {
      findings.add(
          Kind.STREAM_UNDER_REPLICATED,
          stream.name(),
          "new records are stored only in zones %s."
              .formatted(ensemble.stream().map(Member::zone).collect(Collectors.joining(" and "))),
          "Provide an active target in the third zone. It joins within 16 s.");
    } else {
      checkRestartedMembers(stream, ensemble);
    }
  }

  /** A target stores no entry of a segment that names its earlier run. */
  private void checkRestartedMembers(StreamMetadata stream, List<Member> ensemble) {
    List<String> restartedIds = getTargetIds(stream, ensemble, FenceEvidence.RESTARTED);
    if (!restartedIds.isEmpty()) {
      findings.add(
          Kind.STREAM_UNDER_REPLICATED,
          stream.name(),
          "after a restart, new records are not yet stored on %s."
              .formatted(String.join(", ", restartedIds)),
          "Stop no other target until the owner has opened a new segment. If this lasts, read its log.");
    }
  }

  private void checkTakeover(StreamMetadata stream, List<Member> ensemble) {
    boolean lossAccepted = stream.isLossAccepted();
    // The assessment of a loss asks the members of the closed segments too.
    List<Member> awaited =
        lossAccepted
            ? stream.chain().stream().flatMap(segment -> segment.ensemble().stream()).toList()
            : ensemble;
    List<String> downIds = getTargetIds(stream, awaited, FenceEvidence.SILENT);
    List<String> lostIds = getTargetIds(stream, ensemble, FenceEvidence.DAMAGED);
    boolean provable =
        !lossAccepted
            && FenceEvidence.isSufficient(
                ensemble.stream().map(member -> getEvidence(stream, member)).toList());
    if (!provable && !downIds.isEmpty()) {
      findings.add(
          Kind.STREAM_WAITS_FOR_TARGETS,
          stream.name(),
          "the takeover waits for %s, which may have the only proof of the last acknowledged records."
              .formatted(String.join(", ", downIds)),
          "Start each, with its disk. If a disk is lost for good, run: orderbus node declare-lost TARGET");
    } else if (!lossAccepted && !provable) {
      findings.add(
          Kind.STREAM_DATA_MISSING,
          stream.name(),
          "the disks of %s are lost or corrupt, and may have had the only copies of acknowledged records."
              .formatted(String.join(", ", lostIds)),
          "Start one of them with its original disk. Otherwise run: orderbus stream accept-loss STREAM");
    } else if (!lossAccepted && metadata.hasLostSegment(stream)) {
      findings.add(
          Kind.STREAM_DATA_MISSING,
          stream.name(),
          "every disk of a segment that is not offloaded is lost.",
          "Start the targets with their original disks. Otherwise run: orderbus stream accept-loss STREAM");
    } else if (!waitingStreamIds.contains(stream.streamId())) {
      findings.add(
          Kind.STREAM_UNAVAILABLE,
          stream.name(),
          "a takeover is pending.",
          "If this lasts, check that a broker reaches targets in two zones, and read its log.");
    }
  }

  private List<String> getTargetIds(
      StreamMetadata stream, List<Member> ensemble, FenceEvidence evidence) {
    return ensemble.stream()
        .filter(member -> getEvidence(stream, member) == evidence)
        .map(Member::targetId)
        .distinct()
        .toList();
  }

  private FenceEvidence getEvidence(StreamMetadata stream, Member member) {
    if (metadata.isLost(member.targetId())) {
      return FenceEvidence.DAMAGED;
    }
    NodeMetadata target = metadata.findNode(member.targetId()).orElse(null);
    if (target == null || target.status() == NodeStatus.DOWN) {
      return FenceEvidence.SILENT;
    }
    if (metadata.hasLostDisk(member)
        || damagedReplicas.contains(new Replica(stream.streamId(), member.targetId()))) {
      return FenceEvidence.DAMAGED;
    }
    return target.info().bootId() == member.bootId()
        ? FenceEvidence.AUTHORITATIVE
        : FenceEvidence.RESTARTED;
  }
}
