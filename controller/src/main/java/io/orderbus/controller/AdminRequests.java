package io.orderbus.controller;

import io.orderbus.controller.consensus.Consensus;
import io.orderbus.controller.ownership.OwnershipPlanner;
import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.Change.ApplyCommandInOrder;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.health.UpgradeReadiness;
import io.orderbus.protocol.message.ClientCommands.SetQuota;
import io.orderbus.protocol.message.Command.AdminCommand;
import io.orderbus.protocol.message.Command.ControllerCommand;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Command.FinalizeUpgrade;
import io.orderbus.protocol.message.Command.InspectCluster;
import io.orderbus.protocol.message.Command.ObserveCluster;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.Command.SetNodeMode;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.ClusterObserved;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes admin commands through the leader, and retries them across an election. */
final class AdminRequests {
  private static final int MAX_PENDING_REQUESTS = 4096;

  /** In failure timeouts. It is shorter than a broker's timeout, so the cause reaches the user. */
  private static final int REQUEST_TIMEOUT = 4;

  private static final class Request {
    AdminCommand command;
    final long authorizationVersion;
    final Consumer<Result> callback;
    final long deadlineNanos;
    boolean attemptInFlight;

    /** The result of an applied command, until the targets have recorded {@link #version}. */
    @Nullable Result success;

    long version;

    /** The level that a {@link FinalizeUpgrade} proposes once all nodes support it, or else 0. */
    int featureLevel;

    /** The last metadata version that did not decide the command. */
    long undecidedVersion = -1;

    Request(
        AdminCommand command,
        long authorizationVersion,
        Consumer<Result> callback,
        long deadlineNanos) {
      this.command = command;
      this.authorizationVersion = authorizationVersion;
      this.callback = callback;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final NodeConfig config;
  private final EventLoop eventLoop;
  private final ClusterState state;
  private final Consensus consensus;
  private final Proposer proposer;
  private final OwnershipPlanner planner;
  private final RollbackDetector rollbackDetector;
  private final RecordedVersions recordedVersions;
  private final PeerLinks peers;
  private final ClusterInspector inspector;
  private final Set<Request> requests = new LinkedHashSet<>();

  AdminRequests(
      NodeConfig config,
      EventLoop eventLoop,
      ClusterState state,
      Consensus consensus,
      Proposer proposer,
      OwnershipPlanner planner,
      RollbackDetector rollbackDetector,
      RecordedVersions recordedVersions,
      PeerLinks peers,
      ClusterInspector inspector) {
    this.config = config;
    this.eventLoop = eventLoop;
    this.state = state;
    this.consensus = consensus;
    this.proposer = proposer;
    this.planner = planner;
    this.rollbackDetector = rollbackDetector;
    this.recordedVersions = recordedVersions;
    this.peers = peers;
    this.inspector = inspector;
  }

  /** Proposes {@code command} only while no rights are newer than {@code authorizationVersion}. */
  void executeCommand(AdminCommand command, long authorizationVersion, Consumer<Result> callback) {
    if (requests.size() >= MAX_PENDING_REQUESTS) {
      callback.accept(createUnavailable("has %d pending requests".formatted(requests.size())));
      return;
    }
    if (!admitsRead(command)) {
      callback.accept(createUnavailable("has yet to send the requester many changes"));
      return;
    }
    long timeoutNanos = REQUEST_TIMEOUT * config.failureTimeout().toNanos();
    Request request =
        new Request(
            command, authorizationVersion, callback, eventLoop.getTimeNanos() + timeoutNanos);
    requests.add(request);
    attemptRequest(request);
  }

  /**
   * Keeps the encoding of large updates off the loop. A node that is so far behind gets them from
   * the {@link MetadataPublisher}. A starting node has no subscription yet, so it may inspect a
   * sample.
   */
  private boolean admitsRead(AdminCommand command) {
    return switch (command) {
      case DescribeCluster describe -> !hasLargeUpdate(describe.baseVersion());
      case ObserveCluster observe -> !hasLargeUpdate(observe.baseVersion());
      case InspectCluster inspect ->
          inspect.acceptsSample() || !hasLargeUpdate(inspect.baseVersion());
      default -> true;
    };
  }

  private boolean hasLargeUpdate(long baseVersion) {
    return state
        .getMetadata()
        .hasMoreChangedStreams(baseVersion, MetadataPublisher.MAX_STREAMS_ENCODED_ON_LOOP);
  }

  /** Answers {@code command} if this controller is the leader. Neither forwards nor retries it. */
  void describeAsLeader(DescribeCluster command, Consumer<Result> callback) {
    if (!consensus.isLeader()) {
      callback.accept(createUnavailable("is not the leader"));
      return;
    }
    // Without an incarnation, the answer could reach the clients of an earlier cluster.
    if (state.getIncarnation() == Incarnation.UNKNOWN || rollbackDetector.isBehindNodes()) {
      callback.accept(createUnavailable("lacks the cluster's current metadata"));
      return;
    }
    consensus.confirmLeadership(
        confirmed ->
            callback.accept(
                confirmed
                    ? new ClusterDescribed(
                        config.nodeId(), state.getMetadata().createUpdate(command.baseVersion()))
                    : createUnavailable("is no longer the leader")));
  }

  /** Like {@link #describeAsLeader}, and adds the failures that this controller has detected. */
  void observeAsLeader(ObserveCluster command, Consumer<Result> callback) {
    describeAsLeader(
        new DescribeCluster(command.baseVersion()),
        result ->
            callback.accept(
                result instanceof ClusterDescribed described
                    ? new ClusterObserved(described, planner.listDownNodeIds())
                    : result));
  }

  /** Answers the requests that the applied state decides. */
  void completeDecidedRequests() {
    List.copyOf(requests).forEach(this::completeIfDecided);
  }

  /** Returns whether a target's next heartbeat can complete a request. */
  boolean isWaitingForTargets() {
    return requests.stream().anyMatch(request -> request.success != null);
  }

  void retryRequests() {
    for (Request request : List.copyOf(requests)) {
      if (eventLoop.getTimeNanos() - request.deadlineNanos >= 0) {
        completeRequest(request, createUnavailable(describeTimeoutCause(request)));
      } else {
        attemptRequest(request);
      }
    }
  }

  private String describeTimeoutCause(Request request) {
    if (request.success != null) {
      return ("has applied the command, but the storage targets of two zones have not recorded it: it waits for %s."
              + " Start or repair them, or remove one that will not return")
          .formatted(String.join(", ", listAwaitedTargetIds(request)));
    }
    return consensus.findLeaderId().isEmpty() || rollbackDetector.mayChangeStreams()
        ? "reaches no leader with a quorum"
        : "has not heard storage targets of two zones that confirm its metadata";
  }

  private void attemptRequest(Request request) {
    if (request.authorizationVersion < state.getMetadata().getRights().version()) {
      // An earlier attempt may have been applied, and may itself have changed the rights.
      if (request.undecidedVersion >= 0 || request.featureLevel != 0) {
        completeIfDecided(request);
      }
      if (request.success == null) {
        completeRequest(
            request, Failure.createUnavailable("the broker lacks the last change of the rights"));
      }
      return;
    }
    switch (request.command) {
      case CreateStream create -> {
        // Any deletion of that name may have followed a request without a base version.
        request.command = new CreateStreamInOrder(/* baseVersion= */ 0, create);
        attemptRequest(request);
      }
      case ControllerCommand command -> completeRequest(request, inspector.executeCommand(command));
      // Its log entry would be new content. The base version decides, so all copies are refused.
      case SetQuota set when !state.hadLevel4(set.baseVersion()) -> {
        if (hasVersion(set.baseVersion())) {
          completeRequest(
              request,
              new Failure(
                  ErrorCode.PRECONDITION_FAILED,
                  "a quota needs feature level 4: run cluster finalize-upgrade first"));
        }
      }
      // The sender has seen the level, so this controller lags, and must propose nothing new yet.
      case StoreRights _
          when state.getMetadata().getFeatureLevel() < RightsTable.FEATURE_LEVEL -> {}
      case OperatorCommand command -> {
        if (hasVersion(command.baseVersion()) && request.success == null) {
          proposer.proposeChange(new ApplyCommandInOrder(command));
          completeIfDecided(request);
        }
      }
      case FinalizeUpgrade finalization -> {
        if (hasVersion(finalization.baseVersion())) {
          proposeFeatureLevel(request);
        }
      }
      case DescribeCluster describe ->
          readMetadata(request, callback -> describeAsLeader(describe, callback));
      case ObserveCluster observe ->
          readMetadata(request, callback -> observeAsLeader(observe, callback));
    }
  }

  /** Checks the nodes only once, because a refusal must not follow a proposal. */
  private void proposeFeatureLevel(Request request) {
    if (request.featureLevel == 0) {
      var readiness = UpgradeReadiness.of(inspector.createReport());
      if (!readiness.obstacles().isEmpty()) {
        completeRequest(
            request, new Failure(ErrorCode.PRECONDITION_FAILED, readiness.formatObstacles()));
        return;
      }
      request.featureLevel = readiness.newestLevel();
    }
    proposer.proposeChange(new Change.RaiseFeatureLevel(request.featureLevel));
    completeIfDecided(request);
  }

  private void completeIfDecided(Request request) {
    int featureLevel = state.getMetadata().getFeatureLevel();
    if (request.success == null
        && request.featureLevel != 0
        && request.featureLevel <= featureLevel) {
      request.success = new Result.UpgradeFinalized(featureLevel);
      request.version = state.getMetadata().getVersion();
    }
    if (request.success == null
        && request.command instanceof OperatorCommand command
        && hasVersion(command.baseVersion())
        && request.undecidedVersion != state.getMetadata().getVersion()) {
      request.undecidedVersion = state.getMetadata().getVersion();
      Result result = state.findResult(command).orElse(null);
      if (result instanceof Failure) {
        completeRequest(request, result);
      } else {
        request.success = result;
        request.version = state.getLastCommandVersion();
      }
    }
    Result success = request.success;
    if (success != null && listAwaitedTargetIds(request).isEmpty()) {
      completeRequest(request, success);
    }
  }

  /**
   * A declared loss and a removal end the wait for a target that is down, so they cannot wait for
   * one. Both last only while their node is down, so the status shows their reversal.
   */
  private List<String> listAwaitedTargetIds(Request request) {
    boolean givesUpNode =
        request.command instanceof SetNodeMode change
            && (change.mode().isLost() || change.mode() == NodeMode.REMOVED);
    return recordedVersions.listAwaitedTargetIds(request.version, !givesUpNode);
  }

  private boolean hasVersion(long version) {
    return state.getMetadata().getVersion() >= version;
  }

  /** Starts a linearizable read, unless one is running. A failed read is left to the next retry. */
  private void readMetadata(Request request, Consumer<Consumer<Result>> readAsLeader) {
    if (request.attemptInFlight) {
      return;
    }
    request.attemptInFlight = true;
    Consumer<Result> callback =
        result -> {
          request.attemptInFlight = false;
          if (!(result instanceof Failure)) {
            completeRequest(request, result);
          }
        };
    long timeoutNanos = config.failureTimeout().toNanos();
    consensus
        .findLeaderId()
        .filter(peers::isPeer)
        .ifPresentOrElse(
            leaderId -> peers.callPeer(leaderId, request.command, timeoutNanos, callback),
            () -> readAsLeader.accept(callback));
  }

  private void completeRequest(Request request, Result result) {
    if (requests.remove(request)) {
      request.callback.accept(result);
    }
  }

  private Failure createUnavailable(String cause) {
    return Failure.createUnavailable("controller %s %s".formatted(config.nodeId(), cause));
  }
}
