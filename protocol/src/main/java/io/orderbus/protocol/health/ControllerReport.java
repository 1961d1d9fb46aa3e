package io.orderbus.protocol.health;

import io.orderbus.protocol.Address;
import java.util.List;

/**
 * One controller's part in Raft.
 *
 * @param zone as that controller has it configured; empty if it is unreachable
 * @param address as the reporting node has it configured
 * @param awaitedIds the controllers whose log status a {@code JOINING} one has yet to receive
 */
public record ControllerReport(
    String controllerId, String zone, Address address, State state, List<String> awaitedIds) {

  /** The states, from the least to the most useful. */
  public enum State {
    UNREACHABLE,
    /** Started, and takes no part in Raft yet. */
    JOINING,
    /** Takes part in Raft, and knows no leader. */
    ELECTING,
    FOLLOWER,
    LEADER
  }

  public static ControllerReport createUnreachable(String controllerId, Address address) {
    return new ControllerReport(controllerId, "", address, State.UNREACHABLE, List.of());
  }
}
