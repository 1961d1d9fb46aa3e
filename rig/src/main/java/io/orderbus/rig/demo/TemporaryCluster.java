package io.orderbus.rig.demo;

import io.orderbus.rig.environment.EnvironmentException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;

/** A local cluster in a temporary directory, managed through {@code orderbus local}. */
final class TemporaryCluster implements AutoCloseable {
  /** A command that died of the demo's Ctrl-C could leave a node without a pid file. */
  private static final String IGNORE_SIGNALS_SCRIPT = "trap '' INT HUP; exec \"$@\"";

  private final Path directory = Files.createTempDirectory("orderbus-demo-");
  private boolean keepDirectory;

  TemporaryCluster() throws IOException {}

  Path getDirectory() {
    return directory;
  }

  /** Returns the bootstrap addresses, once the cluster is writable. */
  String startNodes() throws IOException {
    runLocalCommand("start");
    return Files.readString(directory.resolve("bootstrap")).strip();
  }

  /** Sends SIGKILL to the node {@code nodeId}. */
  void killNode(String nodeId) throws IOException {
    long pid = Long.parseLong(Files.readString(directory.resolve(nodeId).resolve("pid")).strip());
    if (!ProcessHandle.of(pid).map(ProcessHandle::destroyForcibly).orElse(false)) {
      throw new EnvironmentException("cannot kill %s: pid=%d".formatted(nodeId, pid));
    }
  }

  /** Makes {@link #close} keep the logs and data. */
  void keepDirectory() {
    keepDirectory = true;
  }

  @Override
  public void close() throws IOException {
    if (Files.exists(directory.resolve("cluster.properties"))) {
      runLocalCommand("stop");
    }
    if (keepDirectory) {
      return;
    }
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** Waits uninterruptibly: each command has its own timeout. */
  private void runLocalCommand(String action) throws IOException {
    String home =
        Objects.requireNonNull(System.getProperty("orderbus.home"), "orderbus.home is not set");
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                IGNORE_SIGNALS_SCRIPT,
                "bash",
                Path.of(home, "orderbus").toString(),
                "local",
                action,
                "--directory",
                directory.toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new EnvironmentException(
          "'local %s' failed with exit code %d".formatted(action, exitCode));
    }
  }
}
