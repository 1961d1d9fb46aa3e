package io.orderbus.kafka.request;

import io.orderbus.client.OrderbusException;
import io.orderbus.server.process.CommandException;
import java.io.Serial;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request, or its part for one partition, gets an error code. */
public final class RequestException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  private static final Logger LOG = LoggerFactory.getLogger(RequestException.class);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(1);

  /** When each error was last logged, in {@link System#nanoTime}. */
  private static final Map<Errors, Long> LOG_TIMES = new EnumMap<>(Errors.class);

  private final Errors error;

  public RequestException(Errors error, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.error = error;
  }

  /**
   * Converts a failure of the Java client or of a handler, and rethrows any other.
   *
   * @param retryError the code with which Kafka clients repeat this kind of request
   */
  public static RequestException convertFailure(Throwable failure, Errors retryError) {
    return switch (failure) {
      case RequestException e -> e;
      case CompletionException e when e.getCause() != null ->
          convertFailure(e.getCause(), retryError);
      case OrderbusException e ->
          new RequestException(
              switch (e.getCode()) {
                case STREAM_NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
                case PERMISSION_DENIED -> Errors.TOPIC_AUTHORIZATION_FAILED;
                default -> retryError;
              },
              CommandException.formatMessage(e));
      default -> throw new IllegalStateException("unexpected failure of a request", failure);
    };
  }

  public Errors getError() {
    return error;
  }

  /** Returns the code for the response. Most responses have no message, so this logs it. */
  public short reportError(Caller caller) {
    if (tryStartLogInterval(error)) {
      LOG.warn("{} for client {}: {}", error, caller.name(), getMessage());
    }
    return error.code();
  }

  private static synchronized boolean tryStartLogInterval(Errors error) {
    long nowNanos = System.nanoTime();
    Long loggedNanos = LOG_TIMES.get(error);
    if (loggedNanos != null && nowNanos - loggedNanos < LOG_INTERVAL.toNanos()) {
      return false;
    }
    LOG_TIMES.put(error, nowNanos);
    return true;
  }
}
