package io.orderbus.rig.environment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Reads the scheduler state of another process's threads from /proc. */
final class ThreadStates {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  private ThreadStates() {}

  /** Waits for SIGSTOP to take effect. A thread first completes the disk write that it is in. */
  static void waitUntilStopped(Process process) {
    if (!Polling.waitUntil(() -> !process.isAlive() || isStopped(process), STOP_TIMEOUT)) {
      throw new EnvironmentException(
          "process %d did not stop within %s".formatted(process.pid(), STOP_TIMEOUT));
    }
  }

  private static boolean isStopped(Process process) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads.toList()) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
      return true;
    } catch (IOException threadExited) {
      return false;
    }
  }
}
