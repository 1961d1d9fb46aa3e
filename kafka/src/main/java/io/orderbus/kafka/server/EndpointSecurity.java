package io.orderbus.kafka.server;

import io.orderbus.kafka.request.Caller;
import java.io.IOException;
import java.net.Socket;

/** How an endpoint's connections are encrypted, and their peers identified. Thread-safe. */
public sealed interface EndpointSecurity permits PlaintextSecurity, TlsSecurity {
  /** Returns the Kafka cluster id, which is the same at each endpoint of a cluster. */
  String getClusterId();

  /** Returns the socket to use in place of the connected {@code socket}, after any handshake. */
  Socket secureSocket(Socket socket, boolean outbound) throws IOException;

  /**
   * Returns the peer of a secured socket, with its current rights. Fails if it is no longer
   * trusted.
   */
  Caller identifyPeer(Socket socket) throws IOException;

  /** Returns false if any rights have changed since {@code caller} was identified. */
  default boolean hasCurrentPolicy(Caller caller) throws IOException {
    return true;
  }
}
