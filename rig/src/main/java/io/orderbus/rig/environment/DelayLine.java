package io.orderbus.rig.environment;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Controls the process built from {@code delay_line.c}. Not thread-safe. */
final class DelayLine {
  /** Covers the wake-up of an idle virtual core. A small machine has no core to spare for it. */
  private static final long SPIN_NANOS = 100_000;

  private static final int MIN_CORES_TO_SPIN = 16;

  /** A thread also runs the receiver's TCP input, which limits it to about 100,000 packets/s. */
  private static final int CORES_PER_THREAD = 11;

  private static final Pattern LATENESS_BUCKET = Pattern.compile("(\\d+):(\\d+)");

  private final int threadCount;
  private final PrintWriter commands;
  private final BufferedReader replies;
  private final ProcessHandle process;

  DelayLine(Path directory) {
    Path program =
        Commands.compileResource(
            "delay_line.c", directory.resolve("delay_line"), "-pthread", "-fno-strict-aliasing");
    int coreCount = Runtime.getRuntime().availableProcessors();
    threadCount = Math.ceilDiv(coreCount, CORES_PER_THREAD);
    long spinNanos = coreCount < MIN_CORES_TO_SPIN ? 0 : SPIN_NANOS;
    try {
      Process started =
          new ProcessBuilder(program.toString(), "" + threadCount, "" + spinNanos)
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

  int getThreadCount() {
    return threadCount;
  }

  /** Returns the netfilter queue in which the delayed packets of {@code source} must wait. */
  static int getQueueNumber(Host source) {
    return source.index();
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
    return Long.parseLong(sendRequest("sync"));
  }

  /** Returns the count of packets since the last call, by their time past the deadline. */
  Map<Duration, Long> takeLatenessCounts() {
    return LATENESS_BUCKET
        .matcher(sendRequest("lateness"))
        .results()
        .collect(
            Collectors.toMap(
                bucket -> Duration.of(Long.parseLong(bucket.group(1)), ChronoUnit.MICROS),
                bucket -> Long.valueOf(bucket.group(2))));
  }

  private String sendRequest(String command) {
    commands.println(command);
    commands.flush();
    try {
      String reply = replies.readLine();
      if (reply == null) {
        throw new EnvironmentException("the delay line exited; its error is on standard error");
      }
      return reply;
    } catch (IOException e) {
      throw new EnvironmentException("cannot read from the delay line", e);
    }
  }

  ProcessHandle getProcess() {
    return process;
  }
}
