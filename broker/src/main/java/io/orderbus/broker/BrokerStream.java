package io.orderbus.broker;

import io.orderbus.broker.follower.Follower;
import io.orderbus.broker.follower.PeerPool;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.owner.command.NamedReaders;
import io.orderbus.broker.owner.takeover.LossAssessment;
import io.orderbus.broker.read.FetchBudget;
import io.orderbus.broker.read.GapFinder;
import io.orderbus.broker.read.LogReader;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.role.StreamTimer;
import io.orderbus.broker.role.TickScheduler;
import io.orderbus.broker.session.ServedStream;
import io.orderbus.broker.session.StreamClients;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.ClientMessage.RouteChanged;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.protocol.statistics.StreamStatistics.Acknowledgements;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One stream on one broker: its log, its clients, and the broker's role in the current epoch. */
final class BrokerStream implements ServedStream {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerStream.class);

  /** How long a broker keeps a stream that it does not serve. Exceeds each forwarded command. */
  private static final long UNUSED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final ReportedProblem SLOW_FOLLOWER =
      ReportedProblem.ofNode(
          Problem.Kind.BROKER_SLOW,
          "gets the entries of other owners late, so their readers use other brokers.",
          "Check its processor, and the bandwidth and packet loss of the network to it.");

  private final PeerPool peers;
  private final StreamClients clients;
  private final StreamContext context;
  private final StreamMonitor monitor;

  private final OffloadLag offloadLag;

  private StreamMetadata metadata;
  private StreamRole role;

  /** Whether this broker follows the stream even without clients, as its zone's warm standby. */
  private boolean standby;

  private boolean draining;

  private long useNanos;
  private boolean used;

  /** Creates a stream that has no owner until {@link #setMetadata}. */
  BrokerStream(
      BrokerContext broker,
      PeerPool peers,
      FetchBudget fetchBudget,
      TickScheduler<BrokerStream> ticks,
      OwnedStreams ownedStreams,
      int streamId) {
    this.peers = peers;
    metadata = new StreamMetadata(streamId, "#" + streamId, 0, "", 0, List.of(), 0, 0, 0);
    EventLoop eventLoop = broker.eventLoop();
    StreamTimer timer = ticks.createTimer(this);
    clients =
        new StreamClients(
            eventLoop,
            broker.counters().getFairShareMeter(),
            timer,
            () -> ownedStreams.updateOwner(streamId));
    StreamLog log = new StreamLog(streamId, broker.cache(), eventLoop.getAllocator(), clients);
    LogReader reader =
        new LogReader(
            log,
            () -> metadata,
            eventLoop,
            broker.targets(),
            broker.archive(),
            new GapFinder(
                log,
                () -> metadata,
                broker.metadata(),
                broker.targets(),
                broker.controllers(),
                timer::requestTick),
            broker.unreadableHistory(),
            broker.scheduler(),
            fetchBudget,
            broker.tuning().fetchBytes(),
            broker.tuning().readsTrimmedEntries());
    context = new StreamContext(broker, () -> metadata, log, reader, clients, timer);
    offloadLag = new OffloadLag(log, reader);
    monitor = new StreamMonitor(context);
    role = new Follower(context, peers, this::isFollowerNeeded);
  }

  @Override
  public StreamContext getContext() {
    return context;
  }

  @Override
  public StreamRole getRole() {
    return role;
  }

  @Override
  public StreamClients getClients() {
    return clients;
  }

  /** Reports the problems of this broker's role. */
  void reportProblems(Consumer<ReportedProblem> sink) {
    if (role instanceof Owner owner) {
      owner.reportProblems(sink);
      monitor.reportProblems(sink);
    } else if (role instanceof LossAssessment assessment) {
      assessment.reportProblems(sink);
    } else if (role.isLagging() && clients.getAvailability() != Availability.UNAVAILABLE) {
      // A follower without a working owner lacks entries for a reason that others report.
      sink.accept(SLOW_FOLLOWER);
    }
  }

  /** Returns whether a heartbeat or a condition may have to name the stream for a problem. */
  boolean hasProblem() {
    if (role instanceof LossAssessment
        || (role instanceof Owner owner
            && (owner.lacksSpace() || !owner.getDamagedTargetIds().isEmpty()))) {
      return true;
    }
    List<ReportedProblem> problems = new ArrayList<>();
    reportProblems(problems::add);
    return !problems.isEmpty();
  }

  boolean isOwnedOrFollowed() {
    return metadata.version() > 0 && (role instanceof Owner || isFollowerNeeded());
  }

  /** Returns nothing for a stream that this broker neither owns nor has served. */
  Optional<StreamStatistics> collectStatistics(long nowMicros) {
    boolean isOwned = role instanceof Owner;
    Acknowledgements acknowledgements = clients.getAcknowledgements();
    if (metadata.version() == 0
        || (!isOwned && clients.isEmpty() && acknowledgements.recordCount() == 0)) {
      return Optional.empty();
    }
    var lag = offloadLag.updateLag(metadata.offloadedOffset(), nowMicros);
    if (isOwned) {
      offloadLag.replaceGuess();
    }
    return Optional.of(
        new StreamStatistics(
            metadata.streamId(),
            metadata.name(),
            isOwned,
            clients.getAvailability() == Availability.AVAILABLE,
            context.log().getCommitOffset(),
            lag,
            clients.getProducerCount(),
            acknowledgements,
            clients.getReaderCount(),
            clients.computeReaderLag(context.log(), nowMicros),
            isOwned ? NamedReaders.collectStatistics(context) : List.of()));
  }

  /** Requests a tick, and restarts the time after which an unused stream is discarded. */
  void recordUse() {
    used = true;
    context.timer().requestTick();
  }

  void handleTick() {
    role.update();
    clients.updateSubscriptions();
    monitor.sampleProgress(role instanceof Owner owner ? owner : null);
    if (used) {
      useNanos = context.broker().clock().getTimeNanos();
    }
    used = isNeeded();
  }

  /** A stream that has acknowledged records stays, so that its counters never fall. */
  boolean isDiscardable() {
    return !used
        && clients.getAcknowledgements().recordCount() == 0
        && context.timer().hasElapsed(UNUSED_TIMEOUT_NANOS, useNanos);
  }

  /** Returns the open segment's members, if this broker owns or follows the stream. */
  List<Member> getUsedMembers() {
    boolean usesTargets =
        role instanceof Owner || (role instanceof Follower follower && follower.isFollowing());
    return usesTargets && !metadata.chain().isEmpty()
        ? metadata.chain().getLast().ensemble()
        : List.of();
  }

  void setMetadata(StreamMetadata newMetadata, boolean isStandby) {
    recordUse();
    if (newMetadata.offloadedOffset() != metadata.offloadedOffset()) {
      offloadLag.updateLag(
          newMetadata.offloadedOffset(), context.broker().controllers().getClock().getTimeMicros());
    }
    boolean isNewEpoch = newMetadata.epoch() != metadata.epoch();
    if (isNewEpoch) {
      role.close();
    }
    metadata = newMetadata;
    context.log().setOffloadedIndex(metadata.offloadedIndex());
    clients.setReadOnly(metadata.isMirror() || metadata.findAttribute(Gap.class).isPresent());
    context.reader().expireFetches();
    BrokerContext broker = context.broker();
    standby = isStandby;
    if (isNewEpoch) {
      boolean isInvolved = role instanceof Owner || metadata.isOwnedBy(broker.self());
      LOG.atLevel(isInvolved ? Level.INFO : Level.DEBUG)
          .log(
              "Stream {} has epoch={}, owner={}",
              metadata.name(),
              metadata.epoch(),
              metadata.ownerId());
      role =
          metadata.isOwnedBy(broker.self())
              ? createOwnerRole()
              : new Follower(context, peers, this::isFollowerNeeded);
    }
    // Clients follow a change of the brokers only within seconds, and this broker may be too slow
    // for that.
    boolean wasDraining = draining;
    draining =
        broker
            .metadata()
            .findNode(broker.self().nodeId())
            .filter(node -> node.status() == NodeStatus.DRAINING)
            .isPresent();
    if (isNewEpoch || (draining && !wasDraining)) {
      reportRouteChange();
    }
    role.update();
  }

  /** Stops all activity and releases the log. The clients see the stream as unavailable. */
  void close() {
    role.close();
    reportRouteChange();
    clients.closeAll();
    offloadLag.close();
    context.log().close();
    context.timer().close();
  }

  private void reportRouteChange() {
    clients.reportRouteChange(
        new RouteChanged(metadata.streamId(), context.broker().metadata().getVersion()));
  }

  private StreamRole createOwnerRole() {
    return metadata.isLossAccepted() ? new LossAssessment(context) : new Owner(context);
  }

  private boolean isNeeded() {
    return !(role instanceof Follower) || isFollowerNeeded();
  }

  private boolean isFollowerNeeded() {
    return standby || !clients.isEmpty();
  }
}
