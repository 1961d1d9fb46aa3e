package io.orderbus.cli.cluster;

import io.orderbus.cli.client.ClusterOptions;
import io.orderbus.cli.console.Output;
import io.orderbus.cli.console.WaitOption;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.ClusterStatus.Problem;
import io.orderbus.client.OrderbusClient;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show whether the cluster is healthy, and if not, what it waits for and what to do.",
      "Needs no controller. Exit code 0 if it is healthy, 6 if degraded, and 5 if unavailable."
    },
    footer = "%nExample:%n  ./orderbus cluster status --wait 1m --local /tmp/bus")
final class StatusCommand implements Callable<Integer> {
  private static final int MAX_LISTED_SUBJECTS = 5;
  private static final Set<String> LEADERLESS_KINDS =
      Set.of("no_controller_quorum", "minority_view");

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Wait up to this long until the cluster is healthy.")
  Duration timeout = Duration.ZERO;

  @Option(
      names = "--ignore",
      paramLabel = "KIND",
      split = ",",
      description =
          "Problems that do not count for --wait and the exit code, such as object_store_failing.")
  Set<Kind> ignoredKinds = EnumSet.noneOf(Kind.class);

  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterStatus status;
    try (OrderbusClient client = cluster.createClient()) {
      status =
          WaitOption.pollUntilDone(
              timeout,
              output,
              client.getAdmin()::getClusterStatus,
              current -> findWorstProblem(current).map(StatusCommand::formatProblem));
    }
    output.printResult(status, formatSummary(status));
    if (!output.isJson()) {
      output.printTable(status.nodes());
    }
    ExitCode exitCode =
        switch (findWorstProblem(status)
            .map(Problem::verdict)
            .orElse(ClusterStatus.Verdict.HEALTHY)) {
          case HEALTHY -> ExitCode.SUCCESS;
          case DEGRADED -> ExitCode.DEGRADED;
          case UNAVAILABLE -> ExitCode.UNAVAILABLE;
        };
    return exitCode.getValue();
  }

  static String formatSummary(ClusterStatus status) {
    StringBuilder text =
        new StringBuilder("%s: %s%n".formatted(status.verdict(), formatCounts(status)));
    for (Problem problem : status.problems()) {
      text.append("%n%s%n  action: %s%n".formatted(formatProblem(problem), problem.action()));
    }
    return text.toString();
  }

  /** Controllers that restart have no metadata until they elect a leader. */
  private static String formatCounts(ClusterStatus status) {
    if (status.problems().stream().anyMatch(problem -> LEADERLESS_KINDS.contains(problem.kind()))) {
      return "without a controller leader, the lists of nodes and streams can be incomplete";
    }
    return "%d nodes, %d stream%s, feature level %d"
        .formatted(
            status.nodes().size(),
            status.streamCount(),
            status.streamCount() == 1 ? "" : "s",
            status.featureLevel());
  }

  static String formatProblem(Problem problem) {
    List<String> subjects = problem.subjects();
    int omittedCount = Math.max(0, subjects.size() - MAX_LISTED_SUBJECTS);
    return "[%s] %s%s: %s"
        .formatted(
            problem.kind(),
            String.join(", ", subjects.subList(0, subjects.size() - omittedCount)),
            omittedCount == 0 ? "" : " and %d more".formatted(omittedCount),
            problem.description());
  }

  Optional<Problem> findWorstProblem(ClusterStatus status) {
    return status.problems().stream()
        .filter(problem -> problem.verdict() != ClusterStatus.Verdict.HEALTHY)
        .filter(
            problem ->
                ignoredKinds.stream().map(Kind::name).noneMatch(problem.kind()::equalsIgnoreCase))
        .max(Comparator.comparing(Problem::verdict));
  }
}
