package io.orderbus.server.warmup;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.List;

/**
 * Tells a node that has not registered yet when the cluster may need it, so that a warm-up does not
 * prolong an outage. That is when the cluster has streams, and a node of another zone is not up, or
 * when a takeover is incomplete. Confined to the event loop.
 */
public final class OutageWatch implements Cancellable {
  private final ClusterMetadata metadata = new ClusterMetadata();
  private final NodeConfig config;
  private final Runnable onOutage;
  private final List<Link> links;
  private final Cancellable pollTimer;

  /** Polls the controllers until it is cancelled. {@code onOutage} can run more than once. */
  public OutageWatch(
      Role role, NodeConfig config, EventLoop eventLoop, Network network, Runnable onOutage) {
    this.config = config;
    this.onOutage = onOutage;
    Network peers = new IncarnationCheckingNetwork(network, eventLoop, role, _ -> {});
    this.links =
        config.controllers().entrySet().stream()
            .map(
                entry ->
                    new Link(
                        eventLoop,
                        peers,
                        entry.getValue(),
                        new ExpectedPeer(Role.CONTROLLER, entry.getKey())))
            .toList();
    this.pollTimer =
        eventLoop.scheduleRepeating(config.failureTimeout().toNanos(), this::requestMetadata);
  }

  @Override
  public void cancel() {
    pollTimer.cancel();
    links.forEach(Link::close);
  }

  static boolean hasOutageOutside(String zone, ClusterMetadata metadata) {
    if (metadata.getStreams().stream()
        .anyMatch(stream -> stream.epoch() > 0 && needsTakeover(stream, metadata))) {
      return true;
    }
    return !metadata.getStreams().isEmpty()
        && metadata.getNodes().stream()
            .anyMatch(node -> node.status() != NodeStatus.UP && !node.info().zone().equals(zone));
  }

  /** The controllers assign no new owner while it could not fence the ensemble. */
  private static boolean needsTakeover(StreamMetadata stream, ClusterMetadata metadata) {
    return !stream.isTakeoverComplete()
        || metadata
            .findNode(stream.ownerId())
            .filter(owner -> stream.isOwnedBy(owner.info()) && owner.status() != NodeStatus.DOWN)
            .isEmpty();
  }

  private void requestMetadata() {
    long timeoutNanos = config.failureTimeout().multipliedBy(5).toNanos();
    for (Link link : links) {
      link.call(new DescribeCluster(metadata.getVersion()), timeoutNanos, this::handleResult);
    }
  }

  private void handleResult(Result result) {
    if (result instanceof Result.ClusterDescribed described
        && metadata.apply(described.update())
        && hasOutageOutside(config.zone(), metadata)) {
      onOutage.run();
    }
  }
}
