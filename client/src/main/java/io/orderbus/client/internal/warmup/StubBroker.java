package io.orderbus.client.internal.warmup;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.ClientMessage.Acks;
import io.orderbus.protocol.message.ClientMessage.SubscriptionState;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Plays a broker for one client: commits each batch in memory after a delay, acknowledges it, and
 * delivers it. It also plays graceful stops, since the client's first one would otherwise link and
 * recompile code for about 20 ms. Runs on its event loop.
 */
final class StubBroker implements ConnectionHandler {
  /** Long enough for an entry to collect several batches, and for a send window to fill. */
  private static final long COMMIT_DELAY_NANOS = 400_000;

  /** Spans several ticks of the client, which then finds writes waiting. */
  private static final long STALL_NANOS = 60_000_000;

  private static final int STALL_INTERVAL_COMMITS = 500;

  /** Early enough that the branches of a failover are in the profile that is compiled. */
  private static final Set<Long> STOP_COMMITS = Set.of(20L, 60L);

  private static final long INCARNATION = 1;

  private record Ack(long baseSequence, int recordCount, long baseOffset) {}

  private final EventLoop eventLoop;
  private final NodeInfo self;
  private final List<String> streamNames;
  private final List<Log> logs = new ArrayList<>();
  private final Map<Integer, Subscription> subscriptionsById = new HashMap<>();
  private final Map<Long, Session> sessionsByEpoch = new HashMap<>();
  private final Set<Connection> connections = new HashSet<>();
  private final BatchReader batchReader = new BatchReader();
  private final ByteBuf pendingAcks;
  private long lastEpoch;
  private long commitCount;

  StubBroker(EventLoop eventLoop, NodeInfo self, List<String> streamNames) {
    this.eventLoop = eventLoop;
    this.self = self;
    this.streamNames = streamNames;
    this.pendingAcks = eventLoop.getAllocator().buffer();
    streamNames.forEach(name -> logs.add(new Log()));
  }

  /** Frees the buffers. Call it after the event loop has stopped. */
  void release() {
    pendingAcks.release();
    for (Log log : logs) {
      log.pendingBatches.release();
      log.entries.forEach(entry -> entry.bytes().release());
    }
  }

  @Override
  public void handleOpen(Connection connection) {
    connections.add(connection);
  }

  @Override
  public void handleClose(Connection connection, String reason, boolean timedOut) {
    connections.remove(connection);
  }

  @Override
  public void handleMessage(Connection connection, Message message) {
    if (message instanceof ClientMessage.Append append) {
      appendBatches(connection, append.batches());
    } else if (message instanceof ClientMessage.GrantCredit grant) {
      Subscription subscription = subscriptionsById.get(grant.subscriptionId());
      if (subscription != null) {
        subscription.creditBytes += grant.creditBytes();
        subscription.deliverEntries();
      }
    } else if (message instanceof ClientMessage.Unsubscribe request) {
      subscriptionsById.remove(request.subscriptionId());
    } else if (message instanceof ClientMessage.Subscribe request) {
      Log log = getLog(request.streamId());
      Subscription subscription = new Subscription(connection, request, log);
      subscriptionsById.put(request.subscriptionId(), subscription);
      subscription.sendStatus(SubscriptionState.AVAILABLE);
      subscription.deliverEntries();
    } else if (message instanceof ClientMessage.AttachProducer attach) {
      attachProducer(connection, attach);
    } else if (message instanceof Message.AnnounceIncarnation) {
      connection.send(new Message.AnnounceIncarnation(INCARNATION));
    } else if (message instanceof Message.Request request) {
      connection.send(
          new Message.Response(request.requestId(), runCommand(connection, request.command())));
    }
  }

  private Result runCommand(Connection connection, Command command) {
    if (command instanceof Command.LookupStream lookup) {
      return new Result.StreamRoute(
          streamNames.indexOf(lookup.name()) + 1, 0, List.of(self), 0, List.of());
    }
    if (command instanceof Command.DescribeProducer) {
      return new Result.ProducerInfo(0, false, 0, false, 0);
    }
    if (command instanceof Command.OpenProducer) {
      return new Result.ProducerInfo(++lastEpoch, true, 0, false, 0);
    }
    if (command instanceof Command.CloseProducer close) {
      commitBatches(connection);
      long epoch = close.producerEpoch();
      long lastSequence = getSession(close.streamId(), epoch).lastSequence;
      connection.send(
          new ClientMessage.ProducerEnded(close.streamId(), epoch, lastSequence, false));
      return new Result.ProducerInfo(epoch, false, lastSequence, false, 0);
    }
    return Result.Failure.createUnavailable("the warm-up does not support " + command);
  }

  /** A close can discard acknowledgements that the client has not read. */
  private void attachProducer(Connection connection, ClientMessage.AttachProducer attach) {
    commitBatches(connection);
    for (Ack ack : getSession(attach.streamId(), attach.producerEpoch()).acks) {
      if (ack.baseSequence > attach.ackedSequence()) {
        writeAck(attach.streamId(), attach.producerEpoch(), ack);
      }
    }
    commitBatches(connection);
    connection.send(new ClientMessage.ProducerReady(attach.streamId(), attach.producerEpoch()));
  }

  private void appendBatches(Connection connection, ByteBuf batches) {
    if (!pendingAcks.isReadable()) {
      long delayNanos =
          ++commitCount % STALL_INTERVAL_COMMITS == 0 ? STALL_NANOS : COMMIT_DELAY_NANOS;
      boolean isStop = STOP_COMMITS.contains(commitCount);
      eventLoop.schedule(
          delayNanos,
          () -> {
            commitBatches(connection);
            if (isStop) {
              disconnectClient(connection);
            }
          });
    }
    BatchReader batch = batchReader.reset(batches);
    while (batch.nextBatch()) {
      Session session = getSession(batch.getStreamId(), batch.getProducerEpoch());
      if (batch.getBaseSequence() == session.lastSequence + 1) {
        session.lastSequence = batch.getLastSequence();
        Log log = getLog(batch.getStreamId());
        long baseOffset = log.committedOffset + log.pendingRecordCount;
        Ack ack = new Ack(batch.getBaseSequence(), batch.getRecordCount(), baseOffset);
        session.acks.add(ack);
        writeAck(batch.getStreamId(), batch.getProducerEpoch(), ack);
        batch.copyBatchTo(log.pendingBatches);
        log.pendingRecordCount += batch.getRecordCount();
      }
    }
  }

  private void commitBatches(Connection connection) {
    if (pendingAcks.isReadable()) {
      connection.send(new Acks(pendingAcks));
      pendingAcks.clear();
      logs.forEach(Log::commitPendingBatches);
      subscriptionsById.values().forEach(Subscription::deliverEntries);
    }
  }

  private void writeAck(int streamId, long producerEpoch, Ack ack) {
    Acks.writeAck(
        pendingAcks, streamId, producerEpoch, ack.baseSequence, ack.recordCount, ack.baseOffset);
  }

  /** Sends what a stopping owner does, and closes the connections. The client dials again. */
  private void disconnectClient(Connection writeConnection) {
    sessionsByEpoch.forEach(
        (epoch, session) -> {
          writeConnection.send(
              new ClientMessage.ProducerSuspended(
                  session.streamId, epoch, SuspendReason.UNAVAILABLE));
          writeConnection.send(new ClientMessage.RouteChanged(session.streamId, commitCount));
        });
    writeConnection.send(new ClientMessage.BrokersChanged(commitCount));
    subscriptionsById.values().forEach(each -> each.sendStatus(SubscriptionState.UNAVAILABLE));
    subscriptionsById.clear();
    List.copyOf(connections).forEach(each -> each.close("the broker is stopping"));
  }

  private Session getSession(int streamId, long producerEpoch) {
    return sessionsByEpoch.computeIfAbsent(producerEpoch, epoch -> new Session(streamId));
  }

  private Log getLog(int streamId) {
    return logs.get(streamId - 1);
  }

  private static final class Session {
    final int streamId;
    final List<Ack> acks = new ArrayList<>();
    long lastSequence;

    Session(int streamId) {
      this.streamId = streamId;
    }
  }

  private final class Log {
    final List<Entry> entries = new ArrayList<>();
    final ByteBuf pendingBatches = eventLoop.getAllocator().buffer();
    int pendingRecordCount;
    long committedOffset;

    void commitPendingBatches() {
      if (pendingRecordCount > 0) {
        entries.add(
            Entry.create(
                eventLoop.getAllocator(),
                EntryType.DATA,
                entries.size() + 1L,
                committedOffset,
                pendingRecordCount,
                eventLoop.getWallTimeMicros(),
                pendingBatches));
        committedOffset += pendingRecordCount;
        pendingRecordCount = 0;
        pendingBatches.clear();
      }
    }
  }

  private static final class Subscription {
    final Connection connection;
    final int id;
    final Log log;
    int creditBytes;
    int deliveredEntryCount;

    Subscription(Connection connection, ClientMessage.Subscribe request, Log log) {
      this.connection = connection;
      this.id = request.subscriptionId();
      this.log = log;
      this.creditBytes = request.creditBytes();
      this.deliveredEntryCount =
          (int)
              log.entries.stream()
                  .filter(entry -> entry.getEndOffset() <= request.fromOffset())
                  .count();
    }

    void sendStatus(SubscriptionState state) {
      connection.send(
          new ClientMessage.SubscriptionStatus(
              id, state, log.committedOffset, log.entries.size() + 1L));
    }

    void deliverEntries() {
      while (creditBytes > 0 && deliveredEntryCount < log.entries.size()) {
        Entry entry = log.entries.get(deliveredEntryCount++);
        creditBytes -= entry.getLength();
        connection.send(new ClientMessage.Deliver(id, entry));
      }
    }
  }
}
