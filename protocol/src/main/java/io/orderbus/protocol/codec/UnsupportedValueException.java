package io.orderbus.protocol.codec;

/** A value has a part that the schema version of the codec lacks. */
public final class UnsupportedValueException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  UnsupportedValueException(String declaration, int version) {
    super("%s does not exist in schema version=%s".formatted(declaration, version));
  }
}
