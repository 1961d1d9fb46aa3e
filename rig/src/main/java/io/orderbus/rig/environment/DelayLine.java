package io.orderbus.rig.environment;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/** Controls the process built from {@code delay_line.c}. Not thread-safe. */
final class DelayLine {
  /** Covers the wake-up of an idle virtual core. A small machine has no core to spare for it. */
  private static final long SPIN_NANOS = 100_000;

  private static final int MIN_CORES_TO_SPIN = 16;

  private final PrintWriter commands;
  private final BufferedReader replies;
  private final ProcessHandle process;

  DelayLine(Path directory) {
    Path program =
        Commands.compileResource("delay_line.c", directory.resolve("delay_line"), "-pthread");
    int coreCount = Runtime.getRuntime().availableProcessors();
    long spinNanos = coreCount < MIN_CORES_TO_SPIN ? 0 : SPIN_NANOS;
    try {
      Process started =
          new ProcessBuilder(program.toString(), "" + spinNanos)
              .redirectError(Redirect.INHERIT)
              .start();
      commands = new PrintWriter(started.outputWriter());
      replies = started.inputReader();
      process = started.toHandle();
    } catch (IOException e) {
      throw new EnvironmentException("cannot start " + program, e);
    }
    flushCommands();
  }

  /** Returns the TUN device to which delayed packets for {@code destination} must be routed. */
  static String getDevice(Host destination) {
    return "tun" + destination.index();
  }

  /**
   * Gives {@code destination} its own device and thread, so that no other host's load delays it.
   */
  void addDestination(Host destination) {
    commands.println("device " + getDevice(destination));
    flushCommands();
  }

  /** Takes effect by the next {@link #flushCommands()}. */
  void setLink(Host source, Host destination, LinkCondition condition) {
    commands.println(
        "link %s %s %s %s"
            .formatted(
                source.index(),
                destination.index(),
                condition.delay().toNanos(),
                condition.loss()));
  }

  /** Waits until all commands are applied. Returns the count of packets lost to full queues. */
  long flushCommands() {
    commands.println("sync");
    commands.flush();
    try {
      String reply = replies.readLine();
      if (reply == null) {
        throw new EnvironmentException("the delay line exited; its error is on standard error");
      }
      return Long.parseLong(reply);
    } catch (IOException e) {
      throw new EnvironmentException("cannot read from the delay line", e);
    }
  }

  ProcessHandle getProcess() {
    return process;
  }
}
