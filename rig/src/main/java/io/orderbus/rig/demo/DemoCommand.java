package io.orderbus.rig.demo;

import io.orderbus.client.OrderbusException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code orderbus demo}. */
@Command(
    name = "demo",
    description = {
      "Run gateways and a matcher on a temporary local cluster, kill the stream's owner, and check the history.",
      "Takes about 30 s. Exit code 0 only if every check holds."
    },
    footer = "%nExample:%n  ./orderbus demo --rate 5000")
public final class DemoCommand implements Callable<Integer> {
  private static final int MIN_RATE = 100;
  private static final int MAX_RATE = 200_000;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  CommandSpec command;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Requests per second. Default: 500 per core, and at most 30000.")
  int requestRate = Math.min(30_000, 500 * Runtime.getRuntime().availableProcessors());

  @Override
  public Integer call() throws IOException, ExecutionException {
    if (requestRate < MIN_RATE || requestRate > MAX_RATE) {
      throw new ParameterException(
          command.commandLine(),
          "--rate=%d must be from %d to %d".formatted(requestRate, MIN_RATE, MAX_RATE));
    }
    CompletableFuture<Void> cleanup = new CompletableFuture<>();
    Thread demoThread = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  demoThread.interrupt();
                  cleanup.join();
                }));
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      return runDemo(cluster, command.commandLine().getOut());
    } finally {
      cleanup.complete(null);
    }
  }

  private int runDemo(TemporaryCluster cluster, PrintWriter output)
      throws IOException, ExecutionException {
    try (DemoRun run = new DemoRun(cluster, output)) {
      if (run.runDemo(requestRate)) {
        output.printf("%nPASSED%n");
        return ExitCode.OK;
      }
    } catch (InterruptedException | OrderbusException e) {
      if (e instanceof InterruptedException || Thread.interrupted()) {
        output.printf("%nInterrupted. Stopping the cluster.%n");
        return ExitCode.SOFTWARE;
      }
      command.commandLine().getErr().println("orderbus: " + e.getMessage());
    }
    cluster.keepDirectory();
    output.printf("%nFAILED. The logs and data are in %s%n", cluster.getDirectory());
    return ExitCode.SOFTWARE;
  }
}
