package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.local.Ports;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The drill of docs/standby.md, on two clusters of real processes with TLS. */
class StandbyIT {
  private static final Map<String, String> NODE_ENVIRONMENT =
      Map.of("ORDERBUS_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch");
  private static final int PORTS_PER_REGION = 207;
  private static final int BROKER_PORT_OFFSET = 100;
  private static final int OBJECT_STORE_PORT_OFFSET = 206;

  @TempDir Path directory;
  private final List<Launcher.Execution> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.process().destroyForcibly());
    servers.forEach(Launcher.Execution::waitForResult);
  }

  @Test
  void standbyServesSameCertificatesAndIsPromoted() throws IOException {
    int basePort = Ports.findFreeRange(2 * PORTS_PER_REGION);
    Region primary = new Region("cluster.yaml", "", basePort);
    Region standby = new Region("standby.yaml", "standby-", basePort + PORTS_PER_REGION);
    primary.initializeFiles();
    Launcher.runCommand(
            "cluster",
            "certificate",
            "issue",
            "gateway",
            "--append=orders/gateway",
            "--read=orders",
            "--directory=" + getVenue())
        .assertSuccess();
    primary.startServers();
    primary.runClient("admin", "", "stream", "create", "orders").assertSuccess();
    primary.produceRecords("1\n2\n").assertSuccess();

    standby.initializeFiles("--standby");
    Launcher.runCommand("cluster", "check", "--standby", "--directory=" + getVenue())
        .assertSuccess();
    standby.startServers();
    standby.waitForStatus("HEALTHY: 9 nodes, 1 stream", "[standby]");
    primary.produceRecords("3\n").assertSuccess();

    assertThat(standby.consumeRecords(3)).isEqualTo("1\n2\n3\n");
    Launcher.Result refusal = standby.produceRecords("4\n");
    assertThat(refusal.stderr()).contains("this cluster is a read-only standby");
    assertThat(refusal.exitCode()).isNotZero();

    assertThat(standby.runClient("admin", "", "cluster", "promote", "--force").stderr())
        .contains("the primary still answers");

    standby.runClient("admin", "", "cluster", "switchover").assertSuccess();
    primary.waitForStatus("HEALTHY", "[standby]");
    primary.runClient("admin", "", "cluster", "switchover").assertSuccess();
    standby.waitForStatus("HEALTHY", "[standby]");

    standby.killServers();
    Path snapshot = Files.writeString(directory.resolve("book.bin"), "never copied");
    primary
        .runClient(
            "gateway",
            "",
            "snapshot",
            "store",
            "orders",
            snapshot.toString(),
            "--producer=gateway",
            "--offset=3")
        .assertSuccess();
    primary.produceRecords("lost\n").assertSuccess();
    primary.killServers();
    standby.startNodes();
    standby.waitForStatus("DEGRADED", "[standby_lagging] orders");
    assertThat(standby.consumeRecords(3)).isEqualTo("1\n2\n3\n");

    assertThat(
            standby
                .runClient("admin", "", "cluster", "promote", "--force")
                .assertSuccess()
                .stdout())
        .containsPattern("orders +1 +3\\n");
    standby.produceRecords("4\n").assertSuccess();
    assertThat(standby.consumeRecords(4)).isEqualTo("1\n2\n3\n4\n");

    primary.startNodes();
    primary.waitForStatus("part of a fenced cluster");
    Path export = directory.resolve("lost.jsonl");
    primary
        .runClient("admin", "", "cluster", "failback", "--force", "--export=" + export)
        .assertSuccess();
    assertThat(Files.readAllLines(export))
        .singleElement()
        .asString()
        .contains("\"stream\":\"orders\"", "\"offset\":3", "\"producer\":\"gateway\"")
        .contains(Base64.getEncoder().encodeToString("lost".getBytes(StandardCharsets.US_ASCII)));
    assertThat(primary.consumeRecords(4)).isEqualTo("1\n2\n3\n4\n");
    assertThat(directory.resolve("lost.jsonl.snapshots/orders/gateway@3"))
        .hasContent("never copied");
  }

  private Path getVenue() {
    return directory.resolve("venue");
  }

  private final class Region {
    private final String fileName;
    private final String nodePrefix;
    private final int basePort;
    private final List<Launcher.Execution> nodes = new ArrayList<>();

    Region(String fileName, String nodePrefix, int basePort) {
      this.fileName = fileName;
      this.nodePrefix = nodePrefix;
      this.basePort = basePort;
    }

    void initializeFiles(String... options) throws IOException {
      Stream<String> command =
          Stream.of(
              "cluster",
              "init",
              "--directory=" + getVenue(),
              "--zone=a=127.0.0.1",
              "--zone=b=127.0.0.1",
              "--zone=c=127.0.0.1",
              "--base-port=" + basePort,
              "--data-directory=" + directory.resolve("data"),
              "--bucket=orderbus",
              "--region=us-east-1",
              "--endpoint=http://127.0.0.1:" + (basePort + OBJECT_STORE_PORT_OFFSET));
      Launcher.startCommand(
              Map.of("AWS_ACCESS_KEY_ID", "test", "AWS_SECRET_ACCESS_KEY", "test"),
              Stream.concat(command, Stream.of(options)).toArray(String[]::new))
          .waitForResult()
          .assertSuccess();
      Path file = getVenue().resolve(fileName);
      Files.writeString(
          file,
          Files.readString(file)
              .replace("\nstorage:\n", "\nfailure_timeout: 1s\nstorage:\n  wal_size: 64MiB\n")
              .replace("\nbroker:\n", "\nbroker:\n  cache_size: 16MiB\n"));
    }

    void startServers() {
      servers.add(
          Launcher.startCommand(
              "workload",
              "object-store",
              "--listen=127.0.0.1:" + (basePort + OBJECT_STORE_PORT_OFFSET),
              "--directory=" + directory.resolve(nodePrefix + "objects")));
      startNodes();
    }

    void startNodes() {
      for (String role : List.of("controller", "storage", "broker")) {
        for (String zone : List.of("a", "b", "c")) {
          nodes.add(
              Launcher.startCommand(
                  NODE_ENVIRONMENT,
                  role,
                  "--config=" + getVenue().resolve(fileName),
                  "--node=" + nodePrefix + role + "-" + zone,
                  "--warm-up=false"));
        }
      }
      servers.addAll(nodes);
    }

    void killServers() {
      nodes.forEach(node -> node.process().destroyForcibly());
      nodes.forEach(node -> node.process().onExit().join());
      servers.removeAll(nodes);
      nodes.clear();
    }

    void waitForStatus(String... expectedTexts) {
      await()
          .atMost(Duration.ofMinutes(3))
          .untilAsserted(
              () ->
                  assertThat(runClient("admin", "", "cluster", "status").stdout())
                      .contains(expectedTexts));
    }

    Launcher.Result produceRecords(String input) throws IOException {
      return runClient("gateway", input, "produce", "orders", "--producer=gateway");
    }

    String consumeRecords(int count) throws IOException {
      return runClient("gateway", "", "consume", "orders", "--from=0", "--count=" + count)
          .assertSuccess()
          .stdout();
    }

    Launcher.Result runClient(String name, String input, String... arguments) throws IOException {
      Launcher.Execution client =
          Launcher.startCommand(
              Map.of(
                  "ORDERBUS_BOOTSTRAP",
                  "127.0.0.1:" + (basePort + BROKER_PORT_OFFSET),
                  "ORDERBUS_CREDENTIALS",
                  getVenue().resolve("credentials/" + name).toString()),
              Stream.concat(Stream.of(arguments), Stream.of("--timeout=2m"))
                  .toArray(String[]::new));
      client.writeInput(input);
      return client.waitForResult();
    }
  }
}
