package io.orderbus.client.internal;

import io.orderbus.client.RejectReason;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The sessions of a producer's current epoch. It transmits through the selected one, and only while
 * that is ready, which is the proof of a quorum.
 */
final class ProducerSender implements BrokerSelector.Sessions {
  /** A selected session that gives no acknowledgement for this long is replaced. */
  private static final long MIN_STALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * How long a batch of 1 MiB or more may take from its broker to the targets. A smaller one gets
   * its fraction. A stalled broker is still left within the 5 s of a failover.
   */
  private static final long MAX_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_STALL_TIMEOUT_FACTOR = 16;

  /** Lets a broker of each zone look for a lost acknowledgement in the object store. */
  private static final long SEARCH_TICK_COUNT =
      TimeUnit.SECONDS.toNanos(2) / ClientContext.TICK_NANOS;

  private static final int HEARTBEATS_PER_SESSION_TIMEOUT = 8;

  /** Protects an idle producer from eviction, even if one heartbeat is lost. */
  private static final long MAX_HEARTBEAT_INTERVAL_NANOS =
      Limits.PRODUCER_IDLE_TIMEOUT.toNanos() / 3;

  private final EventLoop eventLoop;
  private final Route route;
  private final String producerName;
  private final long writeTimeoutNanos;

  private final boolean hasSessionTimeout;
  private final long heartbeatIntervalNanos;

  private final ApplicationLiveness liveness;
  private final WritePipeline pipeline;
  private final BrokerSelector selector;
  private final DeniedSessions deniedSessions;
  private final SessionRenewal renewal;
  private final DeferredTask transmitTask;

  /** Gets the cause of the wait, before the first transmission through a newly ready session. */
  private final Consumer<RejectReason> onResume;

  /** The specific causes that connected brokers have given since a session was last ready. */
  private final Map<BrokerLink, RejectReason> suspensionCauses = new LinkedHashMap<>();

  /** Brokers that have a quorum, but take no batches now. Moving would only evade fair sharing. */
  private final Set<BrokerLink> overloadedBrokers = new HashSet<>();

  /** Brokers whose session is not ready until they have read the object store. */
  private final Set<BrokerLink> searchingBrokers = new HashSet<>();

  private long searchTickCount;
  private int routeChangeCount;
  private boolean transmissionEnabled;
  private boolean resuming;
  private RejectReason resumeCause = RejectReason.UNAVAILABLE;
  private long heartbeatNanos;
  private long waitingSinceNanos;
  private long lastAckNanos;
  private int stallTimeoutFactor = 1;
  private boolean ackedSinceTick;

  ProducerSender(
      EventLoop eventLoop,
      Route route,
      String producerName,
      long writeTimeoutNanos,
      int sessionTimeoutMillis,
      ApplicationLiveness liveness,
      WritePipeline pipeline,
      Consumer<RejectReason> onResume) {
    this.onResume = onResume;
    this.eventLoop = eventLoop;
    this.route = route;
    this.producerName = producerName;
    this.writeTimeoutNanos = writeTimeoutNanos;
    this.lastAckNanos = eventLoop.getTimeNanos() - writeTimeoutNanos;
    this.hasSessionTimeout = sessionTimeoutMillis > 0;
    this.heartbeatIntervalNanos =
        hasSessionTimeout
            ? Math.min(
                MAX_HEARTBEAT_INTERVAL_NANOS,
                TimeUnit.MILLISECONDS.toNanos(sessionTimeoutMillis)
                    / HEARTBEATS_PER_SESSION_TIMEOUT)
            : MAX_HEARTBEAT_INTERVAL_NANOS;
    this.heartbeatNanos = eventLoop.getTimeNanos();
    this.liveness = liveness;
    this.pipeline = pipeline;
    this.selector = new BrokerSelector(eventLoop, route, this);
    this.deniedSessions = new DeniedSessions(selector, this, eventLoop.getTimeNanos());
    this.renewal =
        new SessionRenewal(
            route, producerName, TimeUnit.MILLISECONDS.toNanos(sessionTimeoutMillis));
    this.transmitTask = new DeferredTask(eventLoop, this::transmitBatches);
  }

  /** Starts sessions for the pipeline's epoch. */
  void start() {
    transmissionEnabled = true;
    searchTickCount = 0;
    stallTimeoutFactor = 1;
    selector.start();
  }

  /** Transmits nothing more in this epoch. The sessions stay, and deliver its end. */
  void disableTransmission() {
    transmissionEnabled = false;
  }

  void stop() {
    selector.stop();
  }

  /** Transmits what is possible at the end of this iteration, so that writes are coalesced. */
  void requestTransmission() {
    transmitTask.request();
  }

  /** Returns whether no write, session timeout or choice of a broker is pending. */
  boolean isIdle() {
    return pipeline.isEmpty() && !hasSessionTimeout && (isDormant() || selector.isStable());
  }

  /**
   * Lets a producer without a write or a session timeout {@link BrokerSelector#beginDormancy}.
   *
   * @param mayKeepSearching whether it stays active while it is trying the brokers that it reaches
   */
  void beginDormancy(boolean mayKeepSearching) {
    boolean isSearching = !hasReadyBroker() && selector.hasSessions();
    if (allowsStandby() && !hasSessionTimeout && !(isSearching && mayKeepSearching)) {
      selector.beginDormancy();
    }
  }

  boolean isDormant() {
    return selector.isDormant();
  }

  /** Ends a period in which the producer has had few ticks, or has been dormant. */
  void handleIdleEnd() {
    if (pipeline.isEmpty()) {
      waitingSinceNanos = eventLoop.getTimeNanos();
    }
    selector.endDormancy();
  }

  boolean hasReadyBroker() {
    return selector.getSelected() != null;
  }

  /** Returns the share that the selected broker has reported recently, or 0. */
  long getShareBytesPerSecond(long nowNanos) {
    BrokerLink broker = selector.getSelected();
    return broker == null ? 0 : broker.getShareBytesPerSecond(nowNanos);
  }

  /** Returns whether the epoch has waited too long for the object store to become ready. */
  boolean isSearchOverdue() {
    return searchTickCount >= SEARCH_TICK_COUNT;
  }

  /** Returns the cause of the last suspension, if a broker gave a specific one. */
  Optional<RejectReason> findSuspensionCause() {
    return suspensionCauses.values().stream().findFirst();
  }

  /** Returns why writes have not been transmitted or acknowledged. */
  RejectReason getDelayCause() {
    BrokerLink broker = selector.getSelected();
    if (broker == null) {
      return findSuspensionCause().orElse(RejectReason.UNAVAILABLE);
    }
    boolean progressing =
        transmissionEnabled
            && stallTimeoutFactor == 1
            && eventLoop.getTimeNanos() - lastAckNanos < writeTimeoutNanos / 4 * 3;
    return progressing || overloadedBrokers.contains(broker)
        ? RejectReason.OVERLOADED
        : RejectReason.UNAVAILABLE;
  }

  void handleReady(BrokerLink broker) {
    resumeCause = findSuspensionCause().orElse(resumeCause);
    suspensionCauses.clear();
    searchingBrokers.remove(broker);
    searchTickCount = 0;
    deniedSessions.removeSession(broker);
    boolean wasThrottled = overloadedBrokers.remove(broker) && selector.isSelected(broker);
    if (wasThrottled) {
      resumeCause = RejectReason.OVERLOADED;
    }
    long previousWaitingSinceNanos = waitingSinceNanos;
    selector.setAvailable(broker, true);
    if (selector.isSelected(broker)) {
      handleSelectionChange();
    }
    // A follower that cannot forward drops every batch, and is ready again each time.
    if (wasThrottled && selector.isSelected(broker)) {
      waitingSinceNanos = previousWaitingSinceNanos;
    }
  }

  void handleSuspended(BrokerLink broker, SuspendReason reason) {
    if (reason == SuspendReason.SEARCHING) {
      searchingBrokers.add(broker);
      selector.setReading(broker);
      return;
    }
    searchingBrokers.remove(broker);
    boolean overloaded = reason == SuspendReason.OVERLOADED;
    if (overloaded) {
      overloadedBrokers.add(broker);
      pipeline.getWindow().handleOverload();
    }
    switch (reason) {
      case NO_SPACE -> suspensionCauses.put(broker, RejectReason.NO_SPACE);
      case PERMISSION_DENIED -> {
        suspensionCauses.put(broker, RejectReason.PERMISSION_DENIED);
        deniedSessions.addSession(broker);
      }
      default -> suspensionCauses.remove(broker);
    }
    selector.setAvailable(broker, overloaded);
  }

  void handleAck() {
    ackedSinceTick = true;
    stallTimeoutFactor = 1;
    renewal.recordConfirmation();
    if (pipeline.canTransmit()) {
      requestTransmission();
    }
  }

  /**
   * Demotes the broker through which a write has missed its deadline. Late acknowledgements extend
   * the stall timeout beyond the write timeout, and each new epoch restarts it.
   */
  void handleWriteTimeout() {
    if (transmissionEnabled) {
      selector.demoteSelected();
    }
  }

  void handleLinkChange(BrokerLink broker) {
    if (!broker.isConnected()) {
      suspensionCauses.remove(broker);
    }
    selector.handleLinkChange(broker);
  }

  /** Replaces a stalled session. The stall timeout starts after the recent {@code latencyNanos}. */
  void handleTick(long nowNanos, long latencyNanos) {
    BrokerLink broker = selector.getSelected();
    boolean idle = transmissionEnabled && pipeline.isEmpty();
    if (broker == null && !searchingBrokers.isEmpty()) {
      searchTickCount++;
    }
    if (ackedSinceTick) {
      lastAckNanos = nowNanos;
    }
    if (broker == null || idle || ackedSinceTick || isUploadingInTime(broker, nowNanos)) {
      waitingSinceNanos = nowNanos;
      ackedSinceTick = false;
    } else if (nowNanos - waitingSinceNanos >= latencyNanos + getStallTimeoutNanos()) {
      // The timeout grows, so that a session whose broker searches a long log can finish.
      stallTimeoutFactor = Math.min(2 * stallTimeoutFactor, MAX_STALL_TIMEOUT_FACTOR);
      selector.demoteBroker(broker);
    }
    if (routeChangeCount != route.getChangeCount()) {
      routeChangeCount = route.getChangeCount();
      selector.endDemotions();
    }
    selector.updateSessions();
    retryDeniedSessions(nowNanos);
    if (isHeartbeatDue(nowNanos)) {
      sendHeartbeat(nowNanos);
    }
    if (broker != null && pipeline.getWindow().advanceSlowStart()) {
      requestTransmission();
    }
  }

  @Override
  public boolean allowsStandby() {
    return transmissionEnabled && pipeline.isEmpty();
  }

  @Override
  public boolean delaysWrites() {
    return true;
  }

  @Override
  public void attach(BrokerLink broker) {
    searchingBrokers.remove(broker);
    sendSessionMessage(
        broker, route.createAttachment(producerName, pipeline.getTransmittedWrites()));
  }

  @Override
  public void detach(BrokerLink broker) {
    overloadedBrokers.remove(broker);
    searchingBrokers.remove(broker);
    sendSessionMessage(
        broker, new ClientMessage.DetachProducer(route.getStreamId(), pipeline.getProducerEpoch()));
  }

  @Override
  public void handleSelectionChange() {
    waitingSinceNanos = eventLoop.getTimeNanos();
    if (hasSessionTimeout) {
      sendHeartbeat(waitingSinceNanos);
    }
    resuming = true;
    if (!pipeline.isEmpty()) {
      pipeline.getWindow().beginSlowStart();
    }
    pipeline.getWindow().rewind();
    requestTransmission();
  }

  private void sendSessionMessage(BrokerLink broker, ClientMessage message) {
    if (!isDormant()) {
      broker.send(message);
    } else if (broker.isConnected()) {
      broker.sendWhileIdle(message);
    }
  }

  private boolean isHeartbeatDue(long nowNanos) {
    return nowNanos - heartbeatNanos >= heartbeatIntervalNanos;
  }

  /** Returns whether the oldest batch is on its way, and will reach the broker before it is due. */
  private boolean isUploadingInTime(BrokerLink broker, long nowNanos) {
    return transmissionEnabled
        && broker
            .getUploadMonitor()
            .isArrivingWithin(
                pipeline.getWindow().getOldestEndPosition(),
                pipeline.getRemainingNanos(nowNanos),
                nowNanos);
  }

  /** The first timeout leaves half of the write timeout to the next session. */
  private long getStallTimeoutNanos() {
    long transferNanos =
        Math.min(
            MAX_TRANSFER_NANOS,
            MAX_TRANSFER_NANOS * pipeline.getOldestBatchLength() / Limits.MAX_RECORD_BYTES);
    long timeoutNanos = Math.max(route.getDelayFactor() * MIN_STALL_TIMEOUT_NANOS, transferNanos);
    return stallTimeoutFactor * Math.min(timeoutNanos, writeTimeoutNanos / 2);
  }

  /** Asks often enough that a right which has returned fails no write and no heartbeat. */
  private void retryDeniedSessions(long nowNanos) {
    long intervalNanos = Math.min(DeniedSessions.IDLE_INTERVAL_NANOS, heartbeatIntervalNanos);
    if (!pipeline.isEmpty()) {
      intervalNanos = Math.min(intervalNanos, writeTimeoutNanos / 8);
    }
    deniedSessions.restartIfDue(nowNanos, intervalNanos);
    // A broker without a quorum admits a session without an answer.
    if (!suspensionCauses.isEmpty()
        && deniedSessions.hasNoDenialWithin(nowNanos, MIN_STALL_TIMEOUT_NANOS)) {
      suspensionCauses.values().removeIf(cause -> cause == RejectReason.PERMISSION_DENIED);
    }
  }

  private void transmitBatches() {
    BrokerLink broker = selector.getSelected();
    if (!transmissionEnabled || broker == null || overloadedBrokers.contains(broker)) {
      return;
    }
    if (resuming) {
      resuming = false;
      onResume.accept(resumeCause);
      resumeCause = RejectReason.UNAVAILABLE;
    }
    // After a pause of this process, writes that are overdue stay queued for the tick to reject.
    if (!transmissionEnabled || pipeline.isDue(eventLoop.getTimeNanos())) {
      return;
    }
    while (pipeline.canTransmit()) {
      if (!broker.isWritable()) {
        broker.requestWhenWritable(transmitTask);
        return;
      }
      pipeline.transmitNext(broker);
    }
  }

  /** A suspended producer uses all its sessions, since the owner's timer may still be running. */
  private void sendHeartbeat(long nowNanos) {
    if (!liveness.isAlive(nowNanos)) {
      return;
    }
    heartbeatNanos = nowNanos;
    ClientMessage heartbeat =
        new ClientMessage.ProducerHeartbeat(route.getStreamId(), pipeline.getProducerEpoch());
    BrokerLink selected = selector.getSelected();
    if (selected == null) {
      if (isDormant()) {
        selector.attachNextBroker();
      }
      selector.forEachAttached(broker -> sendSessionMessage(broker, heartbeat));
    } else if (hasSessionTimeout) {
      selected.send(heartbeat);
      renewal.handleHeartbeat(selected, pipeline.getProducerEpoch());
    } else {
      selected.sendWhileIdle(heartbeat);
    }
  }
}
