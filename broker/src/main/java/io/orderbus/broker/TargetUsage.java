package io.orderbus.broker;

import io.orderbus.protocol.metadata.Member;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Indexes the streams that a broker owns or follows by the members of their open segments. */
final class TargetUsage {
  private final Map<BrokerStream, List<Member>> membersByStream = new HashMap<>();
  private final Map<String, Set<BrokerStream>> streamsByTargetId = new HashMap<>();

  /** Returns a live view. */
  Set<String> getTargetIds() {
    return Collections.unmodifiableSet(streamsByTargetId.keySet());
  }

  Set<BrokerStream> getStreams(String targetId) {
    return streamsByTargetId.getOrDefault(targetId, Set.of());
  }

  /** Costs one lookup while {@code members} is the same instance. */
  @SuppressWarnings("ReferenceEquality")
  void setMembers(BrokerStream stream, List<Member> members) {
    List<Member> oldMembers = membersByStream.getOrDefault(stream, List.of());
    if (members == oldMembers) {
      return;
    }
    for (Member member : oldMembers) {
      getStreams(member.targetId()).remove(stream);
      streamsByTargetId.remove(member.targetId(), Set.of());
    }
    for (Member member : members) {
      streamsByTargetId.computeIfAbsent(member.targetId(), _ -> new LinkedHashSet<>()).add(stream);
    }
    membersByStream.compute(stream, (_, _) -> members.isEmpty() ? null : members);
  }
}
