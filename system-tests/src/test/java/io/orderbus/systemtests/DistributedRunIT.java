package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.local.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs each process of a run on separate machines over loopback, with no shared directory. */
@Tag("timed")
class DistributedRunIT {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final Map<String, String> ENVIRONMENT =
      Map.of("ORDERBUS_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
  private static final String WORKLOAD =
      """
      warmup: 1s
      duration: 4s
      streams: [{count: 2, rate: 200, producers: {a: 1, b: 1, c: 1}, matcher: {standby_timeout: 1s}}]
      faults: [{at: 0s, action: kill, target: {role: owner, stream: 0}}]
      """;

  @TempDir Path directory;
  private final Map<String, Launcher.Execution> executionsByName = new LinkedHashMap<>();
  private final Map<String, String> addressesByName = new HashMap<>();

  private int basePort;

  @BeforeEach
  void findPorts() throws IOException {
    basePort = Ports.findFreeRange(20);
  }

  @AfterEach
  void killProcesses() {
    executionsByName
        .values()
        .forEach(execution -> execution.process().destroyForcibly().onExit().join());
    executionsByName.values().forEach(Launcher.Execution::waitForResult);
  }

  @Test
  void mergesTheHistoriesOfARunWithADeclaredFault() throws Exception {
    startCluster();
    Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
    startLoadProcess("coordinator", "coordinate");
    String coordinatorOption = "--coordinator=" + getAddress("coordinator");
    startLoadProcess(
        "mismatch", "generate", "--name=clients-a", coordinatorOption, "--rate-factor=2");
    Launcher.Result mismatch = waitForProcess("mismatch");
    assertThat(mismatch.exitCode()).isEqualTo(2);
    assertThat(mismatch.stderr()).contains("differs from the coordinator's");
    ZONES.forEach(
        zone -> startLoadProcess(zone, "generate", "--name=clients-" + zone, coordinatorOption));

    Path coordinatorLog = executionsByName.get("coordinator").stderrFile();
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> Files.readString(coordinatorLog).contains("traffic started"));
    String owner = declareFault("/faults/0/begin");
    executionsByName.get(owner).process().destroyForcibly();
    waitForProcess("coordinator").assertSuccess();
    ZONES.forEach(zone -> waitForProcess(zone).assertSuccess());

    checkHistories("coordinator", "a", "b", "c").assertSuccess();
    JsonNode report = new JsonMapper().readTree(directory.resolve("report.json"));
    assertThat(report.at("/orders/committed").asInt()).isPositive();
    assertThat(report.get("outputs").asInt()).isEqualTo(report.at("/orders/committed").asInt());
    assertThat(report.at("/faults/0/targets/0").asString()).isEqualTo(owner);
    assertThat(report.get("clock_error_us").asLong()).isPositive();
    assertThat(report.at("/floor/round_trip_us").propertyNames())
        .containsExactly("a-b", "a-c", "b-c");

    Launcher.Result incomplete = checkHistories("coordinator", "a", "b");
    assertThat(incomplete.exitCode()).isEqualTo(2);
    assertThat(incomplete.stderr()).contains("clients-c.json is in none of");
    assertThat(directory.resolve("report.json")).doesNotExist();
    assertThat(directory.resolve("work")).isEmptyDirectory();
  }

  private void startCluster() throws IOException {
    Path clusterFile =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            """
        cluster_id: test
        failure_timeout: 1s
        controller: {nodes: {%s}}
        storage: {wal_size: 64MiB, nodes: {%s}}
        broker:
          cache_size: 16MiB
          object_store: {endpoint: "http://%s", region: us-east-1, bucket: orderbus, access_key: test, secret_key: test}
          nodes: {%s}
        """
                .formatted(
                    formatNodes("controller"),
                    formatNodes("storage"),
                    getAddress("store"),
                    formatNodes("broker")));
    startProcess(
        "store",
        "workload",
        "object-store",
        "--listen=" + getAddress("store"),
        "--directory=" + directory.resolve("objects"));
    for (String role : List.of("controller", "storage", "broker")) {
      ZONES.forEach(
          zone ->
              startProcess(
                  role + "-" + zone,
                  role,
                  "--config=" + clusterFile,
                  "--node=" + role + "-" + zone,
                  "--warm-up=false"));
    }
  }

  private String formatNodes(String role) {
    return ZONES.stream()
        .map(
            zone -> {
              String nodeId = role + "-" + zone;
              String dataKey = role.equals("broker") ? "" : ", data_directory: " + nodeId;
              return "%s: {zone: %s, listen: '%s'%s}"
                  .formatted(nodeId, zone, getAddress(nodeId), dataKey);
            })
        .collect(Collectors.joining(", "));
  }

  private void startLoadProcess(String name, String subcommand, String... options) {
    String bootstrap =
        ZONES.stream().map(zone -> getAddress("broker-" + zone)).collect(Collectors.joining(","));
    Stream<String> arguments =
        Stream.of(
            "workload",
            subcommand,
            directory.resolve("workload.yaml").toString(),
            "--bootstrap=" + bootstrap,
            "--listen=" + getAddress(name),
            "--history=" + directory.resolve(name),
            "--work-directory=" + directory.resolve("work"));
    startProcess(name, Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }

  private void startProcess(String name, String... arguments) {
    executionsByName.put(name, Launcher.startCommand(ENVIRONMENT, arguments));
  }

  private Launcher.Result waitForProcess(String name) {
    return executionsByName.remove(name).waitForResult();
  }

  private String declareFault(String path) throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://" + getAddress("coordinator") + path))
              .POST(BodyPublishers.noBody())
              .build();
      HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return response.body().strip();
    }
  }

  private Launcher.Result checkHistories(String... names) {
    Stream<String> arguments =
        Stream.of(
            "workload",
            "check",
            "--report=" + directory.resolve("report.json"),
            "--work-directory=" + directory.resolve("work"));
    return Launcher.runCommand(
        Stream.concat(arguments, Stream.of(names).map(name -> directory.resolve(name).toString()))
            .toArray(String[]::new));
  }

  private String getAddress(String name) {
    return addressesByName.computeIfAbsent(
        name, _ -> "127.0.0.1:" + (basePort + addressesByName.size()));
  }
}
