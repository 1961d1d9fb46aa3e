package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.node.SharedRead;
import io.orderbus.protocol.message.Command.ReadTargetRights;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsWitnesses;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The time for which a broker may use its copy of the rights: {@link RightsTable#LEASE} from the
 * start of a read that has returned every confirmed change. That is a linearizable read of the
 * controllers, or else one of a quorum of the {@link RightsWitnesses}, which a commit needs too.
 */
final class RightsLease {
  /** The broker's copy. */
  interface Listener {
    RightsTable getStoredRights();

    /** The broker's metadata is at least as new as the controllers' at the start of the read. */
    void handleCurrentMetadata();

    void handleTargetRights(RightsTable rights);

    /** {@link #isHeld} has changed. A late renewal follows an expiry. */
    void handleLeaseChange();

    /** A read that started after the expiry has failed, so the cause is no mere stall. */
    void handleLeaseLoss();
  }

  private static final long LEASE_NANOS = RightsTable.LEASE.toNanos();
  private static final long RENEWAL_INTERVAL_NANOS = LEASE_NANOS / 4;

  // Both are parts of the time in which an endpoint must renew its lease.
  private static final long QUORUM_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private final BrokerContext broker;
  private final Listener listener;
  private final SharedRead<Boolean> refreshes =
      new SharedRead<>(callback -> new Refresh(callback).start(), succeeded -> !succeeded);
  private long endNanos;
  private boolean held;
  private boolean renewing;

  /** Controllers on older metadata can lack changes, so a new run also waits for the targets. */
  private boolean hasReadWitnessQuorum;

  RightsLease(BrokerContext broker, Listener listener) {
    this.broker = broker;
    this.listener = listener;
    this.endNanos = broker.eventLoop().getTimeNanos();
  }

  void startRenewals() {
    broker
        .eventLoop()
        .scheduleRepeating(broker.config().getHeartbeatIntervalNanos(), this::renewIfDue);
  }

  /** Returns the result of the last {@link #checkExpiry} or renewal. */
  boolean isHeld() {
    return held;
  }

  /** Reads the clock, since no timer has run during a pause of the process. */
  boolean hasTimeLeft() {
    return endNanos - broker.eventLoop().getTimeNanos() > 0;
  }

  void checkExpiry() {
    if (held && !hasTimeLeft()) {
      held = false;
      listener.handleLeaseChange();
    }
  }

  /** Reports whether a read that starts after this call has succeeded. */
  void renewLease(Consumer<Boolean> callback) {
    refreshes.readValue(callback);
  }

  void renewIfDue() {
    checkExpiry();
    long remainingNanos = endNanos - broker.eventLoop().getTimeNanos();
    if (!renewing && remainingNanos <= LEASE_NANOS - RENEWAL_INTERVAL_NANOS) {
      renewing = true;
      renewLease(_ -> renewing = false);
    }
  }

  private void extendLease(long startNanos) {
    checkExpiry();
    if (startNanos + LEASE_NANOS - endNanos > 0) {
      endNanos = startNanos + LEASE_NANOS;
    }
    if (!held && hasTimeLeft()) {
      held = true;
      listener.handleLeaseChange();
    }
  }

  /** One read. Answers after its timeout still extend the lease. */
  private final class Refresh {
    private final Consumer<Boolean> callback;
    private final long startNanos = broker.eventLoop().getTimeNanos();
    private final List<Cancellable> timers = new ArrayList<>();
    private final Set<String> askedTargetIds = new HashSet<>();
    private final List<NodeMetadata> answeredTargets = new ArrayList<>();
    private int pendingCallCount = 1;
    private boolean hasControllerAnswer;
    private boolean ended;

    Refresh(Consumer<Boolean> callback) {
      this.callback = callback;
    }

    void start() {
      timers.add(broker.eventLoop().schedule(QUORUM_WAIT_NANOS, this::askTargets));
      timers.add(broker.eventLoop().schedule(REFRESH_TIMEOUT_NANOS, () -> end(false)));
      broker.controllers().refreshMetadata(this::handleControllerResult);
    }

    private void handleControllerResult(Result result) {
      hasControllerAnswer = result instanceof Result.ClusterDescribed;
      if (hasControllerAnswer) {
        listener.handleCurrentMetadata();
      }
      if (!ended && !(hasControllerAnswer && hasReadWitnessQuorum)) {
        askTargets();
      }
      finishCall();
    }

    private void askTargets() {
      RightsTable stored = listener.getStoredRights();
      for (NodeMetadata target : listWitnesses()) {
        if (askedTargetIds.add(target.info().nodeId())) {
          pendingCallCount++;
          var command =
              new ReadTargetRights(
                  target.info().diskId(), stored.version(), stored.computeFingerprint());
          broker
              .targets()
              .getTarget(target.info().nodeId())
              .getLink()
              .call(command, LEASE_NANOS, result -> handleTargetResult(target, result));
        }
      }
    }

    private void handleTargetResult(NodeMetadata target, Result result) {
      if (result instanceof Result.RightsRead read) {
        listener.handleTargetRights(read.rights());
        answeredTargets.add(target);
      } else if (result instanceof Result.Failure(ErrorCode code, _)
          && code == ErrorCode.PRECONDITION_FAILED
          && broker.metadata().getFeatureLevel() < RightsTable.LEASE_FEATURE_LEVEL) {
        // The target has an earlier release. At this level, a change waits for every broker.
        answeredTargets.add(target);
      }
      finishCall();
    }

    private void finishCall() {
      pendingCallCount--;
      boolean hasWitnessQuorum = RightsWitnesses.isQuorum(answeredTargets);
      hasReadWitnessQuorum |= hasWitnessQuorum;
      if (hasWitnessQuorum
          || (hasControllerAnswer && (hasReadWitnessQuorum || hasAnswersOfRunningTargets()))) {
        extendLease(startNanos);
        end(true);
      } else if (pendingCallCount == 0) {
        end(false);
      }
    }

    private boolean hasAnswersOfRunningTargets() {
      return listWitnesses().stream()
          .allMatch(
              target -> target.status() == NodeStatus.DOWN || answeredTargets.contains(target));
    }

    private List<NodeMetadata> listWitnesses() {
      return RightsWitnesses.listWitnesses(broker.metadata().getNodes());
    }

    private void end(boolean succeeded) {
      if (!ended) {
        ended = true;
        timers.forEach(Cancellable::cancel);
        if (!succeeded && startNanos - endNanos >= 0) {
          listener.handleLeaseLoss();
        }
        callback.accept(succeeded);
      }
    }
  }
}
