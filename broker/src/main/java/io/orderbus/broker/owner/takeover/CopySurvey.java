package io.orderbus.broker.owner.takeover;

import io.orderbus.broker.owner.takeover.ChainSurvey.Replica;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.message.Command.ListCopies;
import io.orderbus.protocol.message.Result.CopiesListed;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.StreamAttribute.MetadataLoss;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the copies that lost metadata changes have put in the chain. A merge or repair deletes its
 * source, so these can be all that is left of a segment that the older metadata names.
 */
final class CopySurvey {
  private final StreamContext stream;
  private final TargetSurvey<CopiesListed> survey;
  private final Map<Replica, Long> lastIndexes = new LinkedHashMap<>();

  CopySurvey(StreamContext stream) {
    this.stream = stream;
    var command = new ListCopies(stream.getStreamId(), stream.getMetadata().getOpenSegmentId());
    this.survey = new TargetSurvey<>(stream, command, CopiesListed.class, this::addCopies);
  }

  /**
   * Repeats the requests that have failed, and returns whether all running targets have replied.
   */
  boolean update() {
    // Without a chain, the stream continues from an origin, and a copy may precede that.
    return stream.getMetadata().findAttribute(MetadataLoss.class).isEmpty()
        || stream.getMetadata().chain().isEmpty()
        || survey.pollReplies();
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
    survey.forgetReply(targetId);
    lastIndexes.keySet().removeIf(replica -> replica.member().targetId().equals(targetId));
  }

  void cancel() {
    survey.cancel();
  }

  private void addCopies(NodeInfo target, CopiesListed reply) {
    var member = new Member(target.nodeId(), target.zone(), target.diskId(), target.bootId());
    reply
        .copies()
        .forEach(copy -> lastIndexes.put(new Replica(copy.segmentId(), member), copy.lastIndex()));
  }
}
