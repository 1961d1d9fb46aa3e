package io.orderbus.broker.owner.replication;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.targets.ForwardingPolicy;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;

/** The path of one segment's entries through the local member to one member in another zone. */
final class ForwardingRoute {
  /** Any state can lead to the first. */
  private enum State {
    /** Only the owner sends. */
    DIRECT,
    /**
     * Both send, so a route that does not work causes no stall. It also lets the direct copies
     * arrive, which the forwarded ones could otherwise overtake.
     */
    TESTING,
    /** Only the forwarder sends. */
    FORWARDED
  }

  /** With more gaps in one test, the direct copies are persistently later than the forwarded. */
  private static final int MAX_GAP_COUNT = 16;

  private final StreamLog log;
  private final ForwardingPolicy policy;
  private final MemberWriter forwarder;
  private final MemberWriter destination;
  private final ForwardingPolicy.RouteTimer timer;
  private State state = State.DIRECT;
  private int gapCount;

  /** The last entry that is known to have passed the route, or that preceded the test. */
  private long arrivedIndex;

  /** Above {@code arrivedIndex}, an entry that was in the log at the timer's start. */
  private long sampleIndex;

  ForwardingRoute(
      StreamLog log, ForwardingPolicy policy, MemberWriter forwarder, MemberWriter destination) {
    this.log = log;
    this.policy = policy;
    this.forwarder = forwarder;
    this.destination = destination;
    this.timer = policy.createTimer(destination.getTarget());
  }

  MemberWriter getDestination() {
    return destination;
  }

  /** Returns whether the forwarder must send to the destination. */
  boolean isActive() {
    return state != State.DIRECT;
  }

  /** Returns whether the route has an entry that may not have arrived. */
  boolean isPending() {
    return isActive() && sampleIndex > arrivedIndex;
  }

  /**
   * Starts a test with the forwarder's next entry, if the route is usable. Returns whether it has.
   */
  boolean tryStartTest() {
    if (isActive()
        || !isUsable()
        || !destination.hasSegment()
        || forwarder.getNextIndex() > log.getLastIndex()
        || forwarder.getNextIndex() != destination.getNextIndex()) {
      return false;
    }
    state = State.TESTING;
    gapCount = 0;
    arrivedIndex = forwarder.getNextIndex() - 1;
    sampleIndex = arrivedIndex;
    return true;
  }

  /** Starts to time the log's last entry, unless an earlier one is being timed. */
  void startSample() {
    if (sampleIndex <= arrivedIndex) {
      sampleIndex = log.getLastIndex();
      timer.restart();
    }
  }

  void handleSynced() {
    if (state == State.FORWARDED) {
      recordArrival(destination.getSyncedIndex());
    }
  }

  void handleStatus(ForwardingStatus status) {
    if (!isActive() || status.index() <= arrivedIndex) {
      return;
    }
    if (!status.contiguous() && (state == State.FORWARDED || ++gapCount > MAX_GAP_COUNT)) {
      policy.reportFailure(destination.getTarget(), "the forwarded entries have a gap");
    } else if (state == State.TESTING) {
      recordArrival(status.index());
      if (status.contiguous()) {
        state = State.FORWARDED;
        destination.suspendEntries();
        handleSynced();
      }
    }
  }

  /** Makes the owner the only sender if the route is late or unusable. Returns whether it has. */
  boolean stopIfFailed() {
    if (isPending() && timer.hasExpired()) {
      policy.reportFailure(
          destination.getTarget(),
          "an entry that target %s forwards is late".formatted(forwarder.getTarget().getId()));
    }
    if (!isActive() || isUsable()) {
      return false;
    }
    state = State.DIRECT;
    destination.resumeEntries();
    return true;
  }

  private boolean isUsable() {
    return policy.permitsForwarding(destination.getTarget())
        && forwarder.isWorking()
        && destination.isWorking();
  }

  private void recordArrival(long index) {
    arrivedIndex = Math.max(arrivedIndex, index);
    startSample();
  }
}
