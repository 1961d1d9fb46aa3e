package io.orderbus.client.internal.snapshot;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SnapshotPartRead;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one transfer. It sends each command to one broker at a time, because a hedged
 * part would double the load, and it stays with the broker that answered last.
 */
final class BrokerChannel {
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * The consecutive attempts at one broker get this fraction of its call's timeout, so that one
   * broker of each zone is tried.
   */
  private static final int ATTEMPT_TIMEOUT_DIVISOR = 3;

  /** One failed request to the object store should not move a transfer to another zone. */
  private static final int ATTEMPTS_PER_BROKER = 2;

  /** Never reached: a call's own timers, which progress restarts, end it first. */
  private static final long LINK_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(365);

  private final EventLoop eventLoop;
  private final Network network;
  private final ClientServices client;
  private final List<Address> addresses;
  private final Consumer<BrokerChannel> closeHandler;
  private final Map<Integer, Link> linksByIndex = new TreeMap<>();
  private final Set<Call<?>> calls = new LinkedHashSet<>();
  private int preferredIndex;
  private @Nullable OrderbusException closeCause;

  BrokerChannel(
      EventLoop eventLoop,
      Network network,
      ClientServices client,
      List<Address> addresses,
      Consumer<BrokerChannel> closeHandler) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.client = client;
    this.addresses = addresses;
    this.closeHandler = closeHandler;
  }

  /**
   * Sends {@code command} until its result is not {@link ErrorCode#UNAVAILABLE}, or until the
   * timeout. Each broker has its own copy of the rights, so a denial is the result only once all
   * reachable brokers give it.
   */
  <R extends Result> CompletableFuture<R> call(
      Command command, Class<R> resultType, long timeoutNanos) {
    return call(() -> command, code -> false, resultType, timeoutNanos);
  }

  /** The same, with a new command for each attempt, and further error codes that are retried. */
  <R extends Result> CompletableFuture<R> call(
      Supplier<Command> commands,
      Predicate<ErrorCode> isRetriable,
      Class<R> resultType,
      long timeoutNanos) {
    if (closeCause != null) {
      return CompletableFuture.failedFuture(closeCause);
    }
    Call<R> call = new Call<>(commands, isRetriable, resultType, timeoutNanos);
    calls.add(call);
    call.restartBrokerTimer();
    call.startAttempt();
    return call.future;
  }

  /** Fails the pending calls with {@code cause}. */
  void failCalls(OrderbusException cause) {
    List.copyOf(calls).forEach(call -> call.fail(cause));
  }

  /** Closes the connections, and fails all present and future calls. Idempotent. */
  void close() {
    if (closeCause == null) {
      closeCause = new OrderbusException(Code.CLOSED, "the snapshot transfer is closed");
      failCalls(closeCause);
      linksByIndex.values().forEach(Link::close);
      closeHandler.accept(this);
    }
  }

  private Link openLink(int brokerIndex) {
    return new Link(
        eventLoop,
        network,
        addresses.get(brokerIndex),
        new Link.Listener() {
          @Override
          public void handleConnect() {
            calls.forEach(call -> call.handleConnect(brokerIndex));
          }

          @Override
          public void handleMessage(Message message) {
            throw MalformedDataException.createUnexpected(message);
          }
        });
  }

  /** A received buffer is valid only during its callback. */
  private static Result copyBuffers(Result result) {
    return result instanceof SnapshotPartRead read
        ? new SnapshotPartRead(
            read.windowPartCount(), Unpooled.wrappedBuffer(ByteBufUtil.getBytes(read.part())))
        : result;
  }

  private final class Call<R extends Result> {
    final CompletableFuture<R> future = new CompletableFuture<>();
    private final Supplier<Command> commands;
    private final Predicate<ErrorCode> isRetriable;
    private final Class<R> resultType;
    private final long attemptTimeoutNanos;
    private final long timeoutNanos;
    private Cancellable deadlineTimer;
    private Cancellable brokerTimer = Cancellable.NONE;
    private final Map<Integer, Failure> failuresByIndex = new TreeMap<>();

    /** The brokers that denied their latest attempt. */
    private final Set<Link> deniers = new HashSet<>();

    private @Nullable Failure denial;
    private Cancellable attempt = Cancellable.NONE;
    private int brokerIndex = preferredIndex;
    private int failureCount;
    private boolean isConnecting;

    Call(
        Supplier<Command> commands,
        Predicate<ErrorCode> isRetriable,
        Class<R> resultType,
        long timeoutNanos) {
      this.commands = commands;
      this.isRetriable = isRetriable;
      this.resultType = resultType;
      this.attemptTimeoutNanos = timeoutNanos / ATTEMPT_TIMEOUT_DIVISOR;
      this.timeoutNanos = timeoutNanos;
      this.deadlineTimer = eventLoop.schedule(timeoutNanos, this::handleDeadline);
    }

    void startAttempt() {
      isConnecting = !getLink().isConnected();
      if (isConnecting) {
        attempt = eventLoop.schedule(CONNECT_TIMEOUT_NANOS, this::sendCommand);
      } else {
        sendCommand();
      }
    }

    void handleConnect(int connectedIndex) {
      if (isConnecting && connectedIndex == brokerIndex) {
        attempt.cancel();
        sendCommand();
      }
    }

    void fail(OrderbusException cause) {
      finish();
      future.completeExceptionally(cause);
    }

    void restartBrokerTimer() {
      brokerTimer.cancel();
      brokerTimer = eventLoop.schedule(attemptTimeoutNanos, this::handleBrokerTimeout);
    }

    /** The time that this call waited behind another of the same connection does not count. */
    void handleProgress(int answeredIndex) {
      if (answeredIndex == brokerIndex) {
        restartBrokerTimer();
        deadlineTimer.cancel();
        deadlineTimer = eventLoop.schedule(timeoutNanos, this::handleDeadline);
      }
    }

    private void handleBrokerTimeout() {
      attempt.cancel();
      failuresByIndex.putIfAbsent(
          brokerIndex,
          Failure.createUnavailable(addresses.get(brokerIndex) + ": request timed out"));
      selectNextBroker();
      startAttempt();
    }

    private void selectNextBroker() {
      brokerIndex = (brokerIndex + 1) % addresses.size();
      restartBrokerTimer();
    }

    private Link getLink() {
      return linksByIndex.computeIfAbsent(brokerIndex, BrokerChannel.this::openLink);
    }

    private void sendCommand() {
      isConnecting = false;
      attempt = getLink().call(commands.get(), LINK_TIMEOUT_NANOS, this::handleResult);
    }

    private void handleResult(Result result) {
      if (resultType.isInstance(result)) {
        preferredIndex = brokerIndex;
        finish();
        calls.forEach(call -> call.handleProgress(brokerIndex));
        future.complete(resultType.cast(copyBuffers(result)));
      } else if (result instanceof Failure failure
          && (failure.code() == ErrorCode.UNAVAILABLE
              || failure.code() == ErrorCode.PERMISSION_DENIED
              || isRetriable.test(failure.code()))) {
        handleAttemptFailure(failure);
      } else {
        fail(client.toException(result));
      }
    }

    private void handleAttemptFailure(Failure failure) {
      boolean isFirstFailure = failuresByIndex.put(brokerIndex, failure) == null;
      boolean isDenied = failure.code() == ErrorCode.PERMISSION_DENIED;
      if (isDenied) {
        denial = failure;
        deniers.add(getLink());
      } else {
        deniers.remove(getLink());
      }
      if (denial != null
          && linksByIndex.size() == addresses.size()
          && deniers.stream().anyMatch(this::isDeniedByAllReachable)) {
        fail(client.toException(denial));
        return;
      }
      if (isDenied || ++failureCount % ATTEMPTS_PER_BROKER == 0 || !getLink().isConnected()) {
        selectNextBroker();
      }
      attempt =
          eventLoop.schedule(
              isDenied && isFirstFailure ? 0 : RETRY_DELAY_NANOS, this::startAttempt);
    }

    private boolean isDeniedByAllReachable(Link denier) {
      return linksByIndex.values().stream()
          .filter(link -> link.mayBeReachable(denier))
          .allMatch(deniers::contains);
    }

    private void handleDeadline() {
      String causes =
          failuresByIndex.values().stream()
              .map(Failure::message)
              .distinct()
              .collect(Collectors.joining("; "));
      fail(
          new OrderbusException(
              Code.UNAVAILABLE,
              "%s timed out: %s"
                  .formatted(
                      commands.get().getClass().getSimpleName(),
                      causes.isEmpty() ? "no response" : causes)));
    }

    private void finish() {
      calls.remove(this);
      brokerTimer.cancel();
      deadlineTimer.cancel();
      attempt.cancel();
    }
  }
}
