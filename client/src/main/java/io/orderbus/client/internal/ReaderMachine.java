package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.RecordReader;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.ClientMessage.SubscriptionState;
import io.orderbus.protocol.message.Result.EndOffset;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The subscriptions of one reader. It verifies each entry, drops the duplicates that overlapping
 * subscriptions deliver, and grants credit as the application consumes.
 */
final class ReaderMachine
    implements SessionTable.Participant, BrokerSelector.Sessions, ReaderHandle.Machine {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderMachine.class);

  /** The reader fails after this many invalid entries in a row, each from the next broker. */
  private static final int MAX_INVALID_ENTRY_COUNT = 5;

  private static final class Subscription {
    final int id;

    /** What was granted, minus what was received. */
    long creditBytes;

    /** The retained start that the broker had reported before this subscription, if any. */
    @Nullable LogPosition knownRetainedStart;

    /** Whether the broker has reported expired events that all precede the reader's start time. */
    boolean maySkipExpiredEvents;

    boolean denied;
    boolean waitsForQuota;

    Subscription(int id, long creditBytes) {
      this.id = id;
      this.creditBytes = creditBytes;
    }
  }

  private final EventLoop eventLoop;
  private final PrefetchWindow window;
  private final SessionTable sessions;
  private final Route route;
  private final ReaderLinks links;
  private final BrokerSelector selector;
  private final DeniedSessions deniedSessions;
  private final ReaderHandle handle;
  private final @Nullable ProducerNames names;
  private final @Nullable WatermarkRequests watermarks;
  private final ReaderOptions options;
  private final long minTimestampMicros;
  private final RecordReader records = new RecordReader();
  private final Map<BrokerLink, Subscription> subscriptions = new LinkedHashMap<>();

  /** The offset after the last record that was passed to the handle. */
  private long nextOffset;

  /**
   * The index after the last entry that was passed to the handle. It orders events at one offset.
   */
  private long nextIndex;

  private final long startOffset;
  private final boolean followsRetainedStart;
  private long receivedBytes;
  private int invalidEntryCount;
  private final IdleTimer idleTimer = new IdleTimer();
  private long tickOffset;

  /** Whether a broker has reported that the stream has many readers. */
  private boolean crowded;

  /** False after a move that has not ended the delay, since the client's own link is then slow. */
  private boolean hadTimelyBroker;

  ReaderMachine(
      ClientContext context,
      Route route,
      ReaderOptions options,
      LogPosition start,
      long minTimestampMicros,
      boolean followsRetainedStart,
      long readerEpoch) {
    context.reserveMemory();
    this.eventLoop = context.getEventLoop();
    this.window =
        new PrefetchWindow(eventLoop.getTimeNanos(), context.getSessions().getReaderCount());
    this.sessions = context.getSessions();
    this.route = route;
    this.options = options;
    this.minTimestampMicros = minTimestampMicros;
    this.followsRetainedStart = followsRetainedStart;
    this.startOffset = start.offset();
    this.nextOffset = start.offset();
    this.links = new ReaderLinks(route, options.startsAtEnd());
    this.nextIndex = start.index();
    this.selector = new BrokerSelector(context.getEventLoop(), route, this);
    this.deniedSessions = new DeniedSessions(selector, this, eventLoop.getTimeNanos());
    this.handle =
        new ReaderHandle(
            context, route, options, readerEpoch, start, Math.max(0, minTimestampMicros), this);
    this.names =
        options.hasRecordMetadata()
            ? new ProducerNames(
                eventLoop,
                route,
                handle::addDelivery,
                error -> failNow(error.getCode(), String.valueOf(error.getMessage())))
            : null;
    this.watermarks =
        options
            .getWatermarkInterval()
            .map(
                interval ->
                    new WatermarkRequests(eventLoop, route, interval.toNanos(), this::handleEnd))
            .orElse(null);
    sessions.addParticipant(this);
    selector.start();
  }

  StreamReader getHandle() {
    return handle;
  }

  void handleStatus(BrokerLink broker, ClientMessage.SubscriptionStatus status) {
    recordEvent();
    crowded |= status.crowded();
    SubscriptionState state = status.state();
    getSubscription(broker).waitsForQuota = status.waitsForQuota();
    handle.raiseKnownEnd(status.endOffset(), options.hasProducerEvents() ? status.endIndex() : 0);
    if (state == SubscriptionState.PERMISSION_DENIED) {
      handleDenial(broker);
    } else if (state == SubscriptionState.FETCHING) {
      selector.setReading(broker);
    } else {
      selector.setAvailable(broker, state == SubscriptionState.AVAILABLE);
    }
    updateQuotaWait();
  }

  void handleExpired(BrokerLink broker, LogPosition retainedStart) {
    recordEvent();
    Subscription subscription = getSubscription(broker);
    if (followsRetainedStart
        && !handle.hasStartedDelivery()
        && nextOffset <= retainedStart.offset()) {
      // The first retained record is now a later one.
      nextOffset = retainedStart.offset();
      nextIndex = Math.max(nextIndex, retainedStart.index());
      handle.moveStart(nextOffset);
    } else if (subscription.maySkipExpiredEvents) {
      nextIndex = Math.max(nextIndex, retainedStart.index());
    }
    boolean lacksEvents =
        options.hasProducerEvents()
            && nextIndex != LogPosition.UNKNOWN_INDEX
            && nextIndex < retainedStart.index();
    boolean isConfirmed = retainedStart.equals(subscription.knownRetainedStart);
    if (nextOffset >= retainedStart.offset() && !(lacksEvents && isConfirmed)) {
      // Another subscription has delivered the expired records, or only control entries expired.
      // The broker refuses a new subscription only if one of those was an event.
      attach(broker);
      getSubscription(broker).knownRetainedStart = retainedStart;
      return;
    }
    fail(
        Code.EXPIRED,
        "%s %d has expired: the first retained offset of stream \"%s\" is %d"
            .formatted(
                nextOffset < retainedStart.offset() ? "offset" : "an event before offset",
                nextOffset,
                route.getStreamName(),
                retainedStart.offset()));
  }

  void handleUnreadable(BrokerLink broker, UnreadableRange range) {
    recordEvent();
    LogPosition end = range.end();
    boolean lacksEvents =
        options.hasProducerEvents() && nextOffset == end.offset() && nextIndex < end.index();
    if (nextOffset >= end.offset() && !lacksEvents) {
      // Another subscription has delivered the records, or the range has only control entries.
      attach(broker);
      return;
    }
    fail(Code.UNREADABLE, range.describe(route.getStreamName()));
  }

  void handleEntry(BrokerLink broker, Entry entry) {
    recordEvent();
    try {
      verifyEntry(entry);
    } catch (MalformedDataException e) {
      handleInvalidEntry(broker, e);
      return;
    }
    if (entry.getEndOffset() > nextOffset
        || (entry.getEndOffset() == nextOffset
            && options.hasProducerEvents()
            && entry.getIndex() >= nextIndex)) {
      invalidEntryCount = 0;
      nextIndex = entry.getIndex() + 1;
      nextOffset = entry.getEndOffset();
      receivedBytes += entry.getLength();
      if (entry.getIndex() > 0) {
        handle.getResets().addEntry(entry.getIndex(), entry.getTimestampMicros());
      }
      // The time selects only the start: timestamps decrease again at a reset.
      if (!handle.hasStartedDelivery() && isStart(entry)) {
        handle.startDelivery(entry.getIndex());
      }
      addEntry(entry.copy(eventLoop.getAllocator()));
    }
    Subscription subscription = subscriptions.get(broker);
    if (subscription == null) {
      return; // The entry has failed the reader.
    }
    subscription.maySkipExpiredEvents =
        entry.getIndex() == 0
            && !handle.hasStartedDelivery()
            && entry.getTimestampMicros() < minTimestampMicros;
    subscription.creditBytes -= entry.getLength();
    grantCredit(broker, subscription);
  }

  @Override
  public void attach(BrokerLink broker) {
    detach(broker);
    int creditBytes = Math.max(0, getFreeBytes());
    Subscription subscription = new Subscription(sessions.createId(), creditBytes);
    subscriptions.put(broker, subscription);
    sessions.addSubscription(subscription.id, this);
    // An offset alone skips control entries, which may be in the object store.
    long fromIndex = options.hasProducerEvents() ? nextIndex : LogPosition.UNKNOWN_INDEX;
    broker.send(
        new ClientMessage.Subscribe(
            subscription.id,
            route.getStreamId(),
            route.getGeneration(),
            nextOffset,
            creditBytes,
            options.getTags(),
            options.hasProducerEvents(),
            fromIndex,
            options.hasRecordMetadata(),
            links.isSpread(),
            links.hasReachedTail()));
  }

  @Override
  public void detach(BrokerLink broker) {
    deniedSessions.removeSession(broker);
    Subscription subscription = subscriptions.remove(broker);
    if (subscription != null) {
      sessions.removeSubscription(subscription.id);
      broker.send(new ClientMessage.Unsubscribe(subscription.id));
    }
  }

  @Override
  public void handleSelectionChange() {
    handle.setConnected(selector.getSelected() != null);
    updateQuotaWait();
  }

  private void updateQuotaWait() {
    Subscription selected = subscriptions.get(selector.getSelected());
    handle.setWaitingForQuota(selected != null && selected.waitsForQuota);
  }

  @Override
  public List<BrokerLink> getLinks(Route unusedRoute) {
    return links.getLinks(selector.getSelected());
  }

  /** Without credit, a broker fetches nothing. The selected one needs no test. */
  @Override
  public boolean canTestBroker(BrokerLink broker) {
    return broker.hasSameBroker(selector.getSelected())
        || (getFreeBytes() > 0 && !broker.getDeliveryMonitor().isDelayed());
  }

  @Override
  public void handleTick(long nowNanos) {
    if (watermarks != null && selector.isRunning()) {
      // A full window can hide the reset that would release the record for which a merge waits.
      watermarks.handleTick(
          nowNanos,
          nextOffset == tickOffset
              && (nextOffset >= handle.getKnownEndOffset()
                  || getFreeBytes() < getCreditStepBytes()));
      tickOffset = nextOffset;
    }
    idleTimer.handleTick(nowNanos);
    Route.End end = route.findEnd();
    if (end == null) {
      updateSpread();
      demoteDelayedBroker();
      updateTrafficClass(nowNanos);
      selector.updateSessions();
      deniedSessions.restartIfDue(nowNanos, DeniedSessions.IDLE_INTERVAL_NANOS);
    } else if (!handle.hasFailure()) {
      // No owner of this history is left to answer for the held entries.
      failNow(end.code(), end.message());
    }
  }

  @Override
  public boolean isIdle() {
    return idleTimer.isIdle() && watermarks == null && selector.isStable();
  }

  @Override
  public void handleLinkChange(BrokerLink broker) {
    selector.handleLinkChange(broker);
  }

  @Override
  public void beginClose() {
    abort("the client is closed");
    stop();
  }

  @Override
  public void abort(String message) {
    handle.discardEntries(message);
  }

  private void recordEvent() {
    if (idleTimer.isIdle()) {
      sessions.resumeTicks(this);
    }
    idleTimer.restart();
  }

  @Override
  public void stop() {
    stopRequests();
    sessions.removeParticipant(this);
  }

  @Override
  public int getCreditStepBytes() {
    return window.getCreditStepBytes();
  }

  @Override
  public void grantCredits() {
    subscriptions.forEach(this::grantCredit);
  }

  /** Fails the reader after all that it has received. */
  private void fail(Code code, String message) {
    stopReceiving();
    if (names == null) {
      handle.failAfterEntries(code, message);
    } else {
      names.runAfterEntries(() -> handle.failAfterEntries(code, message));
    }
  }

  /** The same, but discards the entries that wait for their producers' names. */
  private void failNow(Code code, String message) {
    stopRequests();
    handle.failAfterEntries(code, message);
  }

  private void stopRequests() {
    stopReceiving();
    if (names != null) {
      names.close();
    }
  }

  private void stopReceiving() {
    selector.stop();
    if (watermarks != null) {
      watermarks.close();
    }
  }

  private void handleEnd(EndOffset end) {
    handle.getResets().addEnd(end.endIndex(), end.timestampMicros());
    handle.setIdleEnd(end);
  }

  private void addEntry(Entry copy) {
    if (names == null) {
      handle.addDelivery(Delivery.create(copy, List.of()));
    } else {
      handle.raiseKnownEnd(
          copy.getEndOffset(), options.hasProducerEvents() ? copy.getIndex() + 1 : 0);
      names.addEntry(copy);
    }
  }

  private Subscription getSubscription(BrokerLink broker) {
    return Objects.requireNonNull(subscriptions.get(broker));
  }

  /** Returns whether {@code entry} covers a record or an event, and has reached the start time. */
  private boolean isStart(Entry entry) {
    return entry.getTimestampMicros() >= minTimestampMicros
        && (!entry.getType().isSelection() || entry.getRecordCount() > 0);
  }

  /** Each broker has its own copy of the rights, so only a denial by all ends the reader. */
  private void handleDenial(BrokerLink broker) {
    getSubscription(broker).denied = true;
    deniedSessions.addSession(broker);
    selector.setAvailable(broker, false);
    if (selector.getSelected() == null
        && getLinks(route).stream()
            .limit(BrokerSelector.PREFERRED_BROKER_COUNT)
            .filter(link -> link.mayBeReachable(broker))
            .allMatch(link -> subscriptions.containsKey(link) && getSubscription(link).denied)) {
      fail(
          Code.PERMISSION_DENIED,
          "the client has no right to read stream " + route.getStreamName());
    }
  }

  private void updateTrafficClass(long nowNanos) {
    if (selector.getSelected() != null) {
      double bytesPerRecord = (receivedBytes + 1.0) / Math.max(1, nextOffset - startOffset);
      links.updateTrafficClass(
          bytesPerRecord * (handle.getKnownEndOffset() - nextOffset),
          window.updateSize(handle.getConsumedBytes(), nowNanos));
    }
  }

  /** A matcher's input is never spread, since its delay would add to that of every output. */
  private void updateSpread() {
    boolean spread = crowded && !sessions.hasUsedCursor();
    if (spread != links.isSpread()) {
      links.setSpread(spread);
      selector.forEachAttached(this::attach);
    }
  }

  private void demoteDelayedBroker() {
    BrokerLink broker = selector.getSelected();
    if (broker == null) {
      return;
    }
    hadTimelyBroker |= broker.getDeliveryMonitor().isTimely();
    if (hadTimelyBroker && broker.getDeliveryMonitor().isDelayed()) {
      hadTimelyBroker = false;
      selector.demoteBroker(broker);
    }
  }

  private void verifyEntry(Entry entry) {
    records.verifyEntry(entry, route.getStreamId());
    boolean isExpectedType =
        switch (entry.getType()) {
          case DATA -> true;
          case SELECTION, DETAILED_SELECTION ->
              (options.hasProducerEvents() || !options.getTags().isEmpty())
                  && options.hasRecordMetadata()
                      == (entry.getType() == EntryType.DETAILED_SELECTION);
          case PRODUCER_OPENED, PRODUCER_CLOSED -> options.hasProducerEvents();
          case CHECKPOINT, BARRIER, PRODUCER_PAGING, READER_CHANGE, BATCH_HEADERS -> false;
        };
    if (!isExpectedType || entry.getBaseOffset() > nextOffset) {
      throw new MalformedDataException(
          "entry has type=%s and baseOffset=%d".formatted(entry.getType(), entry.getBaseOffset()));
    }
    // Its delivery decodes it again, and must not fail.
    ProducerEvents.decodeEvents(entry);
  }

  /** Moves to another broker. The connection stays open, since other sessions share it. */
  private void handleInvalidEntry(BrokerLink broker, MalformedDataException error) {
    String message =
        "invalid data from %s for stream \"%s\" at offset=%d: %s"
            .formatted(broker.getAddress(), route.getStreamName(), nextOffset, error.getMessage());
    LOGGER.warn("{}", message);
    if (++invalidEntryCount < MAX_INVALID_ENTRY_COUNT) {
      selector.demoteBroker(broker);
    } else {
      fail(Code.CORRUPT_DATA, message);
    }
  }

  private void grantCredit(BrokerLink broker, Subscription subscription) {
    int grantBytes = (int) (getFreeBytes() - subscription.creditBytes);
    if (grantBytes >= getCreditStepBytes()) {
      subscription.creditBytes += grantBytes;
      broker.send(new ClientMessage.GrantCredit(subscription.id, grantBytes));
    }
  }

  private int getFreeBytes() {
    long consumedBytes = handle.getConsumedBytes();
    int windowBytes = window.updateSize(consumedBytes, eventLoop.getTimeNanos());
    return (int) (windowBytes - (receivedBytes - consumedBytes));
  }
}
