package io.orderbus.protocol;

import java.io.Serial;

/**
 * Bytes from a peer, a disk or the object store violate their format or checksum, or a peer sent a
 * message that the protocol does not allow.
 */
public sealed class MalformedDataException extends RuntimeException
    permits UnsupportedFormatException {
  @Serial private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Returns the error for a well-formed message or command that its receiver does not accept. */
  public static MalformedDataException createUnexpected(Object message) {
    return new MalformedDataException("unexpected " + message.getClass().getSimpleName());
  }
}
