package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.orderbus.client.NamedReaders;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReaderCaller;
import io.orderbus.protocol.message.ReaderCommands;
import io.orderbus.protocol.message.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

/** Who may list and change named readers. Each test has its own names. */
class ReaderRightsTest {
  private static final String STREAM = "orders";
  private static final Map<String, OrderbusClient> CLIENTS = new HashMap<>();

  @TempDir static Path directory;
  private static TlsCluster cluster;
  private static int streamId;

  @BeforeAll
  static void startCluster() throws IOException {
    TestDeployment deployment = TestDeployment.create(directory, "venue");
    deployment.runSuccessfully("certificate issue copy other --read orders");
    deployment.runSuccessfully("certificate issue kafka-1 kafka-2 dashboard --read * --monitor");
    deployment.runSuccessfully("certificate issue desk --administer bonds");
    deployment.runSuccessfully("certificate issue gateway --append orders/gateway");
    cluster = new TlsCluster(deployment);
    streamId = cluster.createStream(STREAM);
  }

  @AfterAll
  static void stopCluster() {
    CLIENTS.values().forEach(OrderbusClient::close);
    cluster.close();
  }

  @Test
  void deniesEveryChangeOfAnotherClientsReader() throws IOException {
    StreamReader running = openReader("copy", "drop-copy");

    assertDenied(() -> getReaders("other").setPosition(STREAM, "drop-copy", 9));
    assertDenied(() -> getReaders("other").deleteReader(STREAM, "drop-copy"));
    assertDenied(() -> openReader("other", "drop-copy"));
    assertDenied(
        () -> getReaders("kafka-1").forKafkaClient("copy").setPosition(STREAM, "drop-copy", 9));
    for (String broker : TlsCluster.BROKERS) {
      try (TestPeer peer = cluster.connectPeer("other", broker)) {
        var listed =
            (Result.ReadersListed)
                peer.callUntilAvailable(new ReaderCommands.ListReaders(streamId));
        long epoch =
            listed.readers().stream()
                .filter(reader -> reader.row().name().equals("drop-copy"))
                .findFirst()
                .orElseThrow()
                .row()
                .readerEpoch();
        var statedCaller = new ReaderCaller("copy", true, "");
        assertThat(
                peer.callUntilAvailable(
                    new ReaderCommands.CommitReader(
                        streamId, "drop-copy", epoch, 9, 0, false, statedCaller)))
            .extracting("code")
            .isEqualTo(ErrorCode.PERMISSION_DENIED);
      }
    }

    running.commitPosition();
    getReaders("copy").setPosition(STREAM, "drop-copy", 1);
    assertThat(getReaders("copy").deleteReader(STREAM, "drop-copy")).isTrue();
  }

  @Test
  void keepsAReaderThatAnAdministratorSetsForItsClient() {
    getReaders("admin").setPosition(STREAM, "audit", 3);
    assertDenied(() -> getReaders("other").setPosition(STREAM, "audit", 9));
    assertThat(openReader("copy", "audit").getNextOffset()).isEqualTo(3);

    getReaders("admin").setPosition(STREAM, "audit", 4);

    assertDenied(() -> openReader("other", "audit"));
    assertThat(openReader("copy", "audit").getNextOffset()).isEqualTo(4);
    assertThat(getReaders("admin").deleteReader(STREAM, "audit")).isTrue();
  }

  @Test
  void assignsAGroupToItsKafkaClientAtEveryEndpoint() {
    getReaders("kafka-1").forKafkaClient("copy").setPosition(STREAM, "group", 1);
    getReaders("kafka-2").forKafkaClient("copy").setPosition(STREAM, "group", 2);

    assertDenied(
        () -> getReaders("kafka-1").forKafkaClient("other").setPosition(STREAM, "group", 9));
    assertDenied(() -> getReaders("other").forKafkaClient("copy").setPosition(STREAM, "group", 9));
    assertThat(openReader("copy", "group").getNextOffset()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "A name that an administrator creates belongs to the first client that opens it",
      withExceptions = AssertionError.class)
  void keepsOtherClientsFromTakingANameWithoutAnOwner() {
    getReaders("admin").setPosition(STREAM, "unowned", 3);

    assertDenied(
        () -> {
          openReader("other", "unowned").close();
          getReaders("other").deleteReader(STREAM, "unowned");
        });
  }

  @Test
  @ExpectedToFail(
      value = "No right distinguishes an endpoint from a client with read and monitor",
      withExceptions = AssertionError.class)
  void keepsAMonitoringClientFromChangingAGroup() {
    getReaders("kafka-1").forKafkaClient("copy").setPosition(STREAM, "monitored", 1);

    assertDenied(
        () -> getReaders("dashboard").forKafkaClient("copy").setPosition(STREAM, "monitored", 9));
  }

  @Test
  void listsReadersWithReadOrMonitor() {
    getReaders("copy").setPosition(STREAM, "listed", 0);

    assertThat(getReaders("other").listReaders(STREAM)).isNotEmpty();
    assertThat(getReaders("desk").listReaders(STREAM)).isNotEmpty();
    assertDenied(() -> getReaders("gateway").listReaders(STREAM));
  }

  @Test
  void logsASettingAndADeletionButNoCommitOfAGroup() {
    var log = (Logger) LoggerFactory.getLogger("io.orderbus.broker.AuditLog");
    var events = new ListAppender<ILoggingEvent>();
    events.start();
    log.setLevel(Level.INFO);
    log.addAppender(events);

    getReaders("copy").setPosition(STREAM, "logged", 7);
    getReaders("copy").deleteReader(STREAM, "logged");
    getReaders("kafka-1").forKafkaClient("copy").setPosition(STREAM, "unlogged", 1);

    log.detachAppender(events);
    assertThat(events.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .anyMatch(line -> line.matches("done: client=copy .*ClaimReader.*=logged.*offset=7.*"))
        .anyMatch(line -> line.matches("done: client=copy .*DeleteReader.*=logged.*"))
        .noneMatch(line -> line.contains("unlogged"));
  }

  private static OrderbusClient getClient(String clientName) {
    return CLIENTS.computeIfAbsent(clientName, cluster::createClient);
  }

  private static NamedReaders getReaders(String clientName) {
    return getClient(clientName).getNamedReaders();
  }

  private static StreamReader openReader(String clientName, String readerName) {
    return getClient(clientName).openReader(STREAM, ReaderOptions.fromEnd().withName(readerName));
  }

  private static void assertDenied(ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            OrderbusException.class,
            e -> assertThat(e.getCode()).isEqualTo(OrderbusException.Code.PERMISSION_DENIED));
  }
}
