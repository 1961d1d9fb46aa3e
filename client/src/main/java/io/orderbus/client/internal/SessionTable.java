package io.orderbus.client.internal;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.client.internal.write.QuotaLimit;
import io.orderbus.client.internal.write.WriteFormat;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.ProducerEpochMap;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.SuspendReason;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The client's producers and readers. Passes each write, message and tick to the right one. A
 * message for a session that has ended is dropped, since it may have been in flight.
 */
final class SessionTable {
  /** A producer, a pending open or an ended epoch of one, or a reader. */
  interface Participant {
    void handleTick(long nowNanos);

    /**
     * Returns whether nothing is pending that needs a prompt tick. An event that ends this state
     * must call {@link SessionTable#resumeTicks}.
     */
    default boolean isIdle() {
      return false;
    }

    /** Returns whether an idle participant's ticks may be seconds late. */
    default boolean isDormant() {
      return false;
    }

    void handleLinkChange(BrokerLink broker);

    /** Starts to close. The participant removes itself from the table when it has finished. */
    void beginClose();

    /** Answers everything at once, without the event loop or the network. */
    void abort(String message);
  }

  /** Receives the messages of one producer epoch's sessions. */
  interface EpochHandler {
    void handleAck(long baseSequence, int recordCount, long baseOffset);

    void handleEnded(ClientMessage.ProducerEnded ended);

    default void handleReady(BrokerLink broker) {}

    /** The log no longer has the write after {@code ackedSequence}. The session has ended. */
    void handleExpired(long ackedSequence);

    default void handleSuspended(BrokerLink broker, SuspendReason reason) {}
  }

  private final IntObjectMap<ProducerMachine> producersById = new IntObjectHashMap<>();
  private final ProducerEpochMap<EpochHandler> epochHandlers = new ProducerEpochMap<>();
  private final IntObjectMap<ReaderMachine> readersBySubscriptionId = new IntObjectHashMap<>();
  private final ClientMessage.Acks.Handler ackHandler = this::handleAck;

  private final TickSchedule participants = new TickSchedule();

  private final RouteChanges routeChanges = new RouteChanges();
  private final QuotaLimit quota = new QuotaLimit();
  private final PendingCloses pendingCloses = new PendingCloses();
  private Runnable activityListener = () -> {};
  private int readerCount;
  private int reservedReaderCount;
  private int lastId;
  private boolean hasUsedCursor;

  /** Returns an id for a producer or a subscription. */
  int createId() {
    return ++lastId;
  }

  QuotaLimit getQuota() {
    return quota;
  }

  PendingCloses getPendingCloses() {
    return pendingCloses;
  }

  int getReaderCount() {
    return readerCount;
  }

  RouteChanges getRouteChanges() {
    return routeChanges;
  }

  /** Returns whether a producer has used a cursor, which shows that the client is a matcher. */
  boolean hasUsedCursor() {
    return hasUsedCursor;
  }

  void recordCursorUse() {
    hasUsedCursor = true;
  }

  boolean isEmpty() {
    return participants.getCount() == 0;
  }

  /**
   * Counts a pending open, unless one connection could not carry it, as it must after a failover.
   */
  boolean tryReserveReader() {
    if (readerCount + reservedReaderCount >= Limits.MAX_SUBSCRIPTIONS) {
      return false;
    }
    reservedReaderCount++;
    return true;
  }

  void releaseReaderReservation() {
    reservedReaderCount--;
  }

  /** See {@link TickSchedule#getRoundNanos}. */
  long getTickRoundNanos() {
    return participants.getRoundNanos();
  }

  /** The same, for another producer or ended epoch. */
  boolean canAddProducerSession() {
    return participants.getCount() - readerCount < Limits.MAX_PRODUCER_SESSIONS;
  }

  void addParticipant(Participant participant) {
    reportActivity();
    if (participants.add(participant)) {
      readerCount += participant instanceof ReaderMachine ? 1 : 0;
    }
  }

  void removeParticipant(Participant participant) {
    if (participants.remove(participant)) {
      readerCount -= participant instanceof ReaderMachine ? 1 : 0;
    }
  }

  /** Sets what runs when a participant or a link needs every tick again. */
  void setActivityListener(Runnable listener) {
    activityListener = listener;
  }

  void reportActivity() {
    activityListener.run();
  }

  /** Returns the time until a participant needs a tick. */
  long getIdleNanos(long nowNanos) {
    return participants.getIdleNanos(nowNanos);
  }

  int countActiveParticipants() {
    return participants.countActiveParticipants();
  }

  /** See {@link Participant#isIdle}. */
  void resumeTicks(Participant participant) {
    reportActivity();
    participants.resumeTicks(participant);
  }

  /** Lets the idle participants see a change that only a tick detects. */
  void resumeAllTicks() {
    participants.resumeAllTicks();
  }

  void addProducer(int producerId, ProducerMachine producer) {
    producersById.put(producerId, producer);
    addParticipant(producer);
  }

  void removeProducer(int producerId) {
    removeParticipant(producersById.remove(producerId));
  }

  void addEpoch(int streamId, long producerEpoch, EpochHandler handler) {
    epochHandlers.put(streamId, producerEpoch, handler);
  }

  void removeEpoch(int streamId, long producerEpoch) {
    epochHandlers.remove(streamId, producerEpoch);
  }

  void addSubscription(int subscriptionId, ReaderMachine reader) {
    readersBySubscriptionId.put(subscriptionId, reader);
  }

  void removeSubscription(int subscriptionId) {
    readersBySubscriptionId.remove(subscriptionId);
  }

  /** Handles a write in {@link WriteFormat}. A producer stays here until its last one is seen. */
  void handleWrite(ByteBuffer write) {
    producersById.get(write.getInt(write.position() + WriteFormat.PRODUCER_ID)).handleWrite(write);
  }

  void handleTick(long nowNanos) {
    participants.handleTick(nowNanos);
  }

  /** Gives each participant a tick now, also a dormant one. */
  void tickAllParticipants(long nowNanos) {
    for (Participant participant : participants.listParticipants()) {
      resumeTicks(participant);
      participant.handleTick(nowNanos);
    }
  }

  void handleLinkChange(BrokerLink broker) {
    for (Participant participant : participants.listParticipants()) {
      participant.handleLinkChange(broker);
      if (!participant.isIdle()) {
        resumeTicks(participant);
      }
    }
  }

  void closeAll() {
    participants.listParticipants().forEach(Participant::beginClose);
  }

  void abortAll(String message) {
    participants.listParticipants().forEach(participant -> participant.abort(message));
  }

  void handleMessage(BrokerLink broker, Message message) {
    if (message instanceof ClientMessage.Acks acks) {
      acks.readAcks(ackHandler);
    } else if (message instanceof ClientMessage.Deliver deliver) {
      ReaderMachine reader = readersBySubscriptionId.get(deliver.subscriptionId());
      if (reader != null) {
        reader.handleEntry(broker, deliver.entry());
      }
    } else if (message instanceof ClientMessage.SubscriptionStatus status) {
      Optional.ofNullable(readersBySubscriptionId.get(status.subscriptionId()))
          .ifPresent(reader -> reader.handleStatus(broker, status));
    } else if (message instanceof ClientMessage.SubscriptionExpired expired) {
      Optional.ofNullable(readersBySubscriptionId.get(expired.subscriptionId()))
          .ifPresent(reader -> reader.handleExpired(broker, expired.retainedStart()));
    } else if (message instanceof ClientMessage.SubscriptionUnreadable unreadable) {
      Optional.ofNullable(readersBySubscriptionId.get(unreadable.subscriptionId()))
          .ifPresent(reader -> reader.handleUnreadable(broker, unreadable.range()));
    } else if (message instanceof ClientMessage.ProducerExpired expired) {
      Optional.ofNullable(epochHandlers.get(expired.streamId(), expired.producerEpoch()))
          .ifPresent(handler -> handler.handleExpired(expired.ackedSequence()));
    } else if (message instanceof ClientMessage.ProducerReady ready) {
      Optional.ofNullable(epochHandlers.get(ready.streamId(), ready.producerEpoch()))
          .ifPresent(handler -> handler.handleReady(broker));
    } else if (message instanceof ClientMessage.ProducerSuspended suspended) {
      Optional.ofNullable(epochHandlers.get(suspended.streamId(), suspended.producerEpoch()))
          .ifPresent(handler -> handler.handleSuspended(broker, suspended.reason()));
    } else if (message instanceof ClientMessage.ProducerEnded ended) {
      Optional.ofNullable(epochHandlers.get(ended.streamId(), ended.producerEpoch()))
          .ifPresent(handler -> handler.handleEnded(ended));
    } else if (message instanceof ClientMessage.RouteChanged change) {
      routeChanges.handleRouteChange(change);
    } else if (message instanceof ClientMessage.BrokersChanged change) {
      routeChanges.handleBrokersChange(change);
    } else {
      throw MalformedDataException.createUnexpected(message);
    }
  }

  private void handleAck(
      int streamId, long producerEpoch, long baseSequence, int recordCount, long baseOffset) {
    EpochHandler handler = epochHandlers.get(streamId, producerEpoch);
    if (handler != null) {
      handler.handleAck(baseSequence, recordCount, baseOffset);
    }
  }
}
