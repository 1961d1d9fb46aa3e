package io.orderbus.cli.client;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.transport.Connection;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Tells refused credentials from an outage. A producer or reader retries in both cases, because its
 * certificate can be renewed, and only a request reports each broker's cause.
 */
final class AuthenticationProbe {
  /** A request fails within milliseconds if every broker has refused the client. */
  private static final long TIMEOUT_MILLIS = 500;

  private AuthenticationProbe() {}

  /** Returns each broker's cause if authentication fails with all of them. */
  static Optional<String> findFailure(OrderbusClient client, String streamName) {
    return client
        .getEndOffsetAsync(streamName)
        .handle(
            (_, error) ->
                Optional.ofNullable(error)
                    .filter(AuthenticationProbe::isAuthenticationFailure)
                    .map(Throwable::getMessage))
        .completeOnTimeout(Optional.empty(), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  private static boolean isAuthenticationFailure(Throwable error) {
    return error instanceof OrderbusException failure
        && failure.getCode() == OrderbusException.Code.PERMISSION_DENIED
        && String.valueOf(failure.getMessage()).contains(Connection.AUTHENTICATION_FAILED);
  }
}
