package io.orderbus.rig.environment;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/** Controls the process built from {@code delay_line.c}. Not thread-safe. */
final class DelayLine {
  private final PrintWriter commands;
  private final BufferedReader replies;
  private final ProcessHandle process;

  DelayLine(Path directory) {
    Path program =
        Commands.compileResource("delay_line.c", directory.resolve("delay_line"), "-pthread");
    try {
      Process started =
          new ProcessBuilder(program.toString()).redirectError(Redirect.INHERIT).start();
      commands = new PrintWriter(started.outputWriter());
      replies = started.inputReader();
      process = started.toHandle();
    } catch (IOException e) {
      throw new EnvironmentException("cannot start " + program, e);
    }
  }

  /** Creates the TUN device {@code device} for the packets that {@code source} sends. */
  void addSource(Host source, String device) {
    commands.println("add " + source.index() + " " + device);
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
