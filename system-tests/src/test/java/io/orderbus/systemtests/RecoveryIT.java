package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.s3.S3ObjectStore;
import io.orderbus.cli.local.ClusterDirectory;
import io.orderbus.cli.local.LocalNode;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.StreamDescription;
import io.orderbus.server.config.ConfigFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Offload, retention, verify, restore and cold reads by the CLI, on {@link SeaweedFs}. */
class RecoveryIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Their 10 MB fill three objects. */
  private static final int LINE_COUNT = 10_000;

  @TempDir Path directory;

  private SeaweedFs server;

  @Test
  void restoresALostClusterFromItsVerifiedBucket() throws IOException {
    // In CI, a missing weed fails the test when it starts the server.
    assumeTrue(
        System.getenv("CI") != null || SeaweedFs.isInstalled(),
        "weed is not on PATH; see scripts/install-test-packages");
    try (SeaweedFs started = SeaweedFs.start(directory.resolve("seaweedfs"))) {
      server = started;
      Path oldConfig = createCluster("old");
      verifyRenewalKeepsContent(oldConfig);
      Path newConfig = createCluster("new");
      runOldCluster();

      assertThat(runVerify(oldConfig).assertSuccess().stdout())
          .containsPattern("orders +1 +intact +0 +10000 ")
          .containsPattern("quotes +2 +intact +3 +3 ");
      assertThat(runVerify(newConfig).stderr())
          .contains("no stream of cluster_id \"new\"; its clusters are [old]");
      verifyDamageIsFound(oldConfig, newConfig);
      assertThat(runRestore(newConfig).assertSuccess().stdout())
          .containsPattern("orders +1 +0 +10000 ")
          .contains("restored old as new", "keep the prefix old/");

      runNewCluster();
    }
  }

  private void verifyRenewalKeepsContent(Path config) {
    byte[] content = formatLines(0, 1000).getBytes(StandardCharsets.UTF_8);
    server.putObject("renewed", content);
    var copied = new CompletableFuture<Boolean>();
    Executor directExecutor = Runnable::run;
    try (var store =
        new S3ObjectStore(ConfigFiles.readBucket(config).objectStore(), directExecutor)) {
      store.copy("renewed", "renewed", () -> copied.complete(true), copied::completeExceptionally);
      assertThat(copied).succeedsWithin(TIMEOUT);
    }
    assertThat(server.getObject("renewed")).isEqualTo(content);
  }

  private void runOldCluster() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("old"));
        OrderbusClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build()) {
      client.getAdmin().createStream("orders");
      client.getAdmin().createStream("quotes");
      cluster.runCommand("stream", "set-retention", "quotes", "1s", "--force").assertSuccess();
      produce(cluster, "quotes", formatLines(0, 3));
      produce(cluster, "orders", formatLines(0, LINE_COUNT));
      cluster.runCommand("consume", "orders", "--count=1", formatPositionOption()).assertSuccess();

      waitForStream(client, "orders", stream -> stream.offloadedOffset() == LINE_COUNT);
      waitForStream(client, "quotes", stream -> stream.startOffset() == 3);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(server.listKeys("old/0000000002/"))
                      .as("only control entries at offset 3")
                      .isNotEmpty()
                      .allMatch(key -> key.matches(".*/0+3-[0-9]+-0+3-[0-9]+")));
    }
  }

  private void verifyDamageIsFound(Path oldConfig, Path newConfig) {
    Map<String, byte[]> contentsByKey = readObjectsWithOffset(LINE_COUNT / 2);
    String key = contentsByKey.keySet().iterator().next();
    byte[] corruptContent = contentsByKey.get(key).clone();
    corruptContent[corruptContent.length / 2] ^= 1;

    server.putObject(key, corruptContent);
    Launcher.Result corrupt = runVerify(oldConfig);
    contentsByKey.keySet().forEach(server::deleteObject);
    Launcher.Result refused = runRestore(newConfig);
    contentsByKey.forEach(server::putObject);

    assertThat(corrupt.exitCode()).isEqualTo(10);
    assertThat(corrupt.stdout()).contains("corrupt in stream orders: " + key);
    assertThat(refused.exitCode()).isEqualTo(11);
    assertThat(refused.stdout()).contains("gap in stream orders", "restored nothing");
    assertThat(server.listKeys("new/")).isEmpty();
  }

  /** There are several if two owners uploaded the record, before and after a failover. */
  private Map<String, byte[]> readObjectsWithOffset(long offset) {
    return server.listKeys("old/0000000001/").stream()
        .filter(text -> !text.endsWith(".claim"))
        .map(text -> ObjectKey.parse(text).orElseThrow())
        .filter(key -> key.start().offset() <= offset && offset < key.end().offset())
        .map(ObjectKey::toString)
        .collect(Collectors.toMap(key -> key, server::getObject));
  }

  private void runNewCluster() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("new"));
        OrderbusClient client = cluster.createClientBuilder().requestTimeout(TIMEOUT).build()) {
      try (var producer = client.openProducer("orders", "gateway")) {
        assertThat(producer.getInitialPosition().lastSequence()).isEqualTo(LINE_COUNT);
      }
      produce(cluster, "orders", formatLines(LINE_COUNT, LINE_COUNT + 5));

      String records = cluster.runCommand("consume", "orders").assertSuccess().stdout();
      Launcher.Result expired = cluster.runCommand("consume", "quotes", "--count", "1");

      assertThat(records.equals(formatLines(0, LINE_COUNT + 5))).as("all records").isTrue();
      assertThat(expired.exitCode()).isEqualTo(12);
      assertThat(expired.stderr()).contains("the first retained offset of stream \"quotes\" is 3");
      produce(cluster, "quotes", "retained\n");
      assertThat(cluster.runCommand("consume", "quotes", "--from-start").assertSuccess().stdout())
          .isEqualTo("retained\n");

      Launcher.Result stale = cluster.runCommand("consume", "orders", formatPositionOption());
      assertThat(stale.exitCode()).isEqualTo(13);
      assertThat(stale.stdout()).isEmpty();
      assertThat(stale.stderr()).contains("another cluster", "resumed_offsets=[10000]");
    }
  }

  private String formatPositionOption() {
    return "--position-file=" + directory.resolve("position");
  }

  /** Writes the files of a local cluster that uses the server, and returns a broker's. */
  private Path createCluster(String clusterId) throws IOException {
    Path path = Files.createDirectory(directory.resolve(clusterId));
    List<LocalNode> nodes = ClusterDirectory.openOrCreate(path).getNodes();
    for (LocalNode node : nodes) {
      editFile(
          node.getConfigFile(),
          text ->
              text.replaceFirst("cluster_id: .*", "cluster_id: " + clusterId)
                  .replaceFirst("object_store:\n(  .*\n)+", server.formatConfig()));
    }
    return path.resolve("broker-a/config.yaml");
  }

  private Launcher.Result runRestore(Path config) {
    String controllerDirectory = directory.resolve("new/controller-c/data").toString();
    return Launcher.runCommand(
        "restore",
        "--config=" + config,
        "--from=old",
        "--controller-directory=" + controllerDirectory);
  }

  private static Launcher.Result runVerify(Path config) {
    return Launcher.runCommand("verify", "--config=" + config);
  }

  private static void produce(LocalCluster cluster, String streamName, String lines)
      throws IOException {
    Launcher.Execution command =
        cluster.startCommand("produce", streamName, "--producer=gateway", "--timeout=120s");
    command.writeInput(lines);
    command.waitForResult().assertSuccess();
  }

  private static void waitForStream(
      OrderbusClient client, String streamName, Predicate<StreamDescription> condition) {
    await().atMost(TIMEOUT).until(() -> client.getAdmin().describeStream(streamName), condition);
  }

  private static String formatLines(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(number -> "%09d;".formatted(number).repeat(100) + "\n")
        .collect(Collectors.joining());
  }

  private static void editFile(Path file, UnaryOperator<String> edit) throws IOException {
    Files.writeString(file, edit.apply(Files.readString(file)));
  }
}
