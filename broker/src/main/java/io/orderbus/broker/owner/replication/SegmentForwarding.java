package io.orderbus.broker.owner.replication;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.ForwardingPolicy;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.SetForwarding;
import java.util.Arrays;
import java.util.List;

/**
 * Has the member in the owner's zone forward a segment's entries to the other members, while their
 * {@link ForwardingRoute}s work. Every member still reports its syncs to the owner itself.
 */
final class SegmentForwarding implements ForwardingPolicy.PendingSegment {
  private final int streamId;
  private final long segmentId;
  private final ForwardingPolicy policy;
  private final MemberWriter forwarder;
  private final ForwardingRoute[] routes;
  private final Runnable onDirectSend;
  private boolean pending;
  private boolean closed;

  /** {@code onDirectSend} must send the members what they lack. */
  SegmentForwarding(
      StreamContext stream,
      long segmentId,
      MemberWriter forwarder,
      List<MemberWriter> members,
      Runnable onDirectSend) {
    this.streamId = stream.getStreamId();
    this.segmentId = segmentId;
    this.policy = stream.broker().targets().getForwardingPolicy();
    this.forwarder = forwarder;
    this.onDirectSend = onDirectSend;
    this.routes =
        members.stream()
            .filter(member -> member != forwarder)
            .map(member -> new ForwardingRoute(stream.log(), policy, forwarder, member))
            .toArray(ForwardingRoute[]::new);
  }

  /** Call it before the log's new entries are sent. Only if {@code mayStart} does a test start. */
  void prepareRoutes(boolean mayStart) {
    boolean hasChanged = false;
    for (ForwardingRoute route : routes) {
      hasChanged |= mayStart && route.tryStartTest();
      route.startSample();
    }
    if (hasChanged) {
      sendDestinations();
    }
    if (!pending && hasPendingRoute()) {
      pending = true;
      policy.addPendingSegment(this);
    }
  }

  void handleSynced(MemberWriter member) {
    for (ForwardingRoute route : routes) {
      if (route.getDestination() == member) {
        route.handleSynced();
      }
    }
  }

  void handleStatus(MemberWriter member, ForwardingStatus status) {
    for (ForwardingRoute route : routes) {
      if (route.getDestination() == member) {
        route.handleStatus(status);
      }
    }
  }

  @Override
  public boolean checkTimeouts() {
    if (closed) {
      return false;
    }
    boolean hasChanged = false;
    for (ForwardingRoute route : routes) {
      hasChanged |= route.stopIfFailed();
    }
    if (hasChanged) {
      sendDestinations();
      onDirectSend.run();
    }
    pending = hasPendingRoute();
    return pending;
  }

  void close() {
    closed = true;
    if (Arrays.stream(routes).anyMatch(ForwardingRoute::isActive)) {
      sendDestinations();
    }
  }

  private boolean hasPendingRoute() {
    for (ForwardingRoute route : routes) {
      if (route.isPending()) {
        return true;
      }
    }
    return false;
  }

  private void sendDestinations() {
    forwarder
        .getTarget()
        .getLink()
        .send(
            new SetForwarding(
                streamId,
                segmentId,
                Arrays.stream(routes)
                    .filter(route -> route.isActive() && !closed)
                    .map(route -> route.getDestination().getMember())
                    .toList()));
  }
}
