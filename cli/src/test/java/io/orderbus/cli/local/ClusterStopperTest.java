package io.orderbus.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterStopperTest {
  private LocalNode node;
  private Process process;

  @BeforeEach
  void startProcess(@TempDir Path directory) throws IOException {
    node = ClusterDirectory.openOrCreate(directory).getNodes().getFirst();
    process = new ProcessBuilder("sleep", "60").start();
    node.recordProcess(process.pid());
  }

  @AfterEach
  void killProcess() {
    process.destroyForcibly();
  }

  @Test
  void terminatesItsOwnProcess() throws Exception {
    ClusterStopper.stopNodes(List.of(node));

    assertThat(process.waitFor()).as("128 + SIGTERM").isEqualTo(143);
  }

  @Test
  void doesNotSignalAProcessThatReusesThePid() throws Exception {
    Path startTimeFile = node.directory().resolve("start_time");
    long startTimeMillis = Long.parseLong(Files.readString(startTimeFile).strip());
    Files.writeString(startTimeFile, Long.toString(startTimeMillis - 10_000));

    ClusterStopper.stopNodes(List.of(node));

    assertThat(process.destroyForcibly().waitFor()).as("128 + SIGKILL").isEqualTo(137);
  }

  @Test
  void terminatesItsOwnProcessAfterAClockStep() throws Exception {
    process.destroyForcibly();
    process = new ProcessBuilder("tail", "-F", node.getConfigFile().toString()).start();
    node.recordProcess(process.pid());
    Files.writeString(node.directory().resolve("start_time"), "0");

    ClusterStopper.stopNodes(List.of(node));

    assertThat(process.waitFor(Duration.ofSeconds(30))).as("has exited").isTrue();
  }
}
