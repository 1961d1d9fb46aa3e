package io.orderbus.controller;

import io.orderbus.controller.consensus.ConsensusMessage;
import io.orderbus.controller.ownership.HealthDelta;
import io.orderbus.controller.state.Change;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.NodeCondition;

/** The contents of a {@code ControllerPayload}: a message from one controller to another. */
public sealed interface PeerMessage {
  Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  @TypeId(1)
  record Raft(ConsensusMessage message) implements PeerMessage {}

  /** Sent on every tick, and at once when a node connects or disconnects. */
  @TypeId(2)
  record Health(HealthDelta delta) implements PeerMessage {}

  /**
   * Follower to leader: a change that a broker asked for. It is not forwarded again.
   *
   * @param rightsVersion the version of the follower's rights, or -1 from an earlier release
   */
  @TypeId(3)
  record Proposal(Change change, @Since(value = 6, fallback = "-1") long rightsVersion)
      implements PeerMessage {}

  /**
   * Sent on every tick, for {@link GracefulStop}.
   *
   * @param leaderId empty while the sender knows no leader, or takes no part in Raft yet
   */
  @TypeId(4)
  record Status(String leaderId, boolean stopping) implements PeerMessage {}

  /** The first answer on a connection that a peer has opened, for {@link PeerRuns}. */
  @TypeId(11)
  record RunIdentified(long runId) implements PeerMessage {}

  /**
   * Sent on every tick, for {@link SlowLeaderCheck}.
   *
   * @param tickCount the sender's
   * @param echoedTickCount the last {@code tickCount} that the sender has from the receiver
   * @param hasTimelyPeer whether the sender's round trip to the third controller is short
   */
  @TypeId(15)
  record Echo(long tickCount, long echoedTickCount, boolean hasTimelyPeer) implements PeerMessage {}

  /**
   * Sent on every tick, for {@link ClusterInspector}.
   *
   * @param featureLevel the committed one. A receiver that is too old for it exits.
   */
  @TypeId(10)
  record Report(ControllerReport controller, NodeCondition condition, int featureLevel)
      implements PeerMessage {}
}
