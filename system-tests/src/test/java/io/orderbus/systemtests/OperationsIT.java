package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.local.ClusterDirectory;
import io.orderbus.cli.local.LocalNode;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RejectReason;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's commands on real processes. */
class OperationsIT {
  private static final String LONG_WAIT = "--wait 150s";
  private static final String IGNORE_OUTAGE = "--ignore object_store_failing,offload_stalled";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private LocalCluster cluster;

  @Test
  void recoversFromLossOfZoneDuringPowerLoss() throws IOException {
    try (LocalCluster started = LocalCluster.start(directory)) {
      cluster = started;
      runCommand(0, "stream create orders");
      Launcher.Execution producer = cluster.startCommand("produce", "orders", "--producer", "p");
      producer.writeInput("first\nsecond\n");
      producer.waitForResult().assertSuccess();
      runCommand(0, "cluster status " + LONG_WAIT);

      cluster.killAllNodes();
      for (LocalNode node : cluster.getNodes()) {
        if (!node.zone().equals("c")) {
          cluster.launchNode(node.name());
        }
      }
      waitForStatus("controller-a and controller-b cannot vote");
      assertThat(runCommand(2, "node declare-lost controller-c")).contains("--force");
      runCommand(0, "node declare-lost controller-c --force");
      waitForStatus("the takeover waits for storage-c,");
      runCommand(0, "node declare-lost storage-c --force");
      assertThat(runCommand(0, "consume orders --count 2 --timeout 60s"))
          .startsWith("first\nsecond\n");

      replaceController("controller-c");
      cluster.launchNode("storage-c");
      assertThat(runCommand(0, "stream move orders --to broker-b --json"))
          .contains("\"owner\":\"broker-b\"");
      runCommand(0, "node remove broker-c");
      assertThat(runCommand(0, "cluster status --json " + LONG_WAIT)).contains("\"problems\":[]");

      assertThat(runCommand(0, "node drain storage-a " + LONG_WAIT)).contains("drained storage-a");
      assertThat(runCommand(3, "node remove storage-a")).contains("is running");
      runCommand(0, "stream delete orders --force");
    }
  }

  /** The section "Object store down", after every target has become full. */
  @Test
  void raisesTheSpillLimitAndRestartsBrokersWhileTheObjectStoreIsDown() throws IOException {
    List<String> targets = List.of("storage-a", "storage-b", "storage-c");
    ClusterDirectory.openOrCreate(directory);
    for (String target : targets) {
      editConfig(target, "wal_size: 128MiB", "wal_size: 64MiB\nspill_limit: 1MiB");
    }
    try (LocalCluster started = LocalCluster.start(directory);
        OrderbusClient client =
            started.createClientBuilder().writeTimeout(TIMEOUT).requestTimeout(TIMEOUT).build()) {
      cluster = started;
      runCommand(0, "stream create orders");
      runCommand(0, "cluster status " + LONG_WAIT);
      cluster.killNodes("s3");
      long recordCount = appendUntilFull(client);
      waitForStatus("[target_full]");

      for (String target : targets) {
        editConfig(target, "spill_limit: 1MiB", "spill_limit: 1GB");
        restartNode(target);
        runCommand(
            0,
            "cluster status %s %s,target_full,no_space,stream_under_replicated"
                .formatted(LONG_WAIT, IGNORE_OUTAGE));
      }
      restartNode("broker-a");
      runCommand(0, "cluster status %s %s".formatted(LONG_WAIT, IGNORE_OUTAGE));
      waitForStatus("[object_store_failing]");
      try (Producer producer = client.openProducer("orders", "p")) {
        assertThat(producer.appendRecordAsync(new byte[1]).join())
            .isEqualTo(new AppendResult.Committed(recordCount));
      }

      cluster.launchNode("s3");
      runCommand(0, "cluster status " + LONG_WAIT);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  client.getAdmin().describeStream("orders").offloadedOffset() == recordCount + 1);
    }
  }

  /** Returns the number of committed records. */
  private static long appendUntilFull(OrderbusClient client) {
    byte[] payload = new byte[256 << 10];
    try (Producer producer = client.openProducer("orders", "p")) {
      for (long recordCount = 0; ; recordCount++) {
        AppendResult result = producer.appendRecordAsync(payload).join();
        if (!(result instanceof AppendResult.Committed)) {
          // A write that was transmitted before the suspension arrived is unknown at first.
          if (result instanceof AppendResult.Unknown unknown) {
            assertThat(unknown.outcome()).succeedsWithin(TIMEOUT);
            result = unknown.outcome().join();
          }
          assertThat(result).isEqualTo(new AppendResult.Rejected(RejectReason.NO_SPACE));
          return recordCount;
        }
      }
    }
  }

  private void restartNode(String name) throws IOException {
    cluster.terminateNodes(name);
    cluster.launchNode(name);
  }

  private void editConfig(String name, String original, String replacement) throws IOException {
    Path file = directory.resolve(name).resolve("config.yaml");
    assertThat(file).content().contains(original);
    Files.writeString(file, Files.readString(file).replace(original, replacement));
  }

  /** Starts the controller with an empty directory on another port, while the other nodes run. */
  private void replaceController(String name) throws IOException {
    String newAddress;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      newAddress = "127.0.0.1:" + socket.getLocalPort();
    }
    String oldAddress = cluster.getNode(name).address().toString();
    for (LocalNode node : cluster.getNodes()) {
      Path file = directory.resolve(node.name()).resolve("config.yaml");
      if (Files.exists(file)) {
        Files.writeString(file, Files.readString(file).replace(oldAddress, newAddress));
      }
    }
    Files.move(directory.resolve(name).resolve("data"), directory.resolve("lost-disk"));
    cluster.launchNode(name);
  }

  private void waitForStatus(String expected) {
    await()
        .atMost(Duration.ofSeconds(150))
        .untilAsserted(
            () ->
                assertThat(cluster.runCommand("cluster", "status", "--timeout", "2s").stdout())
                    .contains(expected));
  }

  /** Returns the standard output, followed by the standard error. */
  private String runCommand(int expectedExitCode, String arguments) {
    Launcher.Result result = cluster.runCommand(arguments.split(" "));
    assertThat(result.exitCode()).as("%s: %s", arguments, result).isEqualTo(expectedExitCode);
    return result.stdout() + result.stderr();
  }
}
