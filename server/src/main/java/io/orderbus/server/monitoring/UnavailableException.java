package io.orderbus.server.monitoring;

/** A request cannot be answered now. The client gets status 503 and the message. */
final class UnavailableException extends Exception {
  UnavailableException(String message) {
    super(message);
  }
}
