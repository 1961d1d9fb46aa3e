package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A run of one file of {@code src/test/resources/workloads} that passed: the history has no safety
 * violation, the file's limits hold, and every fault selected a process. Times are the workload's,
 * in seconds.
 *
 * @param directory holds the report, and each process's log and configuration
 */
record WorkloadResult(Path directory, JsonNode report, TargetDiskUsage diskUsage) {
  private static final Path MODULE_DIRECTORY =
      Path.of(System.getProperty("orderbus.home"), "system-tests");

  /**
   * A run has 14 JVMs, and shares the machine with other runs. If each JVM sized its thread pools
   * for all cores, their compilers would stall event loops for longer than the failure timeout.
   */
  private static final Map<String, String> ENVIRONMENT =
      Map.of("JAVA_TOOL_OPTIONS", "-XX:ActiveProcessorCount=2");

  /** Runs {@code NAME.yaml}, and keeps its files in {@code target/workloads/NAME}. */
  static WorkloadResult runWorkload(String name) throws IOException {
    return runWorkload(name, ENVIRONMENT);
  }

  /** The same, but each JVM is sized for the whole machine, as in production. */
  static WorkloadResult runWorkloadWithDefaultJvms(String name) throws IOException {
    return runWorkload(name, Map.of());
  }

  private static WorkloadResult runWorkload(String name, Map<String, String> environment)
      throws IOException {
    Path directory = MODULE_DIRECTORY.resolve("target/workloads/" + name);
    Path workDirectory = directory.resolve("work");
    Path reportFile = directory.resolve("report.json");
    Launcher.Execution execution =
        Launcher.startCommand(
            environment,
            "workload",
            "run",
            MODULE_DIRECTORY.resolve("src/test/resources/workloads/" + name + ".yaml").toString(),
            "--report=" + reportFile,
            "--keep-directory=" + directory,
            "--work-directory=" + workDirectory);
    // The controllers log each election, suspicion and assignment. All logs would be too long.
    for (String controller : List.of("controller-a", "controller-b", "controller-c")) {
      FailureDetails.addLog(controller, directory.resolve(controller + ".log"));
    }
    Launcher.Result result;
    TargetDiskUsage diskUsage = new TargetDiskUsage(workDirectory);
    try (diskUsage) {
      result = execution.waitForResult();
    }
    assertThat(result.exitCode())
        .as("exit code of %s:%n%s%n%s", name, result.stdout(), result.stderr())
        .isZero();

    JsonNode report = JsonMapper.shared().readTree(Files.readString(reportFile));
    assertThat(report.required("safety_violations")).isEmpty();
    assertThat(report.required("faults")).noneMatch(fault -> fault.required("skipped").asBoolean());
    assertThat(report.required("windows"))
        .isNotEmpty()
        .allMatch(window -> getOrderCount(window, "committed") > 0);
    return new WorkloadResult(directory, report, diskUsage);
  }

  /** Returns a count of {@code orders}, such as {@code rejected}, in a window or a whole report. */
  static long getOrderCount(JsonNode figures, String key) {
    return figures.required("orders").required(key).asLong();
  }

  long getOrderCount(String key) {
    return getOrderCount(report, key);
  }

  int getOwnerChangeCount() {
    return report.required("owner_changes").asInt();
  }

  /** Returns the figures of the file's entry {@code expected[index]}. */
  JsonNode getWindow(int index) {
    return report.required("windows").required(index);
  }

  /** Returns the one process that the fault with {@code index}, in order of start, acted on. */
  String getFaultTarget(int index) {
    JsonNode targets = report.required("faults").required(index).required("targets");
    assertThat(targets).hasSize(1);
    return targets.required(0).asString();
  }

  /** Returns the successive owners of {@code stream} from {@code fromSeconds} on. */
  List<String> getOwners(int stream, double fromSeconds, double toSeconds) {
    List<JsonNode> periods =
        report
            .required("ownership")
            .valueStream()
            .filter(period -> period.required("stream").asInt() == stream)
            .filter(period -> period.required("from_s").asDouble() <= toSeconds)
            .toList();
    long startedCount =
        periods.stream().filter(p -> p.required("from_s").asDouble() <= fromSeconds).count();
    return periods.stream()
        .skip(startedCount - 1)
        .map(period -> period.required("broker").asString())
        .toList();
  }

  String getOwner(int stream, double timeSeconds) {
    return getOwners(stream, timeSeconds, timeSeconds).getFirst();
  }

  /** Returns the log of a process, across its restarts. */
  String readLog(String processName) throws IOException {
    return Files.readString(directory.resolve(processName + ".log"));
  }

  /** Returns how often a server has started. */
  long getStartCount(String serverName) throws IOException {
    return readLog(serverName).lines().filter(line -> line.contains("started: role=")).count();
  }

  void assertEveryServerRestarted() throws IOException {
    for (String server : List.of("controller-%s", "storage-%s1", "broker-%s1")) {
      for (String zone : List.of("a", "b", "c")) {
        assertThat(getStartCount(server.formatted(zone))).isEqualTo(2);
      }
    }
  }
}
