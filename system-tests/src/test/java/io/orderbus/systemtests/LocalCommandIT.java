package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.cli.local.LocalNode;
import io.orderbus.systemtests.Launcher.Execution;
import io.orderbus.systemtests.Launcher.Result;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The life cycle of a local cluster and of its server processes. */
class LocalCommandIT {
  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = LocalCluster.start(directory.resolve("a cluster's directory"));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void reopensItsDataOnOtherPortsWhenOneWasTaken() throws IOException {
    cluster.runCommand("stream", "create", "orders").assertSuccess();
    Execution producer = cluster.startCommand("produce", "orders", "--producer=p");
    producer.writeInput("a\nb\n");
    producer.waitForResult().assertSuccess();

    runLocalCommand("stop").assertSuccess();
    assertThat(cluster.readLog("broker-a")).contains("draining", "stopping");
    assertThat(runLocalCommand("status").exitCode()).isEqualTo(5);
    assertThat(cluster.runCommand("stream", "list").stderr()).contains("not running");

    int oldPort = cluster.getNode("storage-b").address().port();
    try (var _ = new ServerSocket(oldPort, 1, InetAddress.getLoopbackAddress())) {
      cluster.restartStoppedNodes();
    }
    assertThat(cluster.getNode("storage-b").address().port()).isNotEqualTo(oldPort);
    assertThat(cluster.runCommand("consume", "orders").stdout()).isEqualTo("a\nb\n");
    cluster.runCommand("cluster", "status", "--wait", "60s").assertSuccess();
  }

  @Test
  void startsOnlyStoppedNodesAndReportsOneThatExits() throws IOException {
    ProcessHandle survivor = cluster.getNode("broker-a").findProcess().orElseThrow();
    cluster.killNodes("broker-b");
    assertThat(runLocalCommand("status").assertSuccess().stdout())
        .containsPattern("broker-a .* running +" + survivor.pid())
        .containsPattern("broker-b .* stopped");

    Path configFile = cluster.getNode("broker-b").getConfigFile();
    String validConfig = Files.readString(configFile);
    Files.writeString(configFile, "cache_sise: 1GiB\n", StandardOpenOption.APPEND);
    Result failedStart = runLocalCommand("start");
    assertThat(failedStart.exitCode()).isEqualTo(1);
    assertThat(failedStart.stderr()).contains("broker-b exited", "unknown key cache_sise");

    Files.writeString(configFile, validConfig);
    assertThat(runLocalCommand("start").assertSuccess().stdout()).doesNotContain("stopped");
    assertThat(cluster.getNode("broker-a").findProcess()).contains(survivor);
  }

  @Test
  void refusesASecondProcessOfANode() throws IOException {
    for (String name : new String[] {"controller-a", "storage-a", "broker-a"}) {
      LocalNode node = cluster.getNode(name);
      Result result =
          Launcher.runCommand(node.kind().toString(), "--config=" + node.getConfigFile());

      assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
      assertThat(result.stderr())
          .hasLineCount(1)
          .contains(
              node.kind() == LocalNode.Kind.BROKER
                  ? node.address().toString()
                  : "in use by another process");
    }
    cluster.runCommand("stream", "create", "orders").assertSuccess();
  }

  private Result runLocalCommand(String action) {
    return Launcher.runCommand("local", action, "--directory=" + cluster.getDirectory());
  }
}
