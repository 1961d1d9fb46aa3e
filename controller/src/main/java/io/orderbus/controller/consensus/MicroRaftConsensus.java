package io.orderbus.controller.consensus;

import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import io.microraft.transport.Transport;
import io.orderbus.controller.consensus.ConsensusMessage.AppendAccepted;
import io.orderbus.controller.consensus.ConsensusMessage.AppendRejected;
import io.orderbus.controller.consensus.ConsensusMessage.LogStatus;
import io.orderbus.controller.consensus.ConsensusMessage.PreVoteResult;
import io.orderbus.controller.consensus.ConsensusMessage.RequestPreVote;
import io.orderbus.controller.consensus.ConsensusMessage.RequestVote;
import io.orderbus.controller.consensus.ConsensusMessage.Sequences;
import io.orderbus.controller.consensus.ConsensusMessage.VoteResult;
import io.orderbus.controller.consensus.RaftModels.Endpoint;
import io.orderbus.controller.consensus.RaftModels.Operation;
import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.node.NodeConfig;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** MicroRaft on the event loop, behind the {@link VoteGate}, with a store that never blocks. */
public final class MicroRaftConsensus implements Consensus {
  /** The number of entries between two snapshots. */
  public static final int SNAPSHOT_INTERVAL = 512;

  private static final Logger LOG = LoggerFactory.getLogger(MicroRaftConsensus.class);

  /** One second is one heartbeat interval, which is 25 ms by default; see {@link RaftScheduler}. */
  private static final RaftConfig RAFT_CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(6)
          .setLeaderElectionTimeoutMillis(2000)
          .setRaftNodeReportPublishPeriodSecs(3600)
          .setCommitCountToTakeSnapshot(SNAPSHOT_INTERVAL)
          .setMaxPendingLogEntryCount(4 * SNAPSHOT_INTERVAL)
          .setAppendEntriesRequestBatchSize(32)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .build();

  /** Beyond this, messages that wait for a stalled disk are dropped. Raft repeats them. */
  private static final int MAX_DELAYED_MESSAGES = 1024;

  private final String localId;
  private final List<String> peerIds;
  private final EventLoop eventLoop;
  private final LogStore store;
  private final Host host;
  private final RaftModels models;
  private final RaftScheduler scheduler;
  private final RaftStateMachine stateMachine;
  private final VoteGate gate;

  /** Null until the gate opens. */
  private @Nullable RaftNodeImpl raftNode;

  private @Nullable String leaderId;
  private int leaderTerm;
  private long firstIndexOfLeaderTerm;
  private int delayedMessageCount;

  /** Starts to exchange the log status with the peers. Calls {@code host} only from later tasks. */
  public MicroRaftConsensus(
      NodeConfig config,
      EventLoop eventLoop,
      DoubleSupplier timeoutFactor,
      LogStore store,
      ClusterState state,
      Host host) {
    this.localId = config.nodeId();
    this.peerIds =
        config.controllers().keySet().stream().filter(id -> !id.equals(localId)).toList();
    this.eventLoop = eventLoop;
    this.store = store;
    this.host = host;
    this.models = new RaftModels(config.controllers().keySet());
    this.scheduler =
        new RaftScheduler(eventLoop, store, config.getHeartbeatIntervalNanos(), timeoutFactor);
    this.stateMachine = new RaftStateMachine(state, host::handleProgress, this::terminateProcess);
    this.gate = new VoteGate(peerIds, store.getState().getStopCounts());
    LOG.info("Waiting for the log status of controllers {}", peerIds);
    eventLoop.scheduleRepeating(config.getHeartbeatIntervalNanos(), this::broadcastStatus);
  }

  @Override
  public void handleMessage(String senderId, ConsensusMessage message) {
    if (message instanceof LogStatus status) {
      gate.handleStatus(senderId, status);
      startRaftIfPermitted();
    } else if (raftNode != null
        && !scheduler.isStopped()
        && gate.permitsReceiving(message, store.getState().getLastId())) {
      if (message instanceof PreVoteResult result) {
        adoptHigherTerm(result);
      }
      if (message instanceof RequestPreVote request && winsTie(senderId, request)) {
        // This controller's own request is equal, and may have arrived before the sender's timeout.
        sendMessage(senderId, request);
        return;
      }
      Endpoint sender = new Endpoint(senderId);
      ConsensusMessage adjusted =
          message instanceof AppendRejected rejection ? rewindFollower(sender, rejection) : message;
      raftNode.handle(RaftMessages.toRaftMessage(adjusted, sender, models));
    }
  }

  @Override
  public void handlePeerRunCount(String peerId, long count) {
    gate.handlePeerRunCount(peerId, count);
    startRaftIfPermitted();
  }

  @Override
  public void handleNodeRunCount(long count) {
    gate.handleRunCount(count);
    startRaftIfPermitted();
  }

  @Override
  public void stop(OptionalLong zoneWitnessCount, Runnable onStopped) {
    scheduler.stop();
    leaderId = null;
    gate.createCleanStop(store.getState().getLastId(), zoneWitnessCount)
        .ifPresent(store::appendRecord);
    store.runWhenSynced(onStopped);
  }

  @Override
  public List<String> getAwaitedIds() {
    return gate.getAwaitedIds();
  }

  @Override
  public long getAppliedIndex() {
    return stateMachine.getAppliedIndex();
  }

  @Override
  public long getLastIndex() {
    return store.getState().getLastId().index();
  }

  @Override
  public void runWhenSynced(Runnable task) {
    store.runWhenSynced(task);
  }

  @Override
  public boolean isLogEmpty() {
    return store.getState().getLastId().equals(LogId.NONE);
  }

  @Override
  public void assumeEmptyLog(String controllerId) {
    gate.handleLostPeer(controllerId);
    startRaftIfPermitted();
  }

  @Override
  public Optional<String> findLeaderId() {
    return Optional.ofNullable(leaderId);
  }

  @Override
  public boolean isLeader() {
    return localId.equals(leaderId) && stateMachine.getAppliedIndex() >= firstIndexOfLeaderTerm;
  }

  @Override
  public void replicate(List<Change> changes, Consumer<Boolean> callback) {
    handleCompletion(getRaftNode().replicate(new Operation(changes)), callback);
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    handleCompletion(
        getRaftNode()
            .query(
                RaftStateMachine.NO_OPERATION,
                QueryPolicy.LINEARIZABLE,
                Optional.empty(),
                Optional.empty()),
        callback);
  }

  @Override
  public void transferLeadership(String controllerId) {
    getRaftNode().transferLeadership(new Endpoint(controllerId));
  }

  private RaftNodeImpl getRaftNode() {
    return Objects.requireNonNull(raftNode, "the vote gate is closed");
  }

  /** Runs {@code callback} outside the future, which would swallow its exceptions. */
  private void handleCompletion(CompletableFuture<?> future, Consumer<Boolean> callback) {
    future.whenComplete((_, failure) -> eventLoop.defer(() -> callback.accept(failure == null)));
  }

  private void broadcastStatus() {
    LogState log = store.getState();
    LogStatus status = new LogStatus(log.getVote().term(), log.getLastId());
    peerIds.forEach(peerId -> host.sendMessage(peerId, status));
  }

  private void startRaftIfPermitted() {
    if (raftNode != null || scheduler.isStopped() || !gate.isOpen()) {
      return;
    }
    LogState log = store.getState();
    store.appendRecord(gate.getInitialVote(log.getVote(), localId));
    LOG.info("Starting Raft: term={}, lastIndex={}", log.getVote().term(), log.getLastId().index());
    RaftNode node =
        RaftNode.newBuilder()
            .setGroupId(RaftModels.GROUP_ID)
            .setRestoredState(models.toRestoredState(localId, log))
            .setConfig(RAFT_CONFIG)
            .setExecutor(scheduler)
            .setClock(scheduler.getClock())
            .setRandom(Random.from(eventLoop.getRandom()))
            .setTransport(new RaftTransport())
            .setStore(new RaftStoreAdapter(store))
            .setStateMachine(stateMachine)
            .setRaftNodeReportListener(this::handleReport)
            .build();
    raftNode = (RaftNodeImpl) node;
    node.start();
  }

  private void handleReport(RaftNodeReport report) {
    if (report.getStatus() == RaftNodeStatus.TERMINATED) {
      terminateProcess(new IllegalStateException("MicroRaft terminated: " + report.getReason()));
    }
    int term = report.getTerm().getTerm();
    RaftEndpoint leader = report.getTerm().getLeaderEndpoint();
    String newLeaderId = leader == null ? null : RaftModels.getControllerId(leader);
    if (Objects.equals(newLeaderId, leaderId) && (leader == null || term == leaderTerm)) {
      return;
    }
    LOG.info("Controller leader is {}: term={}", leader == null ? "unknown" : newLeaderId, term);
    leaderId = newLeaderId;
    leaderTerm = term;
    if (report.getRole() == RaftRole.LEADER) {
      firstIndexOfLeaderTerm = report.getLog().getLastLogOrSnapshotIndex();
    }
    if (leader != null) {
      scheduler.resetElectionTimeout();
    }
    host.handleProgress();
  }

  /** Throws from a task of its own, since MicroRaft catches what its callbacks throw. */
  private void terminateProcess(Throwable cause) {
    eventLoop.defer(
        () -> {
          throw new IllegalStateException(
              "controller %s cannot continue".formatted(localId), cause);
        });
  }

  /**
   * Moves to the term of a peer that rejects pre-votes for their term. MicroRaft ignores that term,
   * so if only this controller's log can win an election, no leader would be elected. Other results
   * repeat the requested term, which is the local term plus 1.
   */
  private void adoptHigherTerm(PreVoteResult result) {
    if (result.term() > getRaftNode().state().term() + 1) {
      getRaftNode().toFollower(result.term());
    }
  }

  /**
   * Returns whether this controller competes for the same term with an equal log, and has the lower
   * id. If each granted the other's pre-vote, both would vote for themselves.
   */
  private boolean winsTie(String senderId, RequestPreVote request) {
    return getRaftNode().state().preCandidateState() != null
        && request.term() == getRaftNode().state().term() + 1
        && request.lastId().equals(store.getState().getLastId())
        && localId.compareTo(senderId) < 0;
  }

  /**
   * Moves the leader's position for {@code follower} back to the end of that follower's log.
   * MicroRaft steps back one entry per round trip, and never below an entry that the follower once
   * acknowledged, so one that lost its disk would stay behind until the leader changes.
   */
  private AppendRejected rewindFollower(Endpoint follower, AppendRejected rejection) {
    LeaderState leaderState = getRaftNode().state().leaderState();
    if (leaderState == null || rejection.term() != leaderTerm) {
      return rejection;
    }
    FollowerState followerState = leaderState.getFollowerState(follower);
    if (rejection.nextIndex() != followerState.nextIndex()) {
      return rejection;
    }
    // MicroRaft decrements nextIndex when it handles the rejection.
    long nextIndex = Math.min(rejection.nextIndex(), rejection.lastIndex() + 2);
    followerState.matchIndex(0);
    followerState.nextIndex(nextIndex);
    return new AppendRejected(
        rejection.term(), nextIndex, rejection.lastIndex(), rejection.sequences());
  }

  private void sendMessage(String peerId, ConsensusMessage message) {
    if (!gate.permitsSending(message)) {
      return;
    }
    if (store.isSynced() || !requiresSync(message)) {
      host.sendMessage(peerId, message);
      return;
    }
    if (message instanceof AppendAccepted(int term, _, Sequences sequences)) {
      // Acknowledges no entry, but keeps the leader from resigning while the disks are slow.
      host.sendMessage(peerId, new AppendAccepted(term, 0, new Sequences(sequences.query(), 0)));
    }
    if (delayedMessageCount < MAX_DELAYED_MESSAGES) {
      delayedMessageCount++;
      store.runWhenSynced(
          () -> {
            delayedMessageCount--;
            host.sendMessage(peerId, message);
          });
    }
  }

  /**
   * Votes and acknowledgements must be durable. Pre-votes wait too: one that overtook a delayed
   * vote would start a competing election.
   */
  private static boolean requiresSync(ConsensusMessage message) {
    return switch (message) {
      case AppendAccepted _, RequestVote _, VoteResult _, RequestPreVote _, PreVoteResult _ -> true;
      default -> false;
    };
  }

  private final class RaftTransport implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage raftMessage) {
      String peerId = RaftModels.getControllerId(target);
      ConsensusMessage message =
          RaftMessages.toWireMessage(raftMessage, store.getState().getLastId().index());
      sendMessage(peerId, message);
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      // Only snapshot transfer from followers asks, and that is disabled.
      return true;
    }
  }
}
