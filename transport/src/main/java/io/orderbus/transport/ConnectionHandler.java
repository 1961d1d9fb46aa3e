package io.orderbus.transport;

import io.orderbus.protocol.message.Message;

/** Receives the events of connections. */
public interface ConnectionHandler {
  /** The handshake is complete. */
  void handleOpen(Connection connection);

  /**
   * Handles the next message. Its buffers are valid only until this method returns.
   *
   * @throws io.orderbus.protocol.MalformedDataException to close this connection with the
   *     exception's message
   */
  void handleMessage(Connection connection, Message message);

  /** The peer has answered, but the connection must not be used yet. It may open at any time. */
  default void handleDeferral(Connection connection, String reason) {}

  /**
   * The peer has proven its identity again, and {@link Connection#getPeerSerialNumber} may differ.
   */
  default void handleSessionRenewal(Connection connection) {}

  /** The connection is writable again. */
  default void handleWritable(Connection connection) {}

  /**
   * The last event of every connection that opened, or that {@link Network#connect} returned.
   *
   * @param timedOut whether the peer was silent, as opposed to closing, resetting or refusing
   */
  void handleClose(Connection connection, String reason, boolean timedOut);
}
