package io.orderbus.protocol;

/**
 * Data has a valid checksum and a format that this release does not know. It is not corrupt, so
 * code that skips or replaces corrupt stored data must let this exception propagate.
 */
public final class UnsupportedFormatException extends MalformedDataException {
  private static final long serialVersionUID = 1L;

  public UnsupportedFormatException(String message) {
    super(message);
  }

  public UnsupportedFormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
