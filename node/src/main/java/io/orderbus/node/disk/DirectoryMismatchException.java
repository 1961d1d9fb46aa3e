package io.orderbus.node.disk;

import java.io.IOException;

/**
 * A directory lacks the identity or the files that were recorded for it. No data was changed. The
 * message names the cause and the remedy for the operator.
 */
public final class DirectoryMismatchException extends IOException {
  private static final long serialVersionUID = 1;

  public DirectoryMismatchException(String message) {
    super(message);
  }
}
