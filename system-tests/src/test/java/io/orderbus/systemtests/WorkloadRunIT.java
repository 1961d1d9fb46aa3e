package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code workload run} through the launcher, on the real servers. */
@Tag("timed")
class WorkloadRunIT {
  private static final Path HOME = Path.of(System.getProperty("orderbus.home"));
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String SHORT_WORKLOAD =
      """
      warmup: 1s
      duration: 5s
      streams: [{rate: 100, producers: {a: 1}}]
      """;

  @TempDir Path directory;
  private Process run;

  @AfterEach
  void endRun() {
    run.destroy();
    run.onExit().join();
  }

  @Test
  void killsTheOwnerReportsTheChangeAndCleansUp() throws IOException {
    startRun(
        SHORT_WORKLOAD + "faults: [{at: 1s, action: kill, target: {role: owner, stream: 0}}]",
        "--keep-directory=" + directory.resolve("logs"));
    assertExitCode(0);
    assertThat(readReport().get("passed").asBoolean()).isTrue();
    assertThat(readReport().get("owner_changes").asInt()).isPositive();
    assertThat(readReport().get("server_cpu_cores").asDouble()).isPositive();
    assertThat(directory.resolve("logs/broker-a1.log")).isNotEmptyFile();
    assertThat(directory.resolve("runs")).isEmptyDirectory();
  }

  @Test
  void failsALatencyLimitBelowTheRoundTripBetweenZones() throws IOException {
    startRun(
        SHORT_WORKLOAD
            + """
            topology: {rtt: {a-b: 20ms, a-c: 20ms, b-c: 20ms}}
            expected: [{ack_latency: {p50: 19ms}}]
            """);
    assertExitCode(1);
    assertThat(readReport().get("safety_violations")).isEmpty();
    assertThat(readReport().at("/ack_latency_us/p50").asDouble()).isGreaterThan(20_000);
  }

  @Test
  void failsWhenAServerExitsWithoutAFault() throws IOException {
    startRun(SHORT_WORKLOAD);
    await().atMost(TIMEOUT).until(() -> readOutput().contains("traffic started"));
    run.descendants()
        .filter(process -> process.info().commandLine().orElse("").endsWith("controller-c.yaml"))
        .forEach(ProcessHandle::destroyForcibly);
    assertExitCode(1);
    assertThat(readOutput()).contains("controller-c exited by itself", "end of controller-c.log");
    assertThat(readReport().get("passed").asBoolean()).isFalse();
  }

  @Test
  void rejectsAnUnknownKeyBeforeItStartsAnything() throws IOException {
    startRun(SHORT_WORKLOAD + "fault: []");
    assertExitCode(2);
    assertThat(readOutput()).contains("fault").doesNotContain("Exception");
    assertThat(directory.resolve("runs")).doesNotExist();
  }

  private void startRun(String workload, String... options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                HOME.resolve("orderbus").toString(),
                "workload",
                "run",
                Files.writeString(directory.resolve("workload.yaml"), workload).toString(),
                "--report=" + directory.resolve("report.json"),
                "--work-directory=" + directory.resolve("runs")));
    command.addAll(List.of(options));
    run =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.txt").toFile())
            .start();
  }

  private void assertExitCode(int expected) throws IOException {
    await().atMost(TIMEOUT).until(() -> !run.isAlive());
    assertThat(run.exitValue()).as(readOutput()).isEqualTo(expected);
  }

  private String readOutput() throws IOException {
    return Files.readString(directory.resolve("output.txt"));
  }

  private JsonNode readReport() {
    return new JsonMapper().readTree(directory.resolve("report.json"));
  }
}
