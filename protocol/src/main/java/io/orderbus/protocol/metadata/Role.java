package io.orderbus.protocol.metadata;

/** The kind of process at one end of a connection. */
public enum Role {
  CLIENT,
  BROKER,
  STORAGE,
  CONTROLLER
}
