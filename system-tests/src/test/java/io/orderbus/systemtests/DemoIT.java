package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("timed")
class DemoIT {
  private static final Pattern DIRECTORY = Pattern.compile("object store in (.+)");

  private static String findDirectory(String stdout) {
    return DIRECTORY.matcher(stdout).results().findFirst().orElseThrow().group(1);
  }

  private static void assertCleanedUp(String stdout) {
    String directory = findDirectory(stdout);
    assertThat(Path.of(directory)).doesNotExist();
    assertThat(
            ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
        .noneMatch(commandLine -> commandLine.contains(directory));
  }

  @Test
  void passesChecksThroughOwnerFailureAndCleansUp() {
    Launcher.Result result = Launcher.runCommand("demo");
    // A demo that fails keeps its directory.
    for (String controller : List.of("controller-a", "controller-b", "controller-c")) {
      FailureDetails.addLog(controller, Path.of(findDirectory(result.stdout()), controller, "log"));
    }
    String stdout = result.assertSuccess().stdout();
    assertThat(stdout).containsPattern("Owner: (broker-.) -> (?!\\1)broker-.").endsWith("PASSED\n");
    assertCleanedUp(stdout);
  }

  @Test
  void cleansUpAfterSigterm() {
    Launcher.Execution execution = Launcher.startCommand("demo");
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> Files.readString(execution.stdoutFile()).contains(" 1 s "));
    } finally {
      execution.process().destroy();
    }
    Launcher.Result result = execution.waitForResult();
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stdout()).contains("Interrupted");
    assertCleanedUp(result.stdout());
  }

  @Test
  void rejectsInvalidRate() {
    Launcher.Result result = Launcher.runCommand("demo", "--rate", "0");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("--rate=0 must be from");
  }
}
