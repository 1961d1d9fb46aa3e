package io.orderbus.broker.owner.takeover;

import io.orderbus.broker.owner.takeover.ChainSurvey.Replica;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.Command.ListCopies;
import io.orderbus.protocol.message.Result.CopiesListed;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamAttribute.MetadataLoss;
import io.orderbus.transport.Cancellable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the copies that lost metadata changes have put in the chain. A merge or repair deletes its
 * source, so these can be all that is left of a segment that the older metadata names.
 */
final class CopySurvey {
  private final StreamContext stream;
  private final Set<String> answeredTargetIds = new HashSet<>();
  private final Map<String, Cancellable> pendingRequests = new LinkedHashMap<>();
  private final Map<Replica, Long> lastIndexes = new LinkedHashMap<>();

  CopySurvey(StreamContext stream) {
    this.stream = stream;
  }

  /**
   * Repeats the requests that have failed, and returns whether all running targets have replied.
   */
  boolean update() {
    // Without a chain, the stream continues from an origin, and a copy may precede that.
    if (stream.getMetadata().findAttribute(MetadataLoss.class).isEmpty()
        || stream.getMetadata().chain().isEmpty()) {
      return true;
    }
    List<NodeInfo> missing =
        stream.broker().metadata().getNodes().stream()
            .filter(node -> node.info().role() == Role.STORAGE && node.status() != NodeStatus.DOWN)
            .map(NodeMetadata::info)
            .filter(target -> !answeredTargetIds.contains(target.nodeId()))
            .toList();
    missing.forEach(
        target -> pendingRequests.computeIfAbsent(target.nodeId(), _ -> sendRequest(target)));
    return missing.isEmpty();
  }

  /** Returns the copies that end at or after {@code index}, the earliest end first. */
  Stream<Replica> streamCandidates(long index) {
    return lastIndexes.entrySet().stream()
        .filter(entry -> entry.getValue() >= index)
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /** Returns the last committed index of {@code replica}, or -1 if it is no known copy. */
  long getLastIndex(Replica replica) {
    return lastIndexes.getOrDefault(replica, -1L);
  }

  /** Makes {@link #update} ask {@code targetId} again. */
  void forgetReply(String targetId) {
    answeredTargetIds.remove(targetId);
    lastIndexes.keySet().removeIf(replica -> replica.member().targetId().equals(targetId));
  }

  void cancel() {
    pendingRequests.values().forEach(Cancellable::cancel);
  }

  private Cancellable sendRequest(NodeInfo target) {
    var member = new Member(target.nodeId(), target.zone(), target.diskId(), target.bootId());
    return stream
        .broker()
        .targets()
        .getTarget(target.nodeId())
        .getLink()
        .call(
            new ListCopies(stream.getStreamId(), stream.getMetadata().getOpenSegmentId()),
            Target.REQUEST_TIMEOUT_NANOS,
            result -> {
              pendingRequests.remove(target.nodeId());
              if (result instanceof CopiesListed(List<CopiesListed.Copy> copies)) {
                answeredTargetIds.add(target.nodeId());
                copies.forEach(
                    copy ->
                        lastIndexes.put(new Replica(copy.segmentId(), member), copy.lastIndex()));
              }
            });
  }
}
