package io.orderbus.node.disk;

import java.io.IOException;
import java.nio.file.Path;

/** The device has failed a read of a file that has a second copy. The file may be intact. */
public final class UnreadableCopyException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableCopyException(Path file, IOException cause) {
    super("cannot read %s: %s".formatted(file, cause.getMessage()), cause);
  }

  /** Returns the error that ends a start if the other copy is not valid either. */
  public IOException createStartFailure() {
    return new IOException(
        getMessage()
            + ", and no other copy is readable and valid. The data may be intact: keep the"
            + " directory, check its volume, and start again.");
  }
}
