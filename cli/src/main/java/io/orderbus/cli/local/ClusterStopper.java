package io.orderbus.cli.local;

import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Stops the processes of a local cluster: with SIGTERM, and after a timeout with SIGKILL. */
final class ClusterStopper {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private ClusterStopper() {}

  static void stopNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    if (!signalAndWait(nodes, ProcessHandle::destroy)
        && !signalAndWait(nodes, ProcessHandle::destroyForcibly)) {
      throw new CommandException(
          ExitCode.FAILURE, "a node survived SIGKILL; see: ./orderbus local status");
    }
    for (LocalNode node : nodes) {
      node.deleteProcessFiles();
    }
  }

  /** Returns whether all processes have ended. */
  private static boolean signalAndWait(List<LocalNode> nodes, Consumer<ProcessHandle> signal)
      throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      node.findProcess().ifPresent(signal);
    }
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    for (LocalNode node : nodes) {
      while (node.findProcess().isPresent()) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    return true;
  }
}
