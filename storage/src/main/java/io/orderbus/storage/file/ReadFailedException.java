package io.orderbus.storage.file;

import java.io.IOException;

/** The device has failed a read of an open file. The bytes may be intact, and readable later. */
public final class ReadFailedException extends IOException {
  ReadFailedException(String message, IOException cause) {
    super(message, cause);
  }
}
