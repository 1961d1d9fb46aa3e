package io.orderbus.client.internal;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReaderCommands;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent command, sent to broker after broker until one gives a result other than {@link
 * ErrorCode#UNAVAILABLE}, or until the deadline. Each broker has its own copy of the rights, so
 * {@link ErrorCode#PERMISSION_DENIED} is the result only once all reachable brokers give it.
 *
 * <p>A slow attempt stays pending while the next broker is tried, so a broker that is cut off costs
 * little time, and a command that is slow everywhere still completes.
 */
final class RetriedRequest implements Cancellable {
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final Supplier<List<BrokerLink>> brokers;
  private final Command command;
  private final BooleanSupplier isAbandoned;
  private final Consumer<Result> callback;
  private final long startNanos;
  private final Map<BrokerLink, Cancellable> attempts = new LinkedHashMap<>();
  private final Map<BrokerLink, String> failureMessages = new LinkedHashMap<>();

  /** The brokers whose latest result is a denial. */
  private final Map<BrokerLink, Result.Failure> denials = new LinkedHashMap<>();

  private Cancellable deadlineTimer = Cancellable.NONE;
  private Cancellable attemptTimer = Cancellable.NONE;
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  private int nextBrokerIndex;
  private boolean usesWindow;

  /** Ends the retries. It is the result only once every attempt is refused. */
  private Result.@Nullable Failure attemptRefusal;

  private RetriedRequest(
      EventLoop eventLoop,
      Supplier<List<BrokerLink>> brokers,
      Command command,
      BooleanSupplier isAbandoned,
      Consumer<Result> callback) {
    this.eventLoop = eventLoop;
    this.brokers = brokers;
    this.command = command;
    this.isAbandoned = isAbandoned;
    this.callback = callback;
    this.startNanos = eventLoop.getTimeNanos();
  }

  /**
   * Starts the request. Unless it is cancelled, {@code callback} runs once, never within this call.
   *
   * @param brokers the candidates, best first
   */
  static Cancellable start(
      EventLoop eventLoop,
      Supplier<List<BrokerLink>> brokers,
      Command command,
      long deadlineNanos,
      Consumer<Result> callback) {
    return start(eventLoop, brokers, command, deadlineNanos, () -> false, callback);
  }

  /**
   * The same, but no attempt starts once {@code isAbandoned} is true. A pending attempt can still
   * take effect, so {@code callback} gets its result.
   */
  static Cancellable start(
      EventLoop eventLoop,
      Supplier<List<BrokerLink>> brokers,
      Command command,
      long deadlineNanos,
      BooleanSupplier isAbandoned,
      Consumer<Result> callback) {
    return new RetriedRequest(eventLoop, brokers, command, isAbandoned, callback)
        .begin(deadlineNanos);
  }

  /**
   * Starts a request that the client makes by itself, so that a failure can cause thousands. Its
   * attempts wait for each link's {@link CallWindow}.
   */
  static Cancellable startInTurn(
      EventLoop eventLoop,
      Supplier<List<BrokerLink>> brokers,
      Command command,
      long deadlineNanos,
      Consumer<Result> callback) {
    RetriedRequest request = new RetriedRequest(eventLoop, brokers, command, () -> false, callback);
    request.usesWindow = true;
    return request.begin(deadlineNanos);
  }

  private Cancellable begin(long deadlineNanos) {
    deadlineTimer =
        eventLoop.schedule(Math.max(0, deadlineNanos - startNanos), this::handleDeadline);
    startAttempt();
    return this;
  }

  @Override
  public void cancel() {
    deadlineTimer.cancel();
    attemptTimer.cancel();
    attempts.values().forEach(Cancellable::cancel);
    attempts.clear();
  }

  private void startAttempt() {
    if (isAbandoned.getAsBoolean()) {
      if (attempts.isEmpty()) {
        attemptTimer = eventLoop.schedule(0, this::handleDeadline);
      }
      return;
    }
    List<BrokerLink> candidates = brokers.get();
    long nowNanos = eventLoop.getTimeNanos();
    if (!denials.isEmpty()) {
      candidates.forEach(BrokerLink::activate);
    } else if (nextBrokerIndex > 0 || candidates.stream().noneMatch(BrokerLink::isConnected)) {
      BrokerPool.activateCandidates(candidates, nowNanos - startNanos, nowNanos);
    }
    if (isDeniedByAllReachable(candidates)) {
      if (attempts.isEmpty()) {
        completeWithRefusal(denials.values().iterator().next());
      }
      return;
    }
    for (int step = 0; step < candidates.size(); step++) {
      int index = (nextBrokerIndex + step) % candidates.size();
      BrokerLink broker = candidates.get(index);
      if (broker.isConnected() && !attempts.containsKey(broker)) {
        nextBrokerIndex = index + 1;
        long timeoutNanos = MIN_ATTEMPT_TIMEOUT_NANOS + nowNanos - startNanos;
        Consumer<Result> onResult = result -> handleResult(broker, result);
        attempts.put(
            broker,
            usesWindow
                ? broker.callInTurn(command, timeoutNanos, onResult)
                : broker.call(command, timeoutNanos, onResult));
        scheduleAttempt(HEDGE_DELAY_NANOS);
        return;
      }
    }
    // Never on the first call, which runs within start. An earlier attempt may have taken effect.
    boolean canFail =
        retryDelayNanos > MIN_RETRY_DELAY_NANOS && attempts.isEmpty() && failureMessages.isEmpty();
    if (canFail && candidates.stream().allMatch(BrokerLink::hasFailedAuthentication)) {
      cancel();
      callback.accept(new Result.Failure(ErrorCode.PERMISSION_DENIED, describeFailures()));
    } else {
      scheduleRetry(/* minDelayNanos= */ 0);
    }
  }

  private boolean isDeniedByAllReachable(List<BrokerLink> candidates) {
    return denials.keySet().stream()
        .anyMatch(
            denier ->
                candidates.stream()
                    .filter(broker -> broker.mayBeReachable(denier))
                    .allMatch(denials::containsKey));
  }

  private void handleResult(BrokerLink broker, Result result) {
    attempts.remove(broker);
    if (result instanceof Result.Failure failure && failure.code() == ErrorCode.UNAVAILABLE) {
      failureMessages.put(broker, failure.message());
      denials.remove(broker);
    } else if (result instanceof Result.Failure failure
        && failure.code() == ErrorCode.PERMISSION_DENIED) {
      if (denials.put(broker, failure) == null && attemptRefusal == null) {
        scheduleAttempt(0);
        return;
      }
    } else if (result instanceof Result.Failure failure && refusesOnlyOneAttempt(failure)) {
      attemptRefusal = failure;
      attemptTimer.cancel();
    } else {
      complete(result);
      return;
    }
    if (attemptRefusal == null) {
      scheduleRetry(broker.reserveRetry());
    } else if (attempts.isEmpty()) {
      completeWithRefusal(attemptRefusal);
    }
  }

  private void completeWithRefusal(Result.Failure refusal) {
    boolean mayHaveTakenEffect = !failureMessages.isEmpty() && refusesOnlyOneAttempt(refusal);
    complete(mayHaveTakenEffect ? refusal.toUnknownOutcome() : refusal);
  }

  /** Only the controllers' log orders all attempts of an operator's command. */
  private boolean refusesOnlyOneAttempt(Result.Failure failure) {
    if (command instanceof Command.PromoteStandby) {
      return true;
    }
    // The conflicting epoch can be a successor of the one that another attempt has started or
    // ended. A standby can have been the primary at that attempt.
    if (command instanceof ReaderCommands.DeleteReader
        || (command instanceof ReaderCommands.ClaimReader claim && claim.replacesPosition())) {
      return failure.code() == ErrorCode.PRODUCER_FENCED
          || failure.equals(Result.Failure.createStandbyRefusal());
    }
    if (command instanceof Command.OperatorCommand || command instanceof Command.DeleteSnapshot) {
      return failure.code() == ErrorCode.PERMISSION_DENIED;
    }
    return command instanceof Command.DeclareControllerLost
        || command instanceof Command.FinalizeUpgrade
        || command instanceof Command.ResetTimestamps;
  }

  private void complete(Result result) {
    cancel();
    callback.accept(result);
  }

  private void scheduleRetry(long minDelayNanos) {
    scheduleAttempt(Math.max(retryDelayNanos, minDelayNanos));
    retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
  }

  private void scheduleAttempt(long delayNanos) {
    attemptTimer.cancel();
    attemptTimer = eventLoop.schedule(delayNanos, this::startAttempt);
  }

  private void handleDeadline() {
    cancel();
    callback.accept(
        Result.Failure.createUnavailable(
            "%s timed out: %s".formatted(command.getClass().getSimpleName(), describeFailures())));
  }

  private String describeFailures() {
    return brokers.get().stream().map(this::describeFailure).collect(Collectors.joining("; "));
  }

  private String describeFailure(BrokerLink broker) {
    Result.Failure denial = denials.get(broker);
    String cause =
        broker.isConnected()
            ? (denial == null
                ? failureMessages.getOrDefault(broker, "no response")
                : denial.message())
            : broker.getDisconnectReason();
    String prefix = broker.getAddress() + ": ";
    return cause.startsWith(prefix) ? cause : prefix + cause;
  }
}
