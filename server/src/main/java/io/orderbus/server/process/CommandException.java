package io.orderbus.server.process;

import java.io.Serial;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;

/** Ends a command with a message for its user, and no stack trace. */
public final class CommandException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  private final ExitCode exitCode;

  public CommandException(ExitCode exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  public ExitCode getExitCode() {
    return exitCode;
  }

  /** Returns the text of an expected failure for the user. */
  public static String formatMessage(Throwable failure) {
    if (failure instanceof UncheckedIOException wrapper
        && wrapper.getCause() != null
        && wrapper.getCause().toString().equals(wrapper.getMessage())) {
      return formatMessage(wrapper.getCause());
    }
    // The message of such an exception is only a path; its class is the reason.
    if (failure instanceof FileSystemException e && e.getReason() == null) {
      return e.getMessage() + ": " + e.getClass().getSimpleName();
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
