package io.orderbus.cli.local;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.HttpConfig;
import io.orderbus.server.process.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * One process of a local cluster, and its directory.
 *
 * @param zone empty for the object store
 */
public record LocalNode(String name, Kind kind, String zone, Address address, Path directory) {
  /**
   * The operating system derives a start time from the boot time, which moves slightly when the
   * clock is adjusted. No pid is reused this quickly.
   */
  private static final long START_TIME_TOLERANCE_MILLIS = 2_000;

  /** What a process runs. */
  public enum Kind {
    CONTROLLER,
    STORAGE,
    BROKER,
    S3;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Path getConfigFile() {
    return directory.resolve(kind == Kind.S3 ? "config.properties" : "config.yaml");
  }

  /** Returns the {@code http_listen} of the node's file, if it is valid and has one. */
  public Optional<Address> findHttpAddress() {
    if (kind == Kind.S3) {
      return Optional.empty();
    }
    try {
      return HttpConfig.findListenAddress(getConfigFile(), Role.valueOf(kind.name()), null);
    } catch (CommandException _) {
      // The node reports an invalid file, which must not prevent status and stop.
      return Optional.empty();
    }
  }

  public Path getLogFile() {
    return directory.resolve("log");
  }

  /** Returns the node's process, unless it has ended or another process now has its pid. */
  public Optional<ProcessHandle> findProcess() throws IOException {
    try {
      long startTimeMillis = readNumber(getStartTimeFile());
      return ProcessHandle.of(readNumber(getPidFile()))
          .filter(
              process ->
                  isRunningSince(process.info(), startTimeMillis)
                      || hasConfigArgument(process.info()));
    } catch (NoSuchFileException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Makes {@code pid} the node's process, if it is still running. */
  void recordProcess(long pid) throws IOException {
    deleteProcessFiles();
    var startTime = ProcessHandle.of(pid).flatMap(process -> process.info().startInstant());
    if (startTime.isPresent()) {
      Files.writeString(getStartTimeFile(), startTime.get().toEpochMilli() + "\n");
      Files.writeString(getPidFile(), pid + "\n");
    }
  }

  void deleteProcessFiles() throws IOException {
    Files.deleteIfExists(getPidFile());
    Files.deleteIfExists(getStartTimeFile());
  }

  private static boolean isRunningSince(ProcessHandle.Info process, long startTimeMillis) {
    // A zombie, which a container without an init process never reaps, has no command.
    return process.command().isPresent()
        && process
            .startInstant()
            .filter(
                time ->
                    Math.abs(time.toEpochMilli() - startTimeMillis) <= START_TIME_TOLERANCE_MILLIS)
            .isPresent();
  }

  /** Identifies the process after a step of the wall clock, which changes its start time. */
  private boolean hasConfigArgument(ProcessHandle.Info process) {
    List<String> arguments = process.arguments().map(Arrays::asList).orElse(List.of());
    try {
      return !arguments.isEmpty()
          && Files.isSameFile(Path.of(arguments.getLast()), getConfigFile());
    } catch (IOException _) {
      return false;
    }
  }

  private static long readNumber(Path file) throws IOException {
    return Long.parseLong(Files.readString(file).strip());
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  private Path getStartTimeFile() {
    return directory.resolve("start_time");
  }
}
