package io.orderbus.broker;

import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Admits admin commands at a bounded cost to this broker's loop and to the controllers. Connections
 * take turns, so a flood delays mainly its own client.
 */
final class AdminQueue {
  /** The unit of cost is a stream or node in an answer. This rate takes about 2% of a loop. */
  private static final long COST_PER_SECOND = 20_000;

  private static final long NANOS_PER_COST = TimeUnit.SECONDS.toNanos(1) / COST_PER_SECOND;

  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int COST_PER_COMMAND = 8;

  /** Larger answers have their own budget, so that no small one waits until they are paid. */
  private static final int MAX_SMALL_COST = 1024;

  /** All brokers together keep at most about this many commands pending in the controllers. */
  private static final int MAX_RUNNING_IN_CLUSTER = 1024;

  private static final int MIN_RUNNING_PER_BROKER = 4;
  private static final int MAX_WAITING_PER_CONNECTION = 4096;

  /** Shorter than a client's timeout for one attempt, so that no answer is sent in vain. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private record Waiting(
      int cost, Consumer<Consumer<Result>> task, Consumer<Result> callback, long deadlineNanos) {}

  /** A token bucket, which one command may overdraw. */
  private static final class Budget {
    /** The time at which the cost of the admitted commands is paid. */
    private long paidNanos;

    Budget(long nowNanos) {
      paidNanos = nowNanos - MAX_BURST_NANOS;
    }

    boolean tryCharge(int cost, long nowNanos) {
      if (paidNanos > nowNanos) {
        return false;
      }
      paidNanos = Math.max(paidNanos, nowNanos - MAX_BURST_NANOS) + cost * NANOS_PER_COST;
      return true;
    }
  }

  private static final class Client {
    final Queue<Waiting> waiting = new ArrayDeque<>();
    int runningCount;
  }

  private final EventLoop eventLoop;
  private final String brokerId;
  private final IntSupplier brokerCount;

  /** The connections with a waiting or running command. The next to have its turn is first. */
  private final SequencedMap<Connection, Client> clients = new LinkedHashMap<>();

  private final Budget smallAnswers;
  private final Budget largeAnswers;
  private int runningCount;
  private boolean pollScheduled;

  AdminQueue(EventLoop eventLoop, String brokerId, IntSupplier brokerCount) {
    this.eventLoop = eventLoop;
    this.brokerId = brokerId;
    this.brokerCount = brokerCount;
    this.smallAnswers = new Budget(eventLoop.getTimeNanos());
    this.largeAnswers = new Budget(eventLoop.getTimeNanos());
  }

  /**
   * Runs {@code task} with a callback for its result, or refuses it as {@code UNAVAILABLE}.
   *
   * @param itemCount the streams and nodes that the answer will have
   */
  void submitCommand(
      Connection connection,
      int itemCount,
      Consumer<Consumer<Result>> task,
      Consumer<Result> callback) {
    Client client = clients.get(connection);
    if (client == null) {
      client = new Client();
      clients.putFirst(connection, client);
    }
    if (client.waiting.size() >= MAX_WAITING_PER_CONNECTION) {
      callback.accept(createRefusal());
      return;
    }
    long deadlineNanos = eventLoop.getTimeNanos() + MAX_WAIT_NANOS;
    client.waiting.add(new Waiting(COST_PER_COMMAND + itemCount, task, callback, deadlineNanos));
    if (!pollScheduled) {
      pollCommands();
    }
  }

  private void pollCommands() {
    pollScheduled = true;
    refuseExpiredCommands();
    int maxRunningCount =
        Math.max(MIN_RUNNING_PER_BROKER, MAX_RUNNING_IN_CLUSTER / brokerCount.getAsInt());
    boolean hasStarted = true;
    while (hasStarted) {
      hasStarted = false;
      for (Connection connection : List.copyOf(clients.keySet())) {
        hasStarted |= tryStartCommand(connection, maxRunningCount);
      }
    }
    clients.values().removeIf(client -> client.waiting.isEmpty() && client.runningCount == 0);
    pollScheduled = clients.values().stream().anyMatch(client -> !client.waiting.isEmpty());
    if (pollScheduled) {
      eventLoop.schedule(POLL_INTERVAL_NANOS, this::pollCommands);
    }
  }

  /** One connection gets at most half of {@code maxRunningCount}. */
  private boolean tryStartCommand(Connection connection, int maxRunningCount) {
    Client client = Objects.requireNonNull(clients.get(connection));
    Waiting command = client.waiting.peek();
    if (command == null
        || runningCount >= maxRunningCount
        || client.runningCount >= maxRunningCount / 2
        || !connection.isWritable()
        || !(command.cost > MAX_SMALL_COST ? largeAnswers : smallAnswers)
            .tryCharge(command.cost, eventLoop.getTimeNanos())) {
      return false;
    }
    client.waiting.remove();
    clients.putLast(connection, client);
    runningCount++;
    client.runningCount++;
    command.task.accept(
        result -> {
          runningCount--;
          client.runningCount--;
          command.callback.accept(result);
        });
    return true;
  }

  private void refuseExpiredCommands() {
    long nowNanos = eventLoop.getTimeNanos();
    for (Client client : clients.values()) {
      while (!client.waiting.isEmpty() && nowNanos - client.waiting.element().deadlineNanos >= 0) {
        client.waiting.remove().callback.accept(createRefusal());
      }
    }
  }

  private Result createRefusal() {
    return Result.Failure.createUnavailable(
        "broker %s has too many admin commands".formatted(brokerId));
  }
}
