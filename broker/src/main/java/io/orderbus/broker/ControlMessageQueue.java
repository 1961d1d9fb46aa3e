package io.orderbus.broker;

import io.orderbus.broker.role.SliceBudget;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ClientMessage.DetachProducer;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReplicationMessage.Follow;
import io.orderbus.protocol.message.ReplicationMessage.Unfollow;
import io.orderbus.transport.Connection;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/**
 * Bounds the sessions, lookups and stream commands that one iteration takes from its peers. Each
 * costs as much as tens of batches, so one read can hold a second of work, in which the broker
 * would miss its heartbeats. The excess waits in order, and the connections take turns.
 */
final class ControlMessageQueue {
  /** The minimum of the {@link SliceBudget}. */
  static final int MESSAGES_PER_ITERATION = 128;

  /** A connection with more makes the broker handle its oldest message at once. */
  static final int MAX_QUEUED_COUNT = 65_536;

  /** The same for all connections together. A message takes under 1 KiB. */
  static final int MAX_TOTAL_COUNT = 8 * MAX_QUEUED_COUNT;

  private final EventLoop eventLoop;
  private final BiConsumer<Connection, Message> handler;
  private final DeferredTask iterationEndTask;
  private final SequencedMap<Connection, Queue<Message>> queues = new LinkedHashMap<>();
  private final SliceBudget budget;
  private int totalCount;

  ControlMessageQueue(EventLoop eventLoop, BiConsumer<Connection, Message> handler) {
    this.eventLoop = eventLoop;
    this.handler = handler;
    this.budget = new SliceBudget(eventLoop, MESSAGES_PER_ITERATION);
    this.iterationEndTask = new DeferredTask(eventLoop, this::finishIteration);
  }

  /** Passes {@code message} to the handler: now, unless it is an excess control one. */
  void submitMessage(Connection connection, Message message) {
    if (!isControlMessage(message)) {
      handler.accept(connection, message);
      return;
    }
    iterationEndTask.request();
    if (queues.isEmpty() && budget.tryTakeItem()) {
      handler.accept(connection, message);
      return;
    }
    Queue<Message> queue = queues.computeIfAbsent(connection, _ -> new ArrayDeque<>());
    queue.add(message);
    if (queue.size() <= MAX_QUEUED_COUNT && totalCount < MAX_TOTAL_COUNT) {
      totalCount++;
      return;
    }
    Message oldest = queue.remove();
    if (queue.isEmpty()) {
      queues.remove(connection);
    }
    handler.accept(connection, oldest);
  }

  void removeConnection(Connection connection) {
    Queue<Message> queue = queues.remove(connection);
    totalCount -= queue == null ? 0 : queue.size();
  }

  /** None of these has a buffer, which would be invalid later. A renewal has a deadline. */
  private static boolean isControlMessage(Message message) {
    return switch (message) {
      case AttachProducer _, DetachProducer _, Follow _, Unfollow _ -> true;
      case Message.Request(_, Command.RenewSession _) -> false;
      case Message.Request(_, Command.StreamCommand _),
          Message.Request(_, Command.LookupStream _) ->
          true;
      default -> false;
    };
  }

  private void finishIteration() {
    while (!queues.isEmpty() && budget.tryTakeItem()) {
      handleNextMessage();
    }
    budget.endSlice();
    if (!queues.isEmpty()) {
      eventLoop.execute(iterationEndTask::request);
    }
  }

  private void handleNextMessage() {
    Map.Entry<Connection, Queue<Message>> next = queues.pollFirstEntry();
    Connection connection = next.getKey();
    totalCount--;
    try {
      handler.accept(connection, next.getValue().remove());
    } catch (MalformedDataException e) {
      totalCount -= next.getValue().size();
      connection.close(String.valueOf(e.getMessage()));
      return;
    }
    if (!next.getValue().isEmpty()) {
      queues.put(connection, next.getValue());
    }
  }
}
