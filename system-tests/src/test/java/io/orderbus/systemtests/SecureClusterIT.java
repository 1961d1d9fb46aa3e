package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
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
    startServers(venue);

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
    verifyQuotaAndClientCommands(venue);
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

  @Test
  void kafkaEndpointEnforcesTheRightsOfItsClients() throws Exception {
    basePort = Ports.findFreeRange(208);
    Path venue = initializeCluster("venue", basePort);
    for (String arguments :
        List.of(
            "kafka --host=127.0.0.1 --read=* --append=*/* --monitor",
            "gateway --append=orders/gateway*",
            "copy --read=orders")) {
      Launcher.runCommand(
              Stream.concat(
                      Stream.of(("cluster certificate issue " + arguments).split(" ")),
                      Stream.of("--directory=" + venue))
                  .toArray(String[]::new))
          .assertSuccess();
    }
    startServers(venue);
    runClient(venue, "admin", "", "stream", "create", "orders").assertSuccess();
    runClient(venue, "admin", "", "stream", "create", "secret").assertSuccess();
    String address = "127.0.0.1:" + (basePort + 207);
    var order = new ProducerRecord<String, String>("orders", "BUY");
    try (var endpoint =
            new KafkaEndpoint(
                basePort + 207,
                "--bootstrap=127.0.0.1:" + (basePort + 100),
                "--credentials=" + venue.resolve("credentials/kafka"),
                "--rights=" + venue.resolve("rights.yaml"));
        var gateway = KafkaEndpoint.createProducer(address, createKafkaSettings(venue, "gateway"));
        var forger = KafkaEndpoint.createProducer(address, createKafkaSettings(venue, "copy"));
        var copy = KafkaEndpoint.createConsumer(address, createKafkaSettings(venue, "copy"))) {
      assertThatThrownBy(() -> forger.send(order).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThat(gateway.send(order).get().offset()).isZero();
      assertThat(copy.listTopics()).containsOnlyKeys("orders");
      assertThatThrownBy(() -> copy.partitionsFor("secret"))
          .isInstanceOf(TopicAuthorizationException.class);
      copy.assign(List.of(new TopicPartition("orders", 0)));
      copy.seekToBeginning(List.of());
      assertThat(KafkaEndpoint.pollRecords(copy, 1).getFirst().value()).isEqualTo("BUY");

      Path rights = venue.resolve("rights.yaml");
      Files.writeString(
          rights, Files.readString(rights).replace("read: [\"orders\"]", "monitor: true"));
      assertThatThrownBy(() -> KafkaEndpoint.pollRecords(copy, 1))
          .isInstanceOf(TopicAuthorizationException.class);

      // The endpoint's own file stays as it is.
      Path stored = directory.resolve("stored.yaml");
      Files.writeString(stored, Files.readString(rights).replace("gateway*", "other*"));
      runClient(venue, "admin", "", "rights", "apply", stored.toString()).assertSuccess();
      assertThatThrownBy(() -> gateway.send(order).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);

      runClient(venue, "admin", "", "rights", "revoke", "gateway", "--directory=" + venue)
          .assertSuccess();
      await()
          .atMost(KafkaEndpoint.TIMEOUT)
          .until(() -> endpoint.readLog().contains("of client gateway is revoked"));
    }
  }

  private static Map<String, Object> createKafkaSettings(Path deployment, String name)
      throws IOException {
    Path credentials = deployment.resolve("credentials/" + name);
    return Map.of(
        "security.protocol",
        "SSL",
        "ssl.truststore.type",
        "PEM",
        "ssl.truststore.location",
        credentials.resolve("ca.crt").toString(),
        "ssl.keystore.type",
        "PEM",
        "ssl.keystore.key",
        Files.readString(credentials.resolve("tls.key")),
        "ssl.keystore.certificate.chain",
        Files.readString(credentials.resolve("tls.crt")));
  }

  private void startServers(Path deployment) {
    servers.add(
        Launcher.startCommand(
            "workload",
            "object-store",
            "--listen=127.0.0.1:" + (basePort + 206),
            "--directory=" + directory.resolve("objects")));
    for (String role : List.of("controller", "storage", "broker")) {
      List.of("a", "b", "c").forEach(zone -> servers.add(startNode(deployment, role, zone)));
    }
  }

  /** The input takes about 50 s at the quota's rate. */
  private void verifyQuotaAndClientCommands(Path venue) throws IOException {
    runClient(venue, "admin", "", "quota", "set", "gateway", "--append=1kB").assertSuccess();
    assertThat(runClient(venue, "admin", "", "quota", "list", "--json").stdout())
        .contains("\"client\":\"gateway\"", "\"append_bytes_per_second\":1000");
    assertThat(runClient(venue, "gateway", "", "quota", "remove", "gateway").exitCode())
        .isEqualTo(8);
    assertThat(runClient(venue, "gateway", "", "client", "list").exitCode()).isEqualTo(8);
    assertThat(runClient(venue, "gateway", "", "client", "disconnect", "admin").exitCode())
        .isEqualTo(8);

    Launcher.Execution flood =
        startClient(venue, "gateway", "produce", "orders", "--producer=gateway");
    servers.add(flood);
    flood.writeInput("record\n".repeat(5000));
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(runClient(venue, "admin", "", "client", "list", "--json").stdout())
                    .contains(
                        "\"client\":\"gateway\",\"address\":\"127.0.0.1\"",
                        "\"at_quota\":[\"append\"]"));
    runClient(venue, "admin", "", "client", "disconnect", "gateway").assertSuccess();
    runClient(venue, "admin", "", "quota", "remove", "gateway").assertSuccess();
    flood.waitForResult().assertSuccess();
    servers.remove(flood);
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

  private Launcher.Result runClient(Path deployment, String name, String input, String... arguments)
      throws IOException {
    Launcher.Execution client = startClient(deployment, name, arguments);
    client.writeInput(input);
    return client.waitForResult();
  }

  /** Uses the JDK's TLS engine, as the client library does without BoringSSL on its class path. */
  private Launcher.Execution startClient(Path deployment, String name, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--timeout=2m");
    return Launcher.startCommand(
        Map.of(
            "ORDERBUS_JAVA_OPTS",
            "-Dio.netty.handler.ssl.noOpenSsl=true",
            "ORDERBUS_BOOTSTRAP",
            "127.0.0.1:" + (basePort + 100),
            "ORDERBUS_CREDENTIALS",
            deployment.resolve("credentials/" + name).toString()),
        command.toArray(String[]::new));
  }
}
