package io.orderbus.broker.session;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.orderbus.broker.log.Producer;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.FairShareMeter;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.role.StreamTimer;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.ClientMessage.RouteChanged;
import io.orderbus.protocol.statistics.StreamStatistics.Acknowledgements;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes one stream's commits and availability to its producer sessions and subscriptions. */
public final class StreamClients implements StreamLog.Listener, StreamRole.Listener {
  /** The readers of this many connections get each commit at once. Further ones should spread. */
  private static final int MAX_PROMPT_CONNECTION_COUNT = 16;

  // The lists are copied on write, since a session can end while it handles an event.
  private final LongObjectMap<List<ProducerSession>> sessionsByEpoch = new LongObjectHashMap<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<Subscription> promptSubscriptions = new ArrayList<>();
  private final TimestampBound uncachedBound = new TimestampBound();
  private final EventLoop eventLoop;
  private final FairShareMeter fairShares;
  private final StreamTimer timer;
  private final Runnable onStateChange;
  private @Nullable SpreadDeliveries spreadDeliveries;
  private Availability availability = Availability.UNAVAILABLE;
  private boolean readOnly;

  /**
   * Changes with {@link #sessionsByEpoch}, and so invalidates the observers in the producer table.
   */
  private long sessionsVersion = 1;

  private long ackedRecordCount;
  private long slowRecordCount;
  private long latencySumMicros;

  /** The latency of the last late acknowledgement, or 0 if there is no recent one. */
  private long lateLatencyNanos;

  private long lateAckNanos;

  /** {@code onStateChange} runs after a change of the availability or of the open producers. */
  public StreamClients(
      EventLoop eventLoop, FairShareMeter fairShares, StreamTimer timer, Runnable onStateChange) {
    this.onStateChange = onStateChange;
    this.timer = timer;
    this.eventLoop = eventLoop;
    this.fairShares = fairShares;
  }

  public boolean isEmpty() {
    return sessionsByEpoch.isEmpty() && subscriptions.isEmpty();
  }

  @Override
  public void handleCommittedBatch(Producer producer, BatchReader batch, long baseOffset) {
    Producer.Observer observer = producer.findObserver(sessionsVersion);
    if (observer == null) {
      observer = combineSessions(getSessions(batch.getProducerEpoch()));
      producer.setObserver(sessionsVersion, observer);
    }
    observer.handleCommittedBatch(batch, baseOffset);
    if (lateLatencyNanos > 0) {
      recordLateCommit(batch);
    }
  }

  /** The producers of other brokers count too, since they share this stream's bottleneck. */
  private void recordLateCommit(BatchReader batch) {
    long nowNanos = eventLoop.getTimeNanos();
    if (nowNanos - lateAckNanos >= FairShareMeter.WINDOW_NANOS) {
      lateLatencyNanos = 0;
      return;
    }
    fairShares.recordCommit(
        batch.getStreamId(),
        batch.getProducerEpoch(),
        batch.getOriginalLength(),
        lateLatencyNanos,
        nowNanos);
  }

  @Override
  public void handleCommit(boolean producersChanged) {
    timer.requestTick();
    if (producersChanged) {
      onStateChange.run();
      updateOutdatedSessions();
    }
    promptSubscriptions.forEach(Subscription::handleCommit);
    if (spreadDeliveries != null) {
      spreadDeliveries.handleCommit();
    }
  }

  @Override
  public void handleAvailabilityChange(Availability newAvailability) {
    availability = newAvailability;
    onStateChange.run();
    updateSessions();
    updateSubscriptions();
  }

  /** Suspends the producers while the stream is a mirror, or its metadata has a gap. */
  public void setReadOnly(boolean isReadOnly) {
    if (readOnly != isReadOnly) {
      readOnly = isReadOnly;
      updateSessions();
    }
  }

  boolean isReadOnly() {
    return readOnly;
  }

  /** Reports to each reader whether this broker can deliver to it. */
  public void updateSubscriptions() {
    subscriptions.forEach(Subscription::updateStatus);
    Subscription slowest = findSlowestSubscription();
    if (slowest != null) {
      // This sets the bound when a stall begins, whether or not statistics are collected then.
      slowest.estimateNextTimestampMicros(uncachedBound);
    }
  }

  @Override
  public void handleAppendRefused(long producerEpoch) {
    getSessions(producerEpoch).forEach(ProducerSession::throttle);
  }

  /** Returns the number of producer epochs that have a session. */
  public int getProducerCount() {
    return sessionsByEpoch.size();
  }

  @Override
  public int getReaderCount() {
    return subscriptions.size();
  }

  public Acknowledgements getAcknowledgements() {
    return new Acknowledgements(ackedRecordCount, slowRecordCount, latencySumMicros);
  }

  /** Returns the lag of the reader that is the most records behind. */
  public Lag computeReaderLag(StreamLog log, long nowMicros) {
    Subscription slowest = findSlowestSubscription();
    return slowest == null
        ? Lag.NONE
        : new Lag(
            slowest.getLagRecordCount(),
            Math.max(0, nowMicros - slowest.estimateNextTimestampMicros(uncachedBound)));
  }

  private @Nullable Subscription findSlowestSubscription() {
    Subscription slowest = null;
    for (Subscription subscription : subscriptions) {
      if (subscription.getLagRecordCount() > (slowest == null ? 0 : slowest.getLagRecordCount())) {
        slowest = subscription;
      }
    }
    return slowest;
  }

  void recordAcknowledgements(long latencyMicros, int recordCount) {
    ackedRecordCount += recordCount;
    latencySumMicros += latencyMicros * recordCount;
    if (latencyMicros > Acknowledgements.SLOW_MICROS) {
      slowRecordCount += recordCount;
    }
    long latencyNanos = TimeUnit.MICROSECONDS.toNanos(latencyMicros);
    if (latencyNanos >= FairShareMeter.LATE_LATENCY_NANOS) {
      lateLatencyNanos = latencyNanos;
      lateAckNanos = eventLoop.getTimeNanos();
    }
  }

  /**
   * Stops every session and subscription. Each stays idle on its connection until the client ends
   * it.
   */
  public void closeAll() {
    sessionsByEpoch.values().stream()
        .flatMap(List::stream)
        .toList()
        .forEach(ProducerSession::close);
    List.copyOf(subscriptions).forEach(Subscription::close);
  }

  /** Sends {@code change} once to each connection that has a session or a subscription. */
  public void reportRouteChange(RouteChanged change) {
    Stream.concat(
            sessionsByEpoch.values().stream()
                .flatMap(List::stream)
                .map(ProducerSession::getConnection),
            subscriptions.stream().map(Subscription::getConnection))
        .distinct()
        .filter(connection -> connection.supports(RouteChanged.class))
        .forEach(connection -> connection.send(change));
  }

  public Availability getAvailability() {
    return availability;
  }

  void addSession(ProducerSession session) {
    List<ProducerSession> sessions = new ArrayList<>(getSessions(session.getProducerEpoch()));
    sessions.add(session);
    sessionsVersion++;
    sessionsByEpoch.put(session.getProducerEpoch(), List.copyOf(sessions));
  }

  void removeSession(ProducerSession session) {
    timer.requestTick();
    List<ProducerSession> sessions = new ArrayList<>(getSessions(session.getProducerEpoch()));
    sessions.remove(session);
    sessionsVersion++;
    if (sessions.isEmpty()) {
      sessionsByEpoch.remove(session.getProducerEpoch());
    } else {
      sessionsByEpoch.put(session.getProducerEpoch(), List.copyOf(sessions));
    }
  }

  boolean isCrowded() {
    return promptSubscriptions.size() >= MAX_PROMPT_CONNECTION_COUNT
        && promptSubscriptions.stream()
            .map(Subscription::getConnection)
            .distinct()
            .skip(MAX_PROMPT_CONNECTION_COUNT - 1)
            .findAny()
            .isPresent();
  }

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
    if (!subscription.getRequest().spread()) {
      promptSubscriptions.add(subscription);
      return;
    }
    if (spreadDeliveries == null) {
      spreadDeliveries = new SpreadDeliveries(eventLoop);
    }
    spreadDeliveries.addSubscription(subscription);
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
    promptSubscriptions.remove(subscription);
    if (spreadDeliveries != null) {
      spreadDeliveries.removeSubscription(subscription);
    }
    timer.requestTick();
  }

  private static Producer.Observer combineSessions(List<ProducerSession> sessions) {
    return switch (sessions.size()) {
      case 0 -> Producer.Observer.NONE;
      case 1 -> sessions.getFirst();
      default ->
          (batch, baseOffset) ->
              sessions.forEach(session -> session.handleCommittedBatch(batch, baseOffset));
    };
  }

  private List<ProducerSession> getSessions(long producerEpoch) {
    List<ProducerSession> sessions = sessionsByEpoch.get(producerEpoch);
    return sessions == null ? List.of() : sessions;
  }

  /** Thousands of producers can open or close in turn, and each changes only its own sessions. */
  private void updateOutdatedSessions() {
    List<ProducerSession> outdated = new ArrayList<>();
    for (List<ProducerSession> sessions : sessionsByEpoch.values()) {
      for (int index = 0; index < sessions.size(); index++) {
        if (!sessions.get(index).isUpToDate()) {
          outdated.add(sessions.get(index));
        }
      }
    }
    outdated.forEach(ProducerSession::update);
  }

  private void updateSessions() {
    sessionsByEpoch.values().stream()
        .flatMap(List::stream)
        .toList()
        .forEach(ProducerSession::update);
  }
}
