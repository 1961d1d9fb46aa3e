package io.orderbus.broker.path;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.PathStatus.LateRoutes;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Link;
import io.orderbus.transport.LinkMeter;
import io.orderbus.transport.Network;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** The links to the members of this broker's ensemble, with the event loops at both ends. */
final class SendPath implements Path {
  private static final double MEMBERS_PER_REMOTE_MEMBER =
      Segment.MAX_ENSEMBLE_SIZE / (Segment.MAX_ENSEMBLE_SIZE - 1.0);

  /** An overload does not lower the rate that the broker commits to this fraction. */
  private static final double DEGRADED_RATE_FRACTION = 0.75;

  private final BrokerContext broker;
  private final Network network;
  private final Supplier<List<Link>> getRemoteLinks;
  private final Function<Link, Probe> createProbe;
  private final TickClock clock;
  private final TargetPool targets;
  private final SyncTimeouts timeouts;
  private long sampleNanos;
  private long sampleSentBytes;

  /** All that the sockets have accepted, which includes local traffic. */
  private double sentBytesPerSecond;

  /** What has arrived in the other zones, scaled to a whole ensemble. */
  private double deliveredBytesPerSecond;

  private long sampleCommittedBytes;
  private double committedBytesPerSecond;

  /** The value of {@code committedBytesPerSecond} before the congestion. */
  private double timelyBytesPerSecond;

  private boolean degraded;
  private boolean late;
  private boolean congested;
  private long congestionNanos;

  /**
   * When the send queues of a quorum last had space. Entries wait in the log for a full queue, and
   * keepalives do not.
   */
  private long writableNanos;

  SendPath(
      BrokerContext broker,
      Network network,
      Supplier<List<Link>> getRemoteLinks,
      Function<Link, Probe> createProbe) {
    this.getRemoteLinks = getRemoteLinks;
    this.broker = broker;
    this.network = network;
    this.createProbe = createProbe;
    this.clock = broker.clock();
    this.targets = broker.targets();
    this.timeouts = SyncTimeouts.of(broker.config());
    this.sampleNanos = broker.eventLoop().getTimeNanos();
  }

  /** {@code brokerBytesPerSecond} is what the brokers of the other zones get from this one. */
  void handleTick(double brokerBytesPerSecond) {
    updateRates(brokerBytesPerSecond);
    if (!targets.hasBlockedQuorum()) {
      writableNanos = clock.getTimeNanos();
    }
    late =
        targets.getQuorumDelayNanos(Target::getPathDelayNanos) >= timeouts.congestedNanos()
            || clock.hasElapsed(timeouts.congestedNanos(), writableNanos);
    // A connection that times out again and again has no delay just after each reconnection, and
    // neither has an idle substitute. So while entries wait, weaker evidence prolongs a congestion.
    boolean isBacklogged = congested && hasBacklog();
    if (late
        || (congested && targets.getMembers().isEmpty())
        || (isBacklogged && targets.hasLatePath(timeouts.congestedNanos()))) {
      congested = true;
      congestionNanos = clock.getTimeNanos();
    }
    long durationNanos = isBacklogged ? timeouts.failedNanos() / 2 : timeouts.slowNanos();
    congested &= !clock.hasElapsed(durationNanos, congestionNanos);
    if (!congested) {
      timelyBytesPerSecond = committedBytesPerSecond;
    }
    degraded =
        congested && (degraded || (hasCommitRateFallen() && findLateRoutes() != LateRoutes.NONE));
  }

  /**
   * Returns whether this congestion is a fault of the route, which needs no comparison of rates: no
   * loaded broker could pass a test at three times a hot owner's rate.
   */
  boolean isDegraded() {
    return degraded;
  }

  /**
   * Returns the routes on which the connections for reads are late, although they carry no entries
   * and the event loop explains little of the delay.
   */
  LateRoutes findLateRoutes() {
    // The window of a connection limits a hot owner from about half the delay of a congestion.
    long minRoundTripNanos = timeouts.congestedNanos() / 2;
    if (!congested
        || broker.loopMonitor().getDelayNanos() >= timeouts.congestedNanos() / 10
        || targets.getQuorumDelayNanos(SendPath::getIdleRoundTripNanos) < minRoundTripNanos) {
      return LateRoutes.NONE;
    }
    boolean isLateWithinZone =
        targets.getMembers().stream()
            .filter(member -> member.getZone().equals(broker.self().zone()))
            .anyMatch(member -> getIdleRoundTripNanos(member) >= minRoundTripNanos);
    List<Link> brokerLinks = getRemoteLinks.get();
    boolean isLateToBrokers =
        brokerLinks.stream()
                .filter(link -> link.getMeter().getSteadyRoundTripNanos() >= minRoundTripNanos)
                .count()
            >= Math.clamp(brokerLinks.size(), 1, 2);
    return isLateWithinZone && isLateToBrokers ? LateRoutes.ALL : LateRoutes.TO_QUORUM;
  }

  private boolean hasCommitRateFallen() {
    return committedBytesPerSecond < DEGRADED_RATE_FRACTION * timelyBytesPerSecond;
  }

  private static long getIdleRoundTripNanos(Target target) {
    return target.getBackgroundLink().getMeter().getSteadyRoundTripNanos();
  }

  /** Returns the rate by which the controllers compare the brokers. */
  long getTotalBytesPerSecond() {
    // Local traffic does not load the path, but it does load the event loop.
    boolean isLoopLimit = broker.loopMonitor().isSaturated() && !hasBacklog();
    return (long) (isLoopLimit ? sentBytesPerSecond : deliveredBytesPerSecond);
  }

  @Override
  public boolean isLate() {
    return late;
  }

  @Override
  public boolean isCongested() {
    return congested;
  }

  /** Includes local traffic, which may share the bottleneck. */
  @Override
  public long getBytesPerSecond() {
    return (long) Math.max(sentBytesPerSecond, deliveredBytesPerSecond) / Segment.MAX_ENSEMBLE_SIZE;
  }

  @Override
  public List<Probe> listProbes() {
    return targets.getMembers().stream()
        .map(Target::getLink)
        .filter(link -> link.isConnected() && !congested)
        .map(createProbe)
        .map(this::skipUnderLoad)
        .toList();
  }

  @Override
  public int getRequiredLinkCount() {
    return Segment.QUORUM;
  }

  /** Real traffic is as good a proof, and padding would add to it. */
  private Probe skipUnderLoad(Probe probe) {
    return (bytesPerSecond, callback) -> {
      if (deliveredBytesPerSecond >= Segment.MAX_ENSEMBLE_SIZE * bytesPerSecond) {
        callback.accept(true);
      } else {
        probe.start(bytesPerSecond, callback);
      }
    };
  }

  /** Returns whether the uncommitted entries take {@code slowNanos} at the delivered rate. */
  private boolean hasBacklog() {
    return Segment.MAX_ENSEMBLE_SIZE * broker.cache().getUncommittedBytes()
        > deliveredBytesPerSecond * timeouts.slowNanos() / 1e9;
  }

  private void updateRates(double brokerBytesPerSecond) {
    long elapsedNanos = broker.eventLoop().getTimeNanos() - sampleNanos;
    long sentBytes = network.getSentBytes() - sampleSentBytes;
    sampleNanos += elapsedNanos;
    sampleSentBytes += sentBytes;
    sentBytesPerSecond = LinkMeter.smoothRate(sentBytesPerSecond, sentBytes, elapsedNanos);
    long committedBytes =
        broker.cache().getOrderedBytes()
            - broker.cache().getUncommittedBytes()
            - sampleCommittedBytes;
    sampleCommittedBytes += committedBytes;
    committedBytesPerSecond =
        LinkMeter.smoothRate(committedBytesPerSecond, committedBytes, elapsedNanos);
    double remoteBytesPerSecond = brokerBytesPerSecond;
    double forwardedBytesPerSecond = 0;
    for (Target member : targets.getMembers()) {
      double bytesPerSecond = member.getLink().getMeter().getSendBytesPerSecond();
      if (!member.getZone().equals(broker.self().zone())) {
        remoteBytesPerSecond += bytesPerSecond;
      } else if (targets.getForwardingPolicy().isBrokerLoaded()) {
        forwardedBytesPerSecond = Segment.MAX_ENSEMBLE_SIZE * bytesPerSecond;
      }
    }
    deliveredBytesPerSecond =
        Math.max(MEMBERS_PER_REMOTE_MEMBER * remoteBytesPerSecond, forwardedBytesPerSecond);
  }
}
