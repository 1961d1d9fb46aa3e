package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of docs/security.md, on real processes. */
class SecureClusterIT {
  private static final String SECRET_KEY = "secret-'key'-#0123456789";
  private static final Map<String, String> NODE_ENVIRONMENT =
      Map.of("ORDERBUS_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch");

  @TempDir Path directory;
  private final List<Launcher.Execution> servers = new ArrayList<>();
  private int basePort;

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.process().destroyForcibly());
    servers.forEach(Launcher.Execution::waitForResult);
  }

  @Test
  void clusterFromInitEnforcesRightsAndItsBucket() throws IOException {
    basePort = Ports.findFreeRange(207);
    Path venue = initializeCluster("venue", basePort);
    Launcher.runCommand(
            "cluster",
            "certificate",
            "issue",
            "gateway",
            "--append=orders/gateway",
            "--directory=" + venue)
        .assertSuccess();
    servers.add(
        Launcher.startCommand(
            "workload",
            "object-store",
            "--listen=127.0.0.1:" + (basePort + 206),
            "--directory=" + directory.resolve("objects")));
    for (String role : List.of("controller", "storage", "broker")) {
      List.of("a", "b", "c").forEach(zone -> servers.add(startNode(venue, role, zone)));
    }

    runClient(venue, "admin", "", "stream", "create", "orders").assertSuccess();
    runClient(venue, "gateway", "1\n2\n", "produce", "orders", "--producer=gateway")
        .assertSuccess();
    Launcher.Result forged =
        runClient(venue, "gateway", "3\n", "produce", "orders", "--producer=matcher");

    assertThat(forged.stderr()).contains("no right to append to stream orders as producer matcher");
    assertThat(forged.exitCode()).isEqualTo(8);
    assertThat(runClient(venue, "admin", "", "consume", "orders", "--from=0", "--count=2").stdout())
        .isEqualTo("1\n2\n");
    assertThat(
            runClient(venue, "gateway", "", "stream", "describe", "orders", "--json")
                .assertSuccess()
                .stdout())
        .contains("\"start_offset\":0", "\"resumed_offsets\":[]", "\"end_offset\":2")
        .doesNotContain("owner");
    String keyLine = Files.readAllLines(venue.resolve("credentials/broker-a/tls.key")).get(1);
    for (Launcher.Execution server : servers) {
      assertThat(Files.readString(server.stderrFile()) + Files.readString(server.stdoutFile()))
          .doesNotContain(SECRET_KEY, keyLine);
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(directory.resolve("objects"))
                    .isDirectoryRecursivelyContaining("regex:.*clusters.*"));
    Path other = initializeCluster("other", Ports.findFreeRange(206));
    List.of("a", "b", "c").forEach(zone -> servers.add(startNode(other, "controller", zone)));
    Launcher.Execution refused = startNode(other, "broker", "a");
    servers.add(refused);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(
                        Files.readString(refused.stderrFile())
                            + Files.readString(refused.stdoutFile()))
                    .contains("the bucket belongs to cluster_id=venue"));
  }

  private Path initializeCluster(String clusterId, int port) throws IOException {
    Path deployment = directory.resolve(clusterId);
    Launcher.startCommand(
            Map.of("AWS_ACCESS_KEY_ID", "test", "AWS_SECRET_ACCESS_KEY", SECRET_KEY),
            "cluster",
            "init",
            "--directory=" + deployment,
            "--cluster-id=" + clusterId,
            "--zone=a=127.0.0.1",
            "--zone=b=127.0.0.1",
            "--zone=c=127.0.0.1",
            "--base-port=" + port,
            "--data-directory=" + deployment.resolve("data"),
            "--bucket=orderbus",
            "--region=us-east-1",
            "--endpoint=http://127.0.0.1:" + (basePort + 206))
        .waitForResult()
        .assertSuccess();
    Path file = deployment.resolve("cluster.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("\nstorage:\n", "\nfailure_timeout: 1s\nstorage:\n  wal_size: 64MiB\n")
            .replace("\nbroker:\n", "\nbroker:\n  cache_size: 16MiB\n"));
    return deployment;
  }

  private static Launcher.Execution startNode(Path deployment, String role, String zone) {
    return Launcher.startCommand(
        NODE_ENVIRONMENT,
        role,
        "--config=" + deployment.resolve("cluster.yaml"),
        "--node=" + role + "-" + zone,
        "--warm-up=false");
  }

  /** Uses the JDK's TLS engine, as the client library does without BoringSSL on its class path. */
  private Launcher.Result runClient(Path deployment, String name, String input, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--timeout=2m");
    Launcher.Execution client =
        Launcher.startCommand(
            Map.of(
                "ORDERBUS_JAVA_OPTS",
                "-Dio.netty.handler.ssl.noOpenSsl=true",
                "ORDERBUS_BOOTSTRAP",
                "127.0.0.1:" + (basePort + 100),
                "ORDERBUS_CREDENTIALS",
                deployment.resolve("credentials/" + name).toString()),
            command.toArray(String[]::new));
    client.writeInput(input);
    return client.waitForResult();
  }
}
