package io.orderbus.controller;

import io.orderbus.controller.consensus.Consensus;
import io.orderbus.controller.ownership.OwnershipPlanner;
import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.controller.state.VersionHistory;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.metadata.Incarnation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns proposals and the planner's decisions into Raft entries. One entry is in flight at a time,
 * and the next takes all that accumulated meanwhile; so each is planned from the applied state, and
 * a repeated proposal is never logged twice.
 *
 * <p>Followers also keep proposals until they are applied, so that a new leader has them at once.
 *
 * <p>Every entry goes to every node, and every plan visits every node. So watermarks, whose rate
 * grows with the cluster, cause at most one entry per tick, and no plan.
 */
final class Proposer {
  private static final Logger LOG = LoggerFactory.getLogger(Proposer.class);

  /** Keeps one batch of entries within a wire frame. */
  private static final int MAX_CHANGES_PER_ENTRY = 512;

  private final ClusterState state;
  private final Consensus consensus;
  private final OwnershipPlanner planner;
  private final ZoneRegistrar zoneRegistrar;
  private final RollbackDetector rollbackDetector;
  private final PeerLinks peers;
  private final int initialFeatureLevel;
  private final RandomGenerator random;
  private final Runnable onWorkAvailable;
  private final PendingChanges pendingChanges;

  /** They use the room that other changes leave in an entry, so they delay no failover. */
  private final PendingChanges pendingWatermarks;

  private final List<Change> plannedChanges = new ArrayList<>();
  private long queuedRightsVersion;
  private boolean entryInFlight;
  private boolean planDue = true;
  private boolean versionSkipDue = true;
  private boolean watermarksDue = true;

  Proposer(
      ClusterState state,
      Consensus consensus,
      OwnershipPlanner planner,
      ZoneRegistrar zoneRegistrar,
      RollbackDetector rollbackDetector,
      PeerLinks peers,
      int initialFeatureLevel,
      RandomGenerator random,
      Runnable onWorkAvailable) {
    this.state = state;
    this.pendingChanges = new PendingChanges(state);
    this.pendingWatermarks = new PendingChanges(state);
    this.consensus = consensus;
    this.planner = planner;
    this.zoneRegistrar = zoneRegistrar;
    this.rollbackDetector = rollbackDetector;
    this.peers = peers;
    this.initialFeatureLevel = initialFeatureLevel;
    this.random = random;
    this.onWorkAvailable = onWorkAvailable;
  }

  void handleTick() {
    watermarksDue = true;
  }

  /** Makes the next entry include a new plan. */
  void requestPlan() {
    planDue = true;
  }

  /**
   * Returns whether {@link #replicateChanges} would ask the planner, which needs current reports.
   */
  boolean isAboutToPlan() {
    return planDue && !entryInFlight && consensus.isLeader();
  }

  /** Queues {@code change}, and forwards it if another controller is the leader. */
  void proposeChange(Change change) {
    // An owner sends its proposal to the leader itself, and repeats it if that link is broken.
    boolean isForwarded = !isNewSegment(change) || pendingChanges.contains(change);
    if (queueChange(change) && isForwarded) {
      var proposal = new PeerMessage.Proposal(change, getRightsVersion());
      consensus
          .findLeaderId()
          .filter(peers::isPeer)
          .ifPresent(leaderId -> peers.sendMessage(leaderId, proposal));
    }
  }

  /**
   * Drops a command whose authorization was checked against older rights. The follower repeats it
   * if the authorization is still current once it has the new ones.
   */
  void handleProposal(PeerMessage.Proposal proposal) {
    boolean hasOlderRights =
        proposal.rightsVersion() >= 0 && proposal.rightsVersion() < getRightsVersion();
    if (!(hasOlderRights && PendingChanges.isCommand(proposal.change()))) {
      queueChange(proposal.change());
    }
  }

  private long getRightsVersion() {
    return state.getMetadata().getRights().version();
  }

  /** Queued commands were authorized with the previous rights. Their requests check them again. */
  private void removeCommandsIfRightsChanged() {
    if (queuedRightsVersion != getRightsVersion()) {
      queuedRightsVersion = getRightsVersion();
      pendingChanges.removeCommands();
    }
  }

  /** Queues {@code change}. Returns false if it is applied already, or cannot be applied. */
  private boolean queueChange(Change change) {
    removeCommandsIfRightsChanged();
    if (getQueue(change).contains(change)) {
      return true;
    }
    if (!state.isEffective(change)) {
      return false;
    }
    // The next tick or the end of the entry in flight reconciles the others.
    if (getQueue(change).addChange(change)
        && consensus.isLeader()
        && !entryInFlight
        && (watermarksDue || !isWatermark(change))) {
      onWorkAvailable.run();
    }
    return true;
  }

  /**
   * Appends the next entry, if this controller is a current leader and there is anything to change.
   */
  void replicateChanges() {
    removeCommandsIfRightsChanged();
    if (!consensus.isLeader()
        || rollbackDetector.isBehindNodes()
        || !rollbackDetector.isConfirmed()) {
      // Its request repeats it until its timeout. A much later leadership must not apply it.
      pendingChanges.removeCommands();
      pendingChanges.removeAppliedChanges(MAX_CHANGES_PER_ENTRY);
      pendingWatermarks.removeAppliedChanges(MAX_CHANGES_PER_ENTRY);
      planner.clearOutages();
      planner.observeLeader();
      planDue = true;
      versionSkipDue = true;
      plannedChanges.clear();
      if (consensus.isLeader() && !entryInFlight) {
        rollbackDetector.findAcceptedLostVersion().ifPresent(this::acceptMetadataLoss);
      }
    } else if (!entryInFlight) {
      List<Change> changes = collectChanges();
      boolean hasOnlyWatermarks = changes.stream().allMatch(Proposer::isWatermark);
      if (!changes.isEmpty() && (watermarksDue || !hasOnlyWatermarks)) {
        watermarksDue &= !hasOnlyWatermarks;
        planDue |= !hasOnlyWatermarks;
        entryInFlight = true;
        consensus.replicate(
            prependVersionSkip(changes), applied -> handleEntryResult(changes, applied));
      }
    }
  }

  private void acceptMetadataLoss(long lostVersion) {
    LOG.warn(
        "Accepting the loss of the metadata from version={} to version={}",
        state.getMetadata().getVersion(),
        lostVersion);
    List<Change> changes =
        List.of(
            new Change.AcceptMetadataLoss(
                VersionHistory.drawVersionAfterLoss(lostVersion, random),
                rollbackDetector.getRecordedTerm()));
    entryInFlight = true;
    consensus.replicate(changes, applied -> handleEntryResult(changes, applied));
  }

  /** The first leader needs no skip, since the incarnation identifies its versions. */
  private List<Change> prependVersionSkip(List<Change> changes) {
    if (!versionSkipDue || state.getIncarnation() == Incarnation.UNKNOWN) {
      return changes;
    }
    Change skip = new Change.SkipVersions(VersionHistory.drawSkippedCount(random));
    return Stream.concat(Stream.of(skip), changes.stream()).toList();
  }

  /** The plan and the proposals share an entry, so that neither can starve the other. */
  private List<Change> collectChanges() {
    if (state.getIncarnation() == Incarnation.UNKNOWN) {
      return List.of(new Change.Initialize(Incarnation.create(random), initialFeatureLevel));
    }
    if (planDue && plannedChanges.isEmpty()) {
      planDue = false;
      // The zones decide which nodes the next plan registers.
      List<Change> zoneChanges = zoneRegistrar.planChanges();
      if (!zoneChanges.isEmpty()) {
        return zoneChanges;
      }
      plannedChanges.addAll(planner.planChanges());
    }
    if (!rollbackDetector.mayChangeStreams()) {
      // The senders of proposals repeat them.
      pendingChanges.removeIf(state::changesStream);
      pendingWatermarks.removeIf(state::changesStream);
      plannedChanges.removeIf(state::changesStream);
    }
    int reservedCount = Math.min(plannedChanges.size(), MAX_CHANGES_PER_ENTRY / 2);
    List<Change> changes =
        pendingChanges.listEffectiveChanges(MAX_CHANGES_PER_ENTRY - reservedCount);
    int plannedCount = Math.min(plannedChanges.size(), MAX_CHANGES_PER_ENTRY - changes.size());
    changes.addAll(plannedChanges.subList(0, plannedCount));
    plannedChanges.subList(0, plannedCount).clear();
    changes.addAll(pendingWatermarks.listEffectiveChanges(MAX_CHANGES_PER_ENTRY - changes.size()));
    return List.copyOf(changes);
  }

  private PendingChanges getQueue(Change change) {
    return isWatermark(change) ? pendingWatermarks : pendingChanges;
  }

  private static boolean isNewSegment(Change change) {
    return change instanceof Change.UpdateStream update
        && update.proposal().change() instanceof StreamChange.OpenSegment;
  }

  private static boolean isWatermark(Change change) {
    return change instanceof Change.UpdateStream update
        && update.proposal().change() instanceof StreamChange.AdvanceWatermark;
  }

  private void handleEntryResult(List<Change> changes, boolean applied) {
    entryInFlight = false;
    if (applied) {
      versionSkipDue = false;
      changes.forEach(change -> getQueue(change).removeChange(change));
      onWorkAvailable.run();
    } else {
      // The next tick retries. Raft refuses at once during a leadership transfer.
      plannedChanges.clear();
    }
  }
}
