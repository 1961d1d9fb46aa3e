package io.orderbus.broker.session;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.ProducerEpochMap;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.ClientMessage.Acks;
import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.ClientMessage.AppendQuota;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ClientMessage.BrokersChanged;
import io.orderbus.protocol.message.ClientMessage.DetachProducer;
import io.orderbus.protocol.message.ClientMessage.GrantCredit;
import io.orderbus.protocol.message.ClientMessage.ProducerHeartbeat;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.protocol.message.ClientMessage.Unsubscribe;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.ClientMemoryBudget;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.MessageBatcher;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** The producer sessions and subscriptions of one client connection. */
public final class ClientConnection {
  private static final int MAX_ACKS_BYTES = 64 << 10;

  // Estimates of the heap that each takes. A tag is in the request and in the filter.
  private static final long SESSION_HEAP_BYTES = 1 << 10;
  private static final long SUBSCRIPTION_HEAP_BYTES = 2 << 10;
  private static final long TAG_HEAP_BYTES = 48;

  private record SessionKey(int streamId, long producerEpoch) {}

  private final Connection connection;
  private final ConnectedClient client;
  private final EventLoop eventLoop;
  private final IntFunction<Optional<ServedStream>> streams;
  private final BooleanSupplier mayDeliver;
  private final MessageBatcher acks;
  private final AppendProgressReporter progress;
  private final FairShareReporter fairShares;
  private final CommitDeliveries commitDeliveries;
  private final BatchReader batchReader = new BatchReader();

  private final ProducerEpochMap<ProducerSession> sessions = new ProducerEpochMap<>();
  private final IntObjectMap<Subscription> subscriptions = new IntObjectHashMap<>();
  private final DeferredRequests<SessionKey, AttachProducer> deferredSessions =
      new DeferredRequests<>(AttachProducer::streamId);
  private final DeferredRequests<Integer, Subscribe> deferredSubscriptions =
      new DeferredRequests<>(Subscribe::streamId);
  private final ClientMemoryBudget.Account heapAccount;

  /** For the subscriptions and the deferred ones. */
  private final IntObjectMap<Long> heapBytesBySubscriptionId = new IntObjectHashMap<>();

  private long subscriptionHeapBytes;
  private long ackTimeNanos;
  private boolean hasAckTime;

  /** Whether a producer has used this connection, so that it gets the append quota. */
  private boolean hasHadProducer;

  ClientConnection(
      Connection connection,
      ConnectedClient client,
      EventLoop eventLoop,
      IntFunction<Optional<ServedStream>> streams,
      BooleanSupplier mayDeliver,
      ClientMemoryBudget sessionHeap) {
    this.heapAccount =
        sessionHeap.openAccount(
            connection,
            () ->
                connection.close(
                    "the memory for sessions and subscriptions is full, and this client holds the most"));
    this.mayDeliver = mayDeliver;
    this.connection = connection;
    this.client = client;
    this.eventLoop = eventLoop;
    this.streams = streams;
    this.acks = new MessageBatcher(eventLoop, MAX_ACKS_BYTES, this::sendAcks);
    this.progress = new AppendProgressReporter(connection, eventLoop);
    this.fairShares = new FairShareReporter(connection);
    this.commitDeliveries = new CommitDeliveries(connection, eventLoop);
  }

  public void handleMessage(Message message) {
    switch (message) {
      case Append append -> appendBatches(append.batches());
      case AttachProducer attach -> attachProducer(attach);
      case DetachProducer detach -> detachProducer(detach.streamId(), detach.producerEpoch());
      case ProducerHeartbeat(int streamId, long producerEpoch) -> {
        ProducerSession session = sessions.get(streamId, producerEpoch);
        if (session != null) {
          session.forwardHeartbeat();
        }
      }
      case Subscribe subscribe -> subscribe(subscribe);
      case Unsubscribe unsubscribe -> unsubscribe(unsubscribe.subscriptionId());
      case GrantCredit grant -> {
        Subscription subscription = subscriptions.get(grant.subscriptionId());
        if (subscription != null) {
          subscription.addCredit(grant.creditBytes());
        } else {
          deferredSubscriptions.updateRequest(
              grant.subscriptionId(), request -> addCredit(request, grant.creditBytes()));
        }
      }
      default -> throw MalformedDataException.createUnexpected(message);
    }
  }

  /** Records that the client has sent a request, and so may have left standby. */
  public void recordRequest() {
    progress.resume();
  }

  /** Resumes the subscriptions in turn, since the first can fill the connection again. */
  public void handleWritable() {
    subscriptions.values().stream()
        .sorted(Comparator.comparingLong(Subscription::getLastSendNanos))
        .forEach(Subscription::deliver);
  }

  /** Removes and returns the requests that wait for one of {@code changedStreams}. */
  public List<Message> takeDeferredRequests(List<StreamMetadata> changedStreams) {
    List<Message> requests = new ArrayList<>();
    if (deferredSessions.getCount() + deferredSubscriptions.getCount() > 0) {
      for (StreamMetadata stream : changedStreams) {
        requests.addAll(deferredSessions.takeRequests(stream.streamId()));
        requests.addAll(deferredSubscriptions.takeRequests(stream.streamId()));
      }
    }
    return requests;
  }

  /** Ends each session and subscription whose first message fails {@code filter}. */
  public void retainSessions(Predicate<Message> filter) {
    acks.flush();
    for (ProducerSession session : sessions.listValues()) {
      if (!filter.test(session.getRequest())) {
        removeSession(session);
      }
    }
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      if (!filter.test(subscription.getRequest())) {
        unsubscribe(subscription.getRequest().subscriptionId());
      }
    }
  }

  /** Ends all sessions and subscriptions at once, and closes the connection if it had any. */
  public void disconnectIfInUse(String reason) {
    if (sessions.size() > 0 || !subscriptions.isEmpty()) {
      retainSessions(_ -> false);
      disconnect(reason);
    }
  }

  /** Ends all sessions and subscriptions, after the connection has closed. */
  void handleClose() {
    // A removal from a stream's map scans the run of occupied slots after it. For consecutive
    // epochs, only descending order avoids quadratic time.
    sessions.listValues().stream()
        .sorted(Comparator.comparingLong(ProducerSession::getProducerEpoch).reversed())
        .forEach(ProducerSession::close);
    subscriptions.values().forEach(Subscription::close);
    heapAccount.close();
    acks.close();
    progress.close();
  }

  void sendAck(
      int streamId, long producerEpoch, long baseSequence, int recordCount, long baseOffset) {
    Acks.writeAck(acks.startItem(), streamId, producerEpoch, baseSequence, recordCount, baseOffset);
  }

  /** Returns the time of the pending acknowledgements. It reads the clock once per message. */
  long getAckTimeNanos() {
    if (!hasAckTime) {
      hasAckTime = true;
      ackTimeNanos = eventLoop.getTimeNanos();
    }
    return ackTimeNanos;
  }

  /** Sends {@code message} after all pending acknowledgements. */
  void send(ClientMessage message) {
    acks.flush();
    connection.send(message);
  }

  /** Tells a client that has a session or a subscription to look up its routes again. */
  public void reportBrokersChange(long metadataVersion) {
    if ((sessions.size() > 0 || !subscriptions.isEmpty())
        && connection.supports(BrokersChanged.class)) {
      connection.send(new BrokersChanged(metadataVersion));
    }
  }

  /** Tells the client its append quota, before the first producer of this connection can append. */
  public void sendFirstQuotaNotice() {
    if (!hasHadProducer) {
      hasHadProducer = true;
      repeatQuotaNotice();
    }
  }

  void repeatQuotaNotice() {
    QuotaAccount account = client.findAccount();
    if (account != null && hasHadProducer && connection.supports(AppendQuota.class)) {
      connection.send(account.createNotice());
    }
  }

  ConnectedClient getClient() {
    return client;
  }

  int getSessionCount() {
    return sessions.size();
  }

  List<ProducerSession> listSessions() {
    return sessions.listValues();
  }

  Collection<Subscription> getSubscriptions() {
    return subscriptions.values();
  }

  Connection getConnection() {
    return connection;
  }

  void disconnect(String reason) {
    connection.close(reason);
  }

  void removeSession(ProducerSession session) {
    detachProducer(session.getStreamId(), session.getProducerEpoch());
  }

  private void sendAcks(ByteBuf items) {
    if (hasAckTime) {
      fairShares.reportShare(ackTimeNanos);
    }
    hasAckTime = false;
    connection.send(new Acks(items));
  }

  private void appendBatches(ByteBuf batches) {
    progress.recordAppend(batches.readableBytes());
    long arrivalNanos = eventLoop.getTimeNanos();
    // A batch of this message must not be acknowledged at an earlier time.
    hasAckTime = false;
    BatchReader batch = batchReader.reset(batches);
    while (batch.nextBatch()) {
      batch.verifyBatch();
      ProducerSession session = sessions.get(batch.getStreamId(), batch.getProducerEpoch());
      if (session != null) {
        session.append(batch, arrivalNanos);
      }
    }
  }

  private void attachProducer(AttachProducer attach) {
    sendFirstQuotaNotice();
    detachProducer(attach.streamId(), attach.producerEpoch());
    checkLimit(
        "producer sessions",
        sessions.size() + deferredSessions.getCount(),
        Limits.MAX_PRODUCER_SESSIONS);
    ServedStream stream = streams.apply(attach.streamId()).orElse(null);
    if (stream == null) {
      deferredSessions.addRequest(
          new SessionKey(attach.streamId(), attach.producerEpoch()), attach);
      countHeap();
      return;
    }
    if (!checkGeneration(stream, attach.generation())) {
      return;
    }
    boolean isFirstClient = stream.getClients().isEmpty();
    ProducerSession session = new ProducerSession(this, stream, attach);
    sessions.put(attach.streamId(), attach.producerEpoch(), session);
    countHeap();
    progress.start();
    fairShares.start(stream.getContext().broker().counters().getFairShareMeter());
    session.update();
    if (isFirstClient) {
      stream.getRole().update();
    }
  }

  private void detachProducer(int streamId, long producerEpoch) {
    deferredSessions.removeRequest(new SessionKey(streamId, producerEpoch));
    ProducerSession session = sessions.remove(streamId, producerEpoch);
    if (session != null) {
      session.close();
    }
    countHeap();
  }

  private void subscribe(Subscribe subscribe) {
    unsubscribe(subscribe.subscriptionId());
    checkLimit(
        "subscriptions",
        subscriptions.size() + deferredSubscriptions.getCount(),
        Limits.MAX_SUBSCRIPTIONS);
    long heapBytes = SUBSCRIPTION_HEAP_BYTES + TAG_HEAP_BYTES * subscribe.tags().size();
    heapBytesBySubscriptionId.put(subscribe.subscriptionId(), Long.valueOf(heapBytes));
    subscriptionHeapBytes += heapBytes;
    countHeap();
    ServedStream stream = streams.apply(subscribe.streamId()).orElse(null);
    if (stream == null) {
      deferredSubscriptions.addRequest(subscribe.subscriptionId(), subscribe);
      return;
    }
    if (!checkGeneration(stream, subscribe.generation())) {
      return;
    }
    Subscription subscription =
        new Subscription(connection, client, commitDeliveries, mayDeliver, stream, subscribe);
    subscriptions.put(subscribe.subscriptionId(), subscription);
    subscription.deliver();
    subscription.updateStatus();
    stream.getRole().update();
  }

  private void unsubscribe(int subscriptionId) {
    deferredSubscriptions.removeRequest(subscriptionId);
    Subscription subscription = subscriptions.remove(subscriptionId);
    if (subscription != null) {
      subscription.close();
    }
    Long heapBytes = heapBytesBySubscriptionId.remove(subscriptionId);
    subscriptionHeapBytes -= heapBytes == null ? 0 : heapBytes;
    countHeap();
  }

  private void countHeap() {
    heapAccount.setHeldBytes(
        SESSION_HEAP_BYTES * (sessions.size() + deferredSessions.getCount())
            + subscriptionHeapBytes);
  }

  /**
   * Returns whether the client's offsets and epochs are those of this broker's log. A client of an
   * earlier generation or of a deleted stream learns so from its route. One of a later generation
   * reconnects.
   */
  private boolean checkGeneration(ServedStream stream, int clientGeneration) {
    StreamContext context = stream.getContext();
    int generation = context.getMetadata().getGeneration();
    boolean isDeleted =
        context.broker().metadata().findDeletedStream(context.getStreamId()).isPresent();
    if (clientGeneration > generation && !isDeleted) {
      disconnect(
          "the broker has generation=%d of the stream, not %d"
              .formatted(generation, clientGeneration));
    }
    return clientGeneration == generation;
  }

  private static void checkLimit(String description, int count, int limit) {
    if (count >= limit) {
      throw new MalformedDataException(
          "a connection may have at most %d %s".formatted(limit, description));
    }
  }

  private static Subscribe addCredit(Subscribe request, int creditBytes) {
    return new Subscribe(
        request.subscriptionId(),
        request.streamId(),
        request.generation(),
        request.fromOffset(),
        Math.clamp((long) request.creditBytes() + creditBytes, 0, Integer.MAX_VALUE),
        request.tags(),
        request.producerEvents(),
        request.fromIndex(),
        request.detailedSelections(),
        request.spread(),
        request.tailReader());
  }
}
