package io.orderbus.broker.session;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.read.LogReader;
import io.orderbus.broker.role.Availability;
import io.orderbus.node.TickClock;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.protocol.message.ClientMessage.SubscriptionExpired;
import io.orderbus.protocol.message.ClientMessage.SubscriptionState;
import io.orderbus.protocol.message.ClientMessage.SubscriptionStatus;
import io.orderbus.protocol.message.ClientMessage.SubscriptionUnreadable;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import io.orderbus.transport.Connection;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Delivers one stream's committed entries to one reader, as far as its credit allows. */
final class Subscription implements LogCursor.Visitor {
  /** A fetch that takes longer makes the subscription unavailable. */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An older entry counts toward the replay quota. A failover delays a tail reader far less. */
  private static final long REPLAY_AGE_MICROS = TimeUnit.SECONDS.toMicros(10);

  private final Connection connection;
  private final ConnectedClient client;
  private final CommitDeliveries commitDeliveries;
  private final BooleanSupplier mayDeliver;
  private final TickClock clock;
  private final ServedStream stream;
  private final StreamClients clients;
  private final Subscribe request;
  private final int subscriptionId;
  private final StreamLog log;
  private final LogReader reader;
  private final DeliveryFilter filter;
  private final LogPosition start;
  private final LogCursor cursor;
  private final Runnable quotaWaiter = this::resumeAfterQuotaWait;
  private final boolean crowded;
  private long creditBytes;
  private SubscriptionState state = SubscriptionState.UNAVAILABLE;
  private long lastSendNanos = Long.MIN_VALUE;
  private long seenCommitOffset;
  private boolean isHandlingCommit;
  private boolean isBlocked;
  private boolean waitsForQuota;
  private boolean hasReportedQuotaWait;
  private int waitingEntryBytes;
  private boolean isNextEntryPaid;

  /** Unlike {@code hasRead}, it is also set while the first entry waits for the quota. */
  private boolean hasFoundEntry;

  private boolean hasRead;
  private boolean hasReachedEnd;

  /** The offset that the reader knows the stream to have reached. */
  private long reportedEndOffset;

  private long fetchDeadlineNanos;
  private long lastTimestampMicros;

  Subscription(
      Connection connection,
      ConnectedClient client,
      CommitDeliveries commitDeliveries,
      BooleanSupplier mayDeliver,
      ServedStream stream,
      Subscribe subscribe) {
    this.connection = connection;
    this.client = client;
    this.commitDeliveries = commitDeliveries;
    this.mayDeliver = mayDeliver;
    this.clock = stream.getContext().broker().clock();
    this.stream = stream;
    this.clients = stream.getClients();
    this.request = subscribe;
    this.subscriptionId = subscribe.subscriptionId();
    this.creditBytes = subscribe.creditBytes();
    this.log = stream.getContext().log();
    this.seenCommitOffset = log.getCommitOffset();
    this.filter =
        new DeliveryFilter(
            subscribe, stream.getContext().broker().eventLoop().getAllocator(), this::sendEntry);
    this.reader = stream.getContext().reader();
    this.start = filter.getStartPosition(reader.getRetainedStart());
    this.cursor =
        reader.openCursor(
            WorkClass.CATCH_UP, start, this, this::handleExpiry, this::handleUnreadable);
    if (subscribe.tailReader()) {
      cursor.markTailReader();
    }
    this.crowded = !subscribe.spread() && clients.isCrowded();
    clients.addSubscription(this);
  }

  Connection getConnection() {
    return connection;
  }

  Subscribe getRequest() {
    return request;
  }

  long getLastSendNanos() {
    return lastSendNanos;
  }

  void addCredit(int bytes) {
    creditBytes += bytes;
    // The time for which a slow reader gave no credit does not count toward its next fetch.
    if (!cursor.isFetching()) {
      fetchDeadlineNanos = clock.getTimeNanos() + FETCH_TIMEOUT_NANOS;
    }
    deliver();
  }

  /** Delivers a commit whatever its size, since background steps cannot keep up with a stream. */
  void handleCommit() {
    long recordCount = log.getCommitOffset() - seenCommitOffset;
    seenCommitOffset = log.getCommitOffset();
    isHandlingCommit = true;
    if (canSend()) {
      cursor.resumeAfterCommit(recordCount);
    }
    isHandlingCommit = false;
  }

  void deliver() {
    if (canSend()) {
      cursor.resume();
    }
  }

  /**
   * Tells the reader of omitted entries, of a changed availability or wait for the quota, and of an
   * end offset that it has not reached. A subscription starts as unavailable.
   */
  void updateStatus() {
    if (canSend()) {
      filter.sendProgress();
    }
    SubscriptionState newState = computeState();
    // A spread subscription that only waits for its turn is not behind.
    boolean isBehind = state == SubscriptionState.AVAILABLE && reportedEndOffset < seenCommitOffset;
    if (state != newState
        || hasReportedQuotaWait != waitsForQuota
        || (isBehind && connection.isWritable())) {
      hasReportedQuotaWait = waitsForQuota;
      state = newState;
      reportedEndOffset = log.getCommitOffset();
      connection.send(
          new SubscriptionStatus(
              subscriptionId,
              state,
              reportedEndOffset,
              log.getCommitIndex() + 1,
              crowded,
              waitsForQuota));
    }
    if (log.isCommitted(cursor.getPosition())
        || filter.hasProgress()
        || (state == SubscriptionState.AVAILABLE && reportedEndOffset < log.getCommitOffset())) {
      stream.getContext().timer().requestTick();
    }
  }

  /** Returns the number of committed records that are not sent yet. */
  long getLagRecordCount() {
    return Math.max(0, log.getCommitOffset() - cursor.getPosition().offset());
  }

  /** Dates the first of those records. The last one sent dates those outside the cache. */
  long estimateNextTimestampMicros(TimestampBound uncachedBound) {
    long offset = cursor.getPosition().offset();
    Entry next = log.findEntry(LogPosition.atOffset(offset));
    if (next != null) {
      return next.getTimestampMicros();
    }
    return hasRead ? lastTimestampMicros : uncachedBound.extendTo(offset, log);
  }

  Lag computeLag(long nowMicros) {
    return getLagRecordCount() == 0
        ? Lag.NONE
        : new Lag(
            getLagRecordCount(),
            Math.max(0, nowMicros - estimateNextTimestampMicros(new TimestampBound())));
  }

  void close() {
    QuotaAccount account = client.findAccount();
    if (account != null) {
      account.getReplays().removeWaiter(quotaWaiter);
    }
    cursor.cancel();
    clients.removeSubscription(this);
  }

  private SubscriptionState computeState() {
    if (clients.getAvailability() == Availability.UNAVAILABLE || stream.getRole().isLagging()) {
      return SubscriptionState.UNAVAILABLE;
    }
    if (!cursor.isFetching() && !needsFirstFetch()) {
      return SubscriptionState.AVAILABLE;
    }
    // A reader must not return to this broker before it has read something.
    if (!hasFoundEntry) {
      // A subscription that has waited through a partition was not cold at its start.
      return reader.isCold(start.offset())
          ? SubscriptionState.FETCHING
          : SubscriptionState.UNAVAILABLE;
    }
    return clock.getTimeNanos() < fetchDeadlineNanos
        ? SubscriptionState.AVAILABLE
        : SubscriptionState.UNAVAILABLE;
  }

  /** The cursor starts a fetch only in a background step, and only with credit. */
  private boolean needsFirstFetch() {
    LogPosition position = cursor.getPosition();
    return !hasFoundEntry
        && creditBytes > 0
        && log.isCommitted(position)
        && log.findEntry(position) == null;
  }

  /** Other subscriptions can fill the connection between {@link #deliver} and a background step. */
  @Override
  public boolean prepareVisit() {
    if (isBlocked) {
      // The wait for the connection does not count toward the next fetch.
      fetchDeadlineNanos = clock.getTimeNanos() + FETCH_TIMEOUT_NANOS;
    }
    isBlocked = !hasConnectionCapacity();
    return !isBlocked;
  }

  /** Charges a replay, unless it must wait. A new subscription waits behind the earlier ones. */
  @Override
  public boolean admitEntry(Entry entry) {
    boolean isFirstEntry = !hasFoundEntry;
    hasFoundEntry = true;
    QuotaAccount account = client.findAccount();
    if (isNextEntryPaid
        || account == null
        || !account.getReplays().hasLimit()
        || !isReplay(entry)) {
      isNextEntryPaid = false;
      return true;
    }
    QuotaBucket bucket = account.getReplays();
    if (bucket.hasLessThan(0) || (isFirstEntry && bucket.hasWaiters())) {
      waitsForQuota = true;
      waitingEntryBytes = entry.getLength();
      bucket.addWaiter(quotaWaiter);
      stream.getContext().timer().requestTick();
      return false;
    }
    bucket.chargeLocalBytes(entry.getLength());
    return true;
  }

  @Override
  public boolean visit(Entry entry) {
    if (!hasRead && reader.isExpired(start)) {
      handleExpiry();
      return false;
    }
    if (!hasRead && !reader.skipUnusedIndexes(start).isAt(entry)) {
      rejectStart("that entry has baseOffset=" + entry.getBaseOffset());
      return false;
    }
    if (!hasRead && filter.lacksEventBefore(entry)) {
      filter.reportExpiredEvents(entry);
      handleExpiry();
      return false;
    }
    hasRead = true;
    lastTimestampMicros = entry.getTimestampMicros();
    fetchDeadlineNanos = clock.getTimeNanos() + FETCH_TIMEOUT_NANOS;
    filter.handleEntry(entry);
    // The end of a catch-up is reported at once. At the tail, that would be a message per entry.
    if (!hasReachedEnd && entry.getIndex() == log.getCommitIndex()) {
      hasReachedEnd = true;
      filter.sendProgress();
    }
    return canSend();
  }

  /** Returns whether {@code entry} is old, and lies between the reader's start and the end. */
  private boolean isReplay(Entry entry) {
    long nowMicros = stream.getContext().broker().controllers().getClock().getTimeMicros();
    return nowMicros - entry.getTimestampMicros() > REPLAY_AGE_MICROS
        && entry.getEndOffset() > request.fromOffset()
        && entry.getBaseOffset() < log.getCommitOffset();
  }

  /** Pays at once, so that the next waiter sees the debt although the entry needs a fetch. */
  private void resumeAfterQuotaWait() {
    Objects.requireNonNull(client.findAccount()).getReplays().chargeLocalBytes(waitingEntryBytes);
    isNextEntryPaid = true;
    waitsForQuota = false;
    fetchDeadlineNanos = clock.getTimeNanos() + FETCH_TIMEOUT_NANOS;
    deliver();
  }

  private void handleExpiry() {
    endDelivery(new SubscriptionExpired(subscriptionId, reader.getRetainedStart()));
  }

  private void handleUnreadable(UnreadableRange range) {
    if (range.isInverted()) {
      rejectStart("that entry has another baseOffset");
    } else {
      endDelivery(new SubscriptionUnreadable(subscriptionId, range));
    }
  }

  private void rejectStart(String cause) {
    connection.close("cannot subscribe at %s: %s".formatted(start, cause));
    cursor.cancel();
  }

  private void endDelivery(ClientMessage cause) {
    cursor.cancel();
    filter.sendProgress();
    connection.send(cause);
  }

  private void sendEntry(Entry entry) {
    connection.send(new Deliver(subscriptionId, entry));
    creditBytes -= entry.getLength();
    client.recordDelivery(entry.getLength());
    lastSendNanos = clock.getTimeNanos();
    reportedEndOffset = Math.max(reportedEndOffset, entry.getEndOffset());
  }

  private boolean canSend() {
    return creditBytes > 0 && !waitsForQuota && hasConnectionCapacity();
  }

  private boolean hasConnectionCapacity() {
    return mayDeliver.getAsBoolean()
        && (isHandlingCommit ? commitDeliveries.checkCapacity() : connection.isWritable());
  }
}
