package io.orderbus.cli.client;

import io.orderbus.client.StreamReader;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports when a reader loses and regains its connection, and applies the limits on waiting. */
final class ReaderMonitor {
  /** An ordinary failover or first connection is shorter, and does not count as an outage. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(2);

  private final PrintWriter errors;
  private final @Nullable Duration idleTimeout;
  private final @Nullable Duration disconnectTimeout;
  private final Supplier<Optional<String>> authenticationProbe;
  private final LongSupplier endOffsetQuery;

  /** The stream's end after the idle timeout had passed, or -1 if that has not been queried. */
  private long idleEndOffset = -1;

  private long previousOffset = -1;
  private long probeNanos;
  private long deliveryNanos;
  private long connectedNanos;
  private boolean isDisconnectReported;

  /** {@code authenticationProbe} returns the cause if every broker refuses the client. */
  ReaderMonitor(
      PrintWriter errors,
      @Nullable Duration idleTimeout,
      @Nullable Duration disconnectTimeout,
      Supplier<Optional<String>> authenticationProbe,
      LongSupplier endOffsetQuery,
      long nowNanos) {
    this.errors = errors;
    this.idleTimeout = idleTimeout;
    this.disconnectTimeout = disconnectTimeout;
    this.authenticationProbe = authenticationProbe;
    this.endOffsetQuery = endOffsetQuery;
    this.probeNanos = nowNanos;
    this.deliveryNanos = nowNanos;
    this.connectedNanos = nowNanos;
  }

  /** Records that a broker serves the reader, and holds back a record for its replay quota. */
  void handleQuotaWait(long nextOffset, long nowNanos) {
    previousOffset = nextOffset;
    deliveryNanos = nowNanos;
    connectedNanos = nowNanos;
    idleEndOffset = -1;
    reportReconnection(nextOffset);
  }

  /**
   * Handles the result of one poll.
   *
   * @throws CommandException if a limit is reached, or authentication fails
   */
  void handlePoll(int polledCount, StreamReader.State state, long nextOffset, long nowNanos) {
    // A reader that stays behind at one offset has no broker that can deliver.
    boolean isConnected =
        state == StreamReader.State.CAUGHT_UP
            || (state == StreamReader.State.BEHIND
                && (polledCount > 0 || nextOffset != previousOffset));
    previousOffset = nextOffset;
    deliveryNanos = polledCount > 0 ? nowNanos : deliveryNanos;
    idleEndOffset = polledCount > 0 ? -1 : idleEndOffset;
    connectedNanos = polledCount > 0 || isConnected ? nowNanos : connectedNanos;
    if (isConnected) {
      reportReconnection(nextOffset);
    } else if (!isDisconnectReported && hasElapsed(REPORT_DELAY, nowNanos - connectedNanos)) {
      isDisconnectReported = true;
      errors.println("orderbus: disconnected at offset %d; retrying".formatted(nextOffset));
    }
    boolean isIdleTimeout = hasElapsed(idleTimeout, nowNanos - deliveryNanos);
    boolean isOutageTimeout =
        !isConnected
            && ((isIdleTimeout && isDisconnectReported)
                || hasElapsed(disconnectTimeout, nowNanos - connectedNanos));
    if (isOutageTimeout
        || (isDisconnectReported && hasElapsed(REPORT_DELAY, nowNanos - probeNanos))) {
      probeNanos = nowNanos;
      checkAuthentication(nextOffset);
    }
    if (isOutageTimeout) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "no broker could deliver offset %d for %dms; the stream may have more records"
              .formatted(nextOffset, Duration.ofNanos(nowNanos - connectedNanos).toMillis()));
    }
    if (isIdleTimeout && state == StreamReader.State.CAUGHT_UP && isAtEnd(nextOffset)) {
      throw new CommandException(
          ExitCode.IDLE,
          "the stream is idle at offset %d: --idle-timeout has passed".formatted(nextOffset));
    }
  }

  private void reportReconnection(long nextOffset) {
    if (isDisconnectReported) {
      isDisconnectReported = false;
      errors.println("orderbus: reconnected at offset " + nextOffset);
    }
  }

  /** The reader's state can be from before a pause of this process, so it proves no idle stream. */
  private boolean isAtEnd(long nextOffset) {
    if (idleEndOffset < 0) {
      idleEndOffset = endOffsetQuery.getAsLong();
    }
    return nextOffset >= idleEndOffset;
  }

  private void checkAuthentication(long nextOffset) {
    Optional<String> cause = authenticationProbe.get();
    if (cause.isPresent()) {
      throw new CommandException(
          ExitCode.PERMISSION_DENIED,
          "no broker could deliver offset %d; %s".formatted(nextOffset, cause.get()));
    }
  }

  private static boolean hasElapsed(@Nullable Duration timeout, long elapsedNanos) {
    return timeout != null && elapsedNanos > timeout.toNanos();
  }
}
