package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.orderbus.cli.local.Ports;
import io.orderbus.cli.security.TestDeployment.CommandResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.server.config.RightsFile;
import io.orderbus.server.monitoring.MonitoringServer;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.PemFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

/** The commands on a cluster with TLS. The nodes' own rights file never changes. */
class RightsCommandTest {
  @TempDir static Path directory;
  private static TestDeployment deployment;
  private static TlsCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
    deployment.runSuccessfully("certificate issue gateway desk --read orders");
    deployment.runSuccessfully("certificate issue prometheus --monitor");
    cluster = new TlsCluster(deployment);
    cluster.createStream("orders");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void revokesAReplacedKeyAndClosesItsConnection() throws IOException {
    Path stolen = deployment.copyCredentials("gateway", directory.resolve("stolen"));
    deployment.runSuccessfully("certificate renew gateway");
    try (TestPeer peer = cluster.connectPeer(stolen, "broker-b")) {
      assertThat(peer.call(new Command.LookupStream("orders", "", true)))
          .isInstanceOf(Result.StreamRoute.class);

      assertThat(runSuccessfully("revoke gateway --keep-current --directory VENUE"))
          .contains(readSerialNumber(stolen) + ": 9 nodes enforce it");

      assertThat(peer.takeEvent().toString()).contains("of client gateway is revoked");
    }
    try (OrderbusClient thief = cluster.createClientBuilder(stolen).build();
        OrderbusClient gateway = cluster.createClient("gateway")) {
      assertThatThrownBy(() -> thief.openReader("orders", 0)).hasMessageContaining("is revoked");
      assertThat(gateway.getEndOffset("orders")).isZero();
    }
  }

  @Test
  void rotationAndRenewalOfAllKeepARevocation() throws IOException {
    deployment.runSuccessfully("certificate issue former");
    runSuccessfully("revoke former --directory VENUE");
    // The running nodes must keep their certificates.
    var copy = new TestDeployment(directory.resolve("rotated"));
    try (Stream<Path> files = Files.walk(deployment.directory())) {
      for (Path file : files.toList()) {
        Files.copy(
            file,
            copy.directory().resolve(deployment.directory().relativize(file)),
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    String serialNumber = readSerialNumber(copy.getCredentials("former"));

    copy.runSuccessfully("certificate renew");
    for (String step : List.of("add", "switch", "remove")) {
      assertThat(copy.runSuccessfully("certificate rotate-ca " + step))
          .containsPattern("stay revoked: .*former");
    }

    assertThat(readSerialNumber(copy.getCredentials("former"))).isEqualTo(serialNumber);
    copy.runSuccessfully("certificate renew former");
    assertThat(copy.runSuccessfully("certificate renew")).contains("former");
  }

  @Test
  @ExpectedToFail(
      value =
          "A revocation names serial numbers, and releases before 0.5.0 recorded no replaced one",
      withExceptions = AssertionError.class)
  void revokesACertificateThatTheDirectoryHasNotRecorded() throws IOException {
    deployment.runSuccessfully("certificate issue early");
    Path replaced = deployment.copyCredentials("early", directory.resolve("early"));
    deployment.runSuccessfully("certificate renew early");
    Files.delete(
        deployment.directory().resolve("replaced/early/" + readSerialNumber(replaced) + ".crt"));

    runSuccessfully("revoke early --directory VENUE");

    try (TestPeer peer = cluster.connectPeer(replaced, "broker-b")) {
      assertThat(peer.call(new Command.LookupStream("orders", "", true)).toString())
          .contains("is revoked");
    }
  }

  @Test
  void failsWhileARecordedStandbyDoesNotConfirm() throws IOException {
    var standby =
        new RightsTable.PeerCluster(
            0xab, 1, List.of(new Address("127.0.0.1", Ports.findFreeRange(1))));
    try (TestPeer broker = cluster.connectPeer("broker-b", "broker-a")) {
      assertThat(broker.callUntilAvailable(new StoreRights(0, RightsTable.ofPeer(standby))))
          .isInstanceOf(Result.Done.class);
    }

    CommandResult result =
        runCommand("revoke desk --serial 1 --standby " + cluster.getAddress("broker-b"), "admin");

    assertThat(runSuccessfully("revoke desk --serial 1 --forget-cluster 00000000000000ab"))
        .contains("9 nodes enforce it");
    assertThat(result.exitCode()).isEqualTo(7);
    assertThat(result.output())
        .contains("lead to another cluster", "--forget-cluster 00000000000000ab");
  }

  @Test
  void revokesACertificateAtTheHttpPortOfATarget() throws Exception {
    Path credentials = deployment.getCredentials("prometheus");
    var address = new Address("127.0.0.1", Ports.findFreeRange(1));
    try (var _ = MonitoringServer.start(address, cluster.getSecurity("storage-a"));
        HttpClient client =
            HttpClient.newBuilder()
                .sslContext(Credentials.load(credentials).createJdkContext())
                .build()) {
      var request = HttpRequest.newBuilder(URI.create("https://" + address + "/metrics")).build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isNotEqualTo(403);

      runSuccessfully(
          "revoke prometheus --serial 00" + readSerialNumber(credentials).toUpperCase(Locale.ROOT));

      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("is revoked");
    }
  }

  @Test
  void appliesAFileAndLogsItsCaller() throws IOException {
    Path file = directory.resolve("changed.yaml");
    Files.writeString(
        file,
        Files.readString(deployment.getRightsFile())
            .replace("desk:\n  read: [\"orders\"]", "desk: {}"));
    var log = (Logger) LoggerFactory.getLogger("io.orderbus.broker.AuditLog");
    var events = new ListAppender<ILoggingEvent>();
    events.start();
    log.setLevel(Level.INFO);
    log.addAppender(events);

    assertThat(runSuccessfully("apply " + file)).contains("4 clients: 9 nodes enforce it");

    log.detachAppender(events);
    assertThat(events.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .contains(
            "request: client=admin serial=%s address=127.0.0.1 command=StoreRights[revoked=[], changed=[desk=none]]"
                .formatted(readSerialNumber(deployment.getCredentials("admin"))))
        .anyMatch(line -> line.startsWith("done: client=admin"));
    try (OrderbusClient desk = cluster.createClient("desk")) {
      assertThatThrownBy(() -> desk.openReader("orders", 0)).hasMessageContaining("has no right");
    }
    Path shown = Files.writeString(directory.resolve("shown.yaml"), runSuccessfully("show"));
    assertThat(RightsFile.read(shown)).isEqualTo(RightsFile.read(file));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          revoke admin --directory VENUE               | 3 | would lock out its caller
          revoke broker-a --directory VENUE            | 2 | rotate-ca
          revoke controller-b --serial 1               | 2 | rotate-ca
          revoke nobody --directory VENUE              | 2 | has no certificate for nobody
          revoke desk --keep-current --directory VENUE | 2 | no replaced certificate
          revoke desk --serial xyz                     | 2 | must be hexadecimal
          revoke desk                                  | 2 | give --directory or --serial
          apply VENUE/cluster.yaml                     | 2 | cluster.yaml
          """)
  void refusesInvalidInput(String arguments, int exitCode, String message) {
    CommandResult result = runCommand(arguments, "admin");

    assertThat(result.output()).contains(message);
    assertThat(result.exitCode()).isEqualTo(exitCode);
  }

  @Test
  void refusesACallerWithoutTheRight() {
    assertThat(runCommand("revoke admin --serial 1", "desk").exitCode()).isEqualTo(8);
  }

  private static String runSuccessfully(String arguments) {
    CommandResult result = runCommand(arguments, "admin");
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }

  private static CommandResult runCommand(String arguments, String callerName) {
    return TestDeployment.runMain(
        "rights " + arguments.replace("VENUE", deployment.directory().toString()),
        "--bootstrap=" + cluster.getAddress("broker-a"),
        "--credentials=" + deployment.getCredentials(callerName),
        "--timeout=1m");
  }

  private static String readSerialNumber(Path credentials) throws IOException {
    return Credentials.formatSerialNumber(
        PemFiles.readCertificates(credentials.resolve(Credentials.CERTIFICATE_FILE)).getFirst());
  }
}
