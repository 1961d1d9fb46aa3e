package io.orderbus.controller;

import io.orderbus.node.NodeConfig;
import io.orderbus.node.NodeProblems;
import io.orderbus.node.RunCounter;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.ControllerMessage.ControllerPayload;
import io.orderbus.protocol.message.ControllerMessage.CountRun;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Decides which inbound connections speak for a peer: those of the run that last answered at the
 * peer's configured address. Any process can claim a peer's node id, and its log status, health
 * report or vote would then replace the peer's.
 */
final class PeerRuns implements NodeProblems.Source {
  private static final class InboundRun {
    final CountRun request;
    boolean counted;
    long lastAcceptedNanos;
    long lastMessageNanos;

    InboundRun(CountRun request, long nowNanos) {
      this.request = request;
      this.lastAcceptedNanos = nowNanos;
      this.lastMessageNanos = nowNanos;
    }
  }

  private final EventLoop eventLoop;
  private final long localRunId;
  private final long reportDelayNanos;
  private final RunCounter runCounter;
  private final Map<String, Long> runIdsByPeer = new HashMap<>();
  private final Map<Connection, InboundRun> runsByConnection = new LinkedHashMap<>();

  PeerRuns(NodeConfig config, EventLoop eventLoop, long localRunId) {
    this.eventLoop = eventLoop;
    this.localRunId = localRunId;
    this.reportDelayNanos = DuplicateNodes.getMaxRestartOverlapNanos(config);
    this.runCounter = new RunCounter(eventLoop.getRandom());
  }

  /** Handles the first message of an inbound connection. Only a verified run gets a count. */
  void handleCountRequest(Connection connection, CountRun request) {
    connection.send(
        new ControllerPayload(
            PeerMessage.CODEC
                .forVersion(connection.getWireVersion())
                .encode(new PeerMessage.RunIdentified(localRunId))));
    runsByConnection.put(connection, new InboundRun(request, eventLoop.getTimeNanos()));
    sendCounts();
  }

  /** Notes that {@code runId} has answered at the configured address of {@code peerId}. */
  void verifyRun(String peerId, long runId) {
    runIdsByPeer.put(peerId, runId);
    sendCounts();
  }

  /** Accepts no run of {@code peerId} until one answers at its new address. */
  void forgetRun(String peerId) {
    runIdsByPeer.remove(peerId);
  }

  /** Returns whether to handle a message of {@code connection}. Peers repeat dropped messages. */
  boolean acceptMessage(Connection connection) {
    InboundRun run = runsByConnection.get(connection);
    if (run == null) {
      return false;
    }
    run.lastMessageNanos = eventLoop.getTimeNanos();
    if (!isVerified(connection, run)) {
      return false;
    }
    run.lastAcceptedNanos = run.lastMessageNanos;
    return true;
  }

  /** Returns whether {@code connection} is of a controller other than the verified run. */
  boolean isIgnored(Connection connection) {
    InboundRun run = runsByConnection.get(connection);
    return run != null && !isVerified(connection, run);
  }

  void handleClose(Connection connection) {
    runsByConnection.remove(connection);
  }

  @Override
  public void reportProblems(Consumer<ReportedProblem> sink) {
    runsByConnection.forEach(
        (connection, run) -> {
          if (run.lastMessageNanos - run.lastAcceptedNanos > reportDelayNanos) {
            sink.accept(
                ReportedProblem.ofNode(
                    Problem.Kind.DUPLICATE_NODE,
                    "ignores a process with node_id=%s, which has not answered at that controller's configured address."
                        .formatted(connection.getPeer().nodeId()),
                    "If it is a second process, stop it. Otherwise correct the address in controllers, or the network to it."));
          }
        });
  }

  private void sendCounts() {
    runsByConnection.forEach(
        (connection, run) -> {
          if (!run.counted && isVerified(connection, run)) {
            run.counted = true;
            connection.send(runCounter.countRun(connection.getPeer().nodeId(), run.request));
          }
        });
  }

  private boolean isVerified(Connection connection, InboundRun run) {
    return Objects.equals(runIdsByPeer.get(connection.getPeer().nodeId()), run.request.runId());
  }
}
