package io.orderbus.kafka.group;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The offsets that one connection has last fetched or committed. A commit says neither when it was
 * sent nor, from some clients, in which history its offset was read, so these stand in.
 * Thread-safe.
 */
public final class GroupSession {
  /**
   * @param leaderEpoch that of the topic at the time
   * @param offset the group's in {@code leaderEpoch}, or -1 if the group had none
   * @param commitTime that of the group's row, which each change sets, or empty if it had no row
   */
  record KnownOffset(String groupId, int leaderEpoch, long offset, Optional<Instant> commitTime) {}

  private final Map<String, KnownOffset> offsetsByTopic = new ConcurrentHashMap<>();

  Optional<KnownOffset> findOffset(String groupId, String topic) {
    return Optional.ofNullable(offsetsByTopic.get(topic))
        .filter(known -> known.groupId.equals(groupId));
  }

  void recordOffset(String topic, KnownOffset known) {
    offsetsByTopic.put(topic, known);
  }
}
