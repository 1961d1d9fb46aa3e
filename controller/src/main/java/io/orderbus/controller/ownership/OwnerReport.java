package io.orderbus.controller.ownership;

import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The stream ids of an owner's {@link Heartbeat}, as sets.
 *
 * @param backlog falls with each takeover that the metadata or the owner shows as complete
 */
record OwnerReport(
    NodeHealth owner,
    Set<Integer> unavailableIds,
    Set<Integer> blockedIds,
    Set<Integer> unaffectedIds,
    int backlog) {

  static OwnerReport create(NodeHealth owner, StreamIndex streams) {
    Set<Integer> unavailableIds = collectIds(owner, Heartbeat::unavailableStreamIds);
    Set<Integer> takeoverIds = streams.getOwnedStreams(owner).takeoverIds;
    return new OwnerReport(
        owner,
        unavailableIds,
        collectIds(owner, Heartbeat::blockedStreamIds),
        collectIds(owner, Heartbeat::unaffectedStreamIds),
        takeoverIds.size() + unavailableIds.size());
  }

  private static Set<Integer> collectIds(
      NodeHealth owner, Function<Heartbeat, List<Integer>> getIds) {
    return new HashSet<>(owner.heartbeat().map(getIds).orElse(List.of()));
  }
}
