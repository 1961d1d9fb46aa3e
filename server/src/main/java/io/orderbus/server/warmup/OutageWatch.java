package io.orderbus.server.warmup;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.message.Command.InspectCluster;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a node that has not registered yet when the cluster may need it, so that a warm-up does not
 * prolong an outage. It polls the leader for the {@link OutageDetector}. Of thousands of streams,
 * it sees a sample. Confined to the event loop.
 */
public final class OutageWatch {
  private final ClusterMetadata metadata = new ClusterMetadata();
  private final NodeConfig config;
  private final EventLoop eventLoop;
  private final OutageDetector detector;
  private final CompletableFuture<Void> firstReport = new CompletableFuture<>();
  private final CompletableFuture<Void> outage = new CompletableFuture<>();
  private final Map<String, Link> linksById = new TreeMap<>();

  /** Polls the controllers until {@code eventLoop} stops. */
  public OutageWatch(Role role, NodeConfig config, EventLoop eventLoop, Network network) {
    this.config = config;
    this.eventLoop = eventLoop;
    this.detector = new OutageDetector(role, config.zone());
    Network peers = new IncarnationCheckingNetwork(network, eventLoop, role, _ -> {});
    config
        .controllers()
        .forEach(
            (id, address) ->
                linksById.put(
                    id,
                    new Link(
                        eventLoop,
                        peers,
                        address,
                        new ExpectedPeer(Role.CONTROLLER, id),
                        new ConnectListener())));
    eventLoop.scheduleRepeating(config.failureTimeout().toNanos(), this::requestReports);
  }

  /** Completes with the leader's first report, and after {@link #getOutage} if that shows one. */
  public CompletableFuture<Void> getFirstReport() {
    return firstReport;
  }

  public CompletableFuture<Void> getOutage() {
    return outage;
  }

  private void requestReports() {
    long timeoutNanos = config.failureTimeout().multipliedBy(5).toNanos();
    var command =
        new InspectCluster(
            metadata.getVersion(), InspectCluster.Requirement.NOTHING, /* acceptsSample= */ true);
    linksById.forEach(
        (controllerId, link) ->
            link.call(command, timeoutNanos, result -> handleResult(controllerId, result)));
  }

  /** Only the leader's report is current, and without a leader no node can register. */
  private void handleResult(String controllerId, Result result) {
    if (result instanceof Result.ClusterInspected(ClusterReport report)
        && isLeader(controllerId, report)) {
      metadata.apply(report.metadata());
      var wholeReport =
          new ClusterReport(report.controllers(), metadata.createUpdate(0), report.conditions());
      if (detector.checkReport(wholeReport, eventLoop.getTimeNanos())) {
        outage.complete(null);
      }
      firstReport.complete(null);
    }
  }

  private static boolean isLeader(String controllerId, ClusterReport report) {
    return report.controllers().stream()
        .filter(controller -> controller.controllerId().equals(controllerId))
        .anyMatch(controller -> controller.state() == ControllerReport.State.LEADER);
  }

  private final class ConnectListener implements Link.Listener {
    @Override
    public void handleConnect() {
      requestReports();
    }

    @Override
    public void handleMessage(Message message) {
      throw MalformedDataException.createUnexpected(message);
    }
  }
}
