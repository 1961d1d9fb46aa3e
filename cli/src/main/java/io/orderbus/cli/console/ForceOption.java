package io.orderbus.cli.console;

import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import picocli.CommandLine.Option;

/** The {@code --force} option of a destructive command, which never prompts. */
public final class ForceOption {
  @Option(
      names = "--force",
      description = "Do it. Otherwise the command only says what it would do.")
  boolean force;

  /** Ends the command with {@code consequences} as its error, unless the option is given. */
  public void requireConfirmation(String consequences) {
    if (!force) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, consequences + "\nNothing has changed. To proceed, add --force.");
    }
  }
}
