package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.StreamAttribute.PinnedOwner;
import io.orderbus.protocol.metadata.StreamMetadata;

/** Moves working streams to the brokers that an operator has pinned them to. */
final class PinnedMoves {
  private PinnedMoves() {}

  /**
   * Adds the move of the stream of {@code entry} to {@code round}, if its pinned broker can own it
   * now.
   */
  static void planMove(AssignmentRound round, BrokerStability stability, StreamIndex.Entry entry) {
    StreamMetadata stream = entry.stream;
    PinnedOwner pin = stream.findAttribute(PinnedOwner.class).orElse(null);
    if (pin == null || pin.brokerId().equals(stream.ownerId())) {
      return;
    }
    round
        .getHealth()
        .findNode(pin.brokerId())
        .filter(round.getCandidates(stream)::contains)
        .filter(broker -> pin.epoch() == stream.epoch() || stability.isStable(broker))
        .ifPresent(broker -> round.assignOwner(entry, broker, "it is pinned there"));
  }
}
