package io.orderbus.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.ClientMessage.SubscriptionState;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The broker's side of the client protocol over a {@link ScriptedStream}, with scripted faults. */
final class ScriptedBroker implements ConnectionHandler {
  private record Key(Connection connection, long id) {}

  private static final class Session {
    long ackedSequence;
    int nextBatchIndex;
    SuspendReason reportedReason = SuspendReason.UNAVAILABLE;
  }

  private static final class Subscription {
    long fromOffset;
    long creditBytes;
    int nextEntryIndex;
    boolean reportedAvailable;
    boolean denied;
  }

  final NodeInfo info;

  /** The number of batches in each append that arrived. */
  final List<Integer> appendBatchCounts = new ArrayList<>();

  final List<ByteBuf> receivedBatches = new ArrayList<>();
  long deliveredBytes;

  /** Drops batches although its sessions are ready. */
  boolean dropsBatches;

  /** Executes requests, but sends no response. */
  boolean dropsResponses;

  /** Sent instead of the acknowledgement of an open epoch's unreadable batch, unless null. */
  Message unreadableBatchReply;

  Predicate<Command> deniedCommands = command -> false;
  UnaryOperator<Entry> entryFilter = UnaryOperator.identity();
  Function<Command, Result> adminHandler = command -> Result.Failure.createUnavailable("no leader");

  private final ScriptedStream stream;
  private final Map<Key, Session> sessions = new LinkedHashMap<>();
  private final Map<Key, Subscription> subscriptions = new LinkedHashMap<>();
  private final List<Connection> connections = new ArrayList<>();

  /** Null while the broker has a quorum and takes batches. */
  private SuspendReason suspendReason;

  ScriptedBroker(ScriptedStream stream, Address address) {
    this.stream = stream;
    this.info = new NodeInfo("broker-" + stream.brokers.size(), Role.BROKER, "a", address, 1, 0);
    stream.brokers.add(this);
  }

  Identity getIdentity() {
    return new Identity("test", Role.BROKER, info.nodeId());
  }

  /** With {@code UNAVAILABLE}, the broker is cut off from the servers and learns of no commit. */
  void suspend(SuspendReason reason) {
    suspendReason = reason;
    updateClients();
  }

  void resume() {
    suspend(null);
  }

  void closeConnections() {
    List.copyOf(connections).forEach(connection -> connection.close("closed by the test"));
  }

  void sendToClients(Message message) {
    connections.forEach(connection -> connection.send(message));
  }

  int getConnectionCount() {
    return connections.size();
  }

  int getSessionCount() {
    return sessions.size() + subscriptions.size();
  }

  void updateClients() {
    sessions.entrySet().removeIf(session -> !updateSession(session.getKey(), session.getValue()));
    subscriptions.forEach(this::updateSubscription);
  }

  @Override
  public void handleOpen(Connection connection) {
    connections.add(connection);
  }

  @Override
  public void handleClose(Connection connection, String reason, boolean timedOut) {
    connections.remove(connection);
    sessions.keySet().removeIf(key -> key.connection().equals(connection));
    subscriptions.keySet().removeIf(key -> key.connection().equals(connection));
  }

  @Override
  public void handleMessage(Connection connection, Message message) {
    if (message instanceof Message.AnnounceIncarnation) {
      connection.send(message);
    } else if (message instanceof Message.Request request) {
      Result result = executeCommand(request.command());
      if (!dropsResponses) {
        connection.send(new Message.Response(request.requestId(), result));
      }
    } else if (message instanceof ClientMessage.Append append) {
      appendBatches(connection, append.batches());
    } else if (message instanceof ClientMessage.AttachProducer attach) {
      Session session = new Session();
      session.ackedSequence = attach.ackedSequence();
      sessions.put(new Key(connection, attach.producerEpoch()), session);
    } else if (message instanceof ClientMessage.DetachProducer detach) {
      sessions.remove(new Key(connection, detach.producerEpoch()));
    } else if (message instanceof ClientMessage.Subscribe subscribe) {
      Subscription subscription = new Subscription();
      subscription.fromOffset = subscribe.fromOffset();
      subscription.creditBytes = subscribe.creditBytes();
      subscriptions.put(new Key(connection, subscribe.subscriptionId()), subscription);
    } else if (message instanceof ClientMessage.GrantCredit grant) {
      subscriptions.get(new Key(connection, grant.subscriptionId())).creditBytes +=
          grant.creditBytes();
    } else if (!(message instanceof ClientMessage.ProducerHeartbeat)) {
      subscriptions.remove(
          new Key(connection, ((ClientMessage.Unsubscribe) message).subscriptionId()));
    }
    updateClients();
  }

  private boolean isCutOff() {
    return suspendReason == SuspendReason.UNAVAILABLE;
  }

  private Result executeCommand(Command command) {
    if (command instanceof Command.PingBroker) {
      return new Result.Done();
    }
    if (deniedCommands.test(command)) {
      return new Result.Failure(ErrorCode.PERMISSION_DENIED, "denied");
    }
    if (command instanceof Command.LookupStream lookup) {
      return lookup.name().startsWith(ScriptedStream.NAME) && !stream.deleted
          ? new Result.StreamRoute(
              ScriptedStream.STREAM_ID,
              0,
              stream.route.stream().map(index -> stream.brokers.get(index).info).toList(),
              0,
              List.of())
          : new Result.Failure(ErrorCode.STREAM_NOT_FOUND, "no stream " + lookup.name());
    }
    if (isCutOff()) {
      return Result.Failure.createUnavailable("no quorum");
    }
    return command instanceof Command.StreamCommand streamCommand
        ? stream.executeCommand(streamCommand)
        : adminHandler.apply(command);
  }

  private void appendBatches(Connection connection, ByteBuf batches) {
    BatchReader batch = new BatchReader().reset(batches);
    int batchCount = 0;
    for (; batch.nextBatch(); batchCount++) {
      batch.verifyBatch();
      ByteBuf copy = Unpooled.wrappedBuffer(new byte[batch.getLength()]).clear();
      batch.copyBatchTo(copy);
      receivedBatches.add(copy);
      Session session = sessions.get(new Key(connection, batch.getProducerEpoch()));
      if (session != null && session.reportedReason == null && !dropsBatches) {
        stream.appendBatch(copy);
      }
    }
    appendBatchCounts.add(batchCount);
  }

  /** Returns false if the session has ended. */
  private boolean updateSession(Key key, Session session) {
    ScriptedStream.Epoch epoch = stream.getEpoch(key.id());
    while (!isCutOff() && session.nextBatchIndex < epoch.batches.size()) {
      ScriptedStream.CommittedBatch batch = epoch.batches.get(session.nextBatchIndex);
      if (batch.baseSequence() > session.ackedSequence) {
        if (!stream.isReadable(batch)) {
          if (unreadableBatchReply != null && epoch.open) {
            key.connection().send(unreadableBatchReply);
            return false;
          }
          break;
        }
        key.connection()
            .send(
                createAck(key.id(), batch.baseSequence(), batch.recordCount(), batch.baseOffset()));
      }
      session.nextBatchIndex++;
    }
    if (!isCutOff() && !epoch.open) {
      if (session.nextBatchIndex < epoch.batches.size()) {
        return true;
      }
      key.connection()
          .send(
              new ClientMessage.ProducerEnded(
                  ScriptedStream.STREAM_ID, key.id(), epoch.lastSequence, epoch.superseded));
      return false;
    }
    if (session.reportedReason != suspendReason) {
      session.reportedReason = suspendReason;
      key.connection()
          .send(
              suspendReason == null
                  ? new ClientMessage.ProducerReady(ScriptedStream.STREAM_ID, key.id())
                  : new ClientMessage.ProducerSuspended(
                      ScriptedStream.STREAM_ID, key.id(), suspendReason));
    }
    return suspendReason != SuspendReason.PERMISSION_DENIED;
  }

  static Message createAck(
      long producerEpoch, long baseSequence, int recordCount, long baseOffset) {
    ByteBuf acks = Unpooled.wrappedBuffer(new byte[32]).clear();
    ClientMessage.Acks.writeAck(
        acks, ScriptedStream.STREAM_ID, producerEpoch, baseSequence, recordCount, baseOffset);
    return new ClientMessage.Acks(acks);
  }

  private void updateSubscription(Key key, Subscription subscription) {
    int subscriptionId = (int) key.id();
    if (suspendReason == SuspendReason.PERMISSION_DENIED && !subscription.denied) {
      subscription.denied = true;
      key.connection()
          .send(
              new ClientMessage.SubscriptionStatus(
                  subscriptionId, SubscriptionState.PERMISSION_DENIED, 0, 0));
    }
    if (subscription.denied) {
      return;
    }
    if (subscription.reportedAvailable == isCutOff()) {
      subscription.reportedAvailable = !isCutOff();
      key.connection()
          .send(
              new ClientMessage.SubscriptionStatus(
                  subscriptionId,
                  isCutOff() ? SubscriptionState.UNAVAILABLE : SubscriptionState.AVAILABLE,
                  stream.entries.isEmpty()
                      ? 0
                      : stream.entries.get(stream.entries.size() - 1).getEndOffset(),
                  stream.entries.size() + 1));
    }
    while (!isCutOff()
        && subscription.creditBytes > 0
        && subscription.nextEntryIndex < stream.entries.size()) {
      Entry entry = stream.entries.get(subscription.nextEntryIndex++);
      if (entry.getEndOffset() > subscription.fromOffset) {
        subscription.creditBytes -= entry.getLength();
        deliveredBytes += entry.getLength();
        key.connection().send(new ClientMessage.Deliver(subscriptionId, entryFilter.apply(entry)));
      }
    }
  }
}
