package io.orderbus.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.ReaderSet;
import io.orderbus.client.RecordBatch;
import io.orderbus.systemtests.Launcher.Execution;
import io.orderbus.systemtests.Launcher.Result;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Named readers and merged streams, on real processes. Each test has its own streams. */
class ReaderCommandsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static OrderbusClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(directory);
    client = cluster.createClientBuilder().writeTimeout(TIMEOUT).build();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void resumesListsSetsAndDeletesANamedReader() {
    Producer producer = createStream("trades");
    List.of("a", "b", "c", "d").forEach(payload -> appendRecord(producer, payload));

    assertThat(runCommand("consume trades --reader=copy --count=1").stdout()).isEqualTo("a\n");
    assertThat(runCommand("reader list trades --json").stdout())
        .contains("\"reader\":\"copy\",\"offset\":1,\"stale\":false,\"lag_records\":3");
    assertThat(runCommand("consume trades --reader=copy").stdout()).isEqualTo("b\nc\nd\n");
    assertThat(runCommand("consume trades --reader=copy").stdout()).isEmpty();

    runCommand("reader set trades copy --offset=3").assertSuccess();
    assertThat(runCommand("consume trades --reader=copy").stdout()).isEqualTo("d\n");

    runCommand("reader delete trades copy").assertSuccess();
    assertThat(runCommand("reader delete trades copy").exitCode()).isEqualTo(14);
    assertThat(runCommand("reader list").stdout()).doesNotContain("copy");
  }

  @Test
  void mergesATimeRangeOfSeveralStreams() {
    List<Producer> producers = List.of(createStream("shard-1"), createStream("shard-2"));
    createStream("shard-idle");
    for (int index = 0; index < 6; index++) {
      appendRecord(producers.get(index % 2), "r" + index);
    }
    List<Instant> times = new ArrayList<>();
    try (var reader = client.openReader("shard-2", 0)) {
      while (times.size() < 3) {
        reader.pollRecords(
            (_, micros, _) -> times.add(Instant.EPOCH.plus(micros, ChronoUnit.MICROS)), 3, TIMEOUT);
      }
    }
    String range = " --from-time=" + times.getFirst() + " --to-time=" + times.getLast();

    assertThat(runCommand("consume shard-*").stdout()).isEqualTo("r0\nr1\nr2\nr3\nr4\nr5\n");
    assertThat(runCommand("consume shard-* --follow" + range).stdout())
        .isEqualTo("r1\nr2\nr3\nr4\n");
    assertThat(runCommand("consume shard-2 shard-1 --count=1 --json").stdout())
        .startsWith("{\"stream\":\"shard-1\",\"offset\":0,")
        .contains("\"producer\":\"gateway\",\"sequence\":1,\"batch_end\":true")
        .hasLineCount(1);
    assertThat(runCommand("consume shard-* --from=1").exitCode()).isEqualTo(2);
    assertThat(runCommand("consume other-*").stderr()).contains("no stream matches other-*");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumesAtTheFirstEventAfterTheEndTime(boolean isNamed) {
    String streamName = "windows-" + isNamed;
    Producer first = createStream(streamName);
    appendRecord(first, "a");
    first.close();
    try (Producer second = client.openProducer(streamName, "second")) {
      appendRecord(second, "b");
    }
    String command = "consume %s --json --events --tag=7".formatted(streamName);
    List<String> events = runCommand(command).stdout().lines().toList();
    long endMicros = Long.parseLong(events.get(1).replaceAll(".*timestamp_us.:(\\d+).*", "$1"));
    command += isNamed ? " --reader=audit" : " --position-file=" + directory.resolve("position");

    Result window =
        runCommand(command + " --to-time=" + Instant.EPOCH.plus(endMicros, ChronoUnit.MICROS));

    assertThat(window.stdout().lines()).containsExactly(events.getFirst());
    assertThat(runCommand(command).stdout().lines()).hasSize(3).isEqualTo(events.subList(1, 4));
  }

  @Test
  void commitsThePrintedRecordsOfAMergeThatFails() {
    Producer producer = createStream("kept");
    appendRecord(producer, "a");
    createStream("dropped");
    Execution consumer =
        cluster.startCommand("consume", "kept", "dropped", "--reader=merge", "--follow");
    await().atMost(TIMEOUT).until(() -> getCommittedOffsets("kept").equals(List.of(1L)));
    appendRecord(producer, "b");
    await().atMost(TIMEOUT).until(() -> Files.size(consumer.stdoutFile()) == 4);

    client.getAdmin().deleteStream("dropped");

    Result result = consumer.waitForResult();
    assertThat(result.exitCode()).isEqualTo(14);
    assertThat(getCommittedOffsets("kept")).containsExactly(result.stdout().lines().count());
  }

  /** One entry has all records, so they are all in the first poll. */
  @Test
  void savesThePositionWithinAPollWhoseOutputIsReadSlowly() throws Exception {
    var batch = new RecordBatch();
    for (int index = 0; index < 1000; index++) {
      batch.addRecord(new byte[1000]);
    }
    createStream("slow").appendBatchAsync(batch).join();
    Path positionPath = directory.resolve("slow.position");
    Process consumer =
        new ProcessBuilder(
                Path.of(System.getProperty("orderbus.home"), "orderbus").toString(),
                "consume",
                "slow",
                "--position-file=" + positionPath,
                "--local=" + directory)
            .start();
    try (InputStream output = consumer.getInputStream()) {
      for (int index = 0; index < 5; index++) {
        Thread.sleep(200);
        assertThat(output.readNBytes(100_000)).hasSize(100_000);
      }

      assertThat(ReaderPosition.parse(Files.readString(positionPath)).offset())
          .isBetween(200L, 700L);
    } finally {
      consumer.destroyForcibly();
    }
  }

  @Test
  void commitsWhileItFollowsThroughTheFailureOfTheOwner() throws IOException {
    Producer producer = createStream("reports");
    Execution consumer = cluster.startCommand("consume", "reports", "--reader=tail", "--count=3");
    appendRecord(producer, "a");
    await().atMost(TIMEOUT).until(() -> getCommittedOffsets("reports").equals(List.of(1L)));

    cluster.killNodes(client.getAdmin().describeStream("reports").ownerId());
    appendRecord(producer, "b");
    await().atMost(TIMEOUT).until(() -> getCommittedOffsets("reports").equals(List.of(2L)));
    appendRecord(producer, "c");

    assertThat(consumer.waitForResult().stdout()).isEqualTo("a\nb\nc\n");
    assertThat(getCommittedOffsets("reports")).containsExactly(3L);
    cluster.restartStoppedNodes();
  }

  @Test
  void wakesABlockedPollOfASet() {
    createStream("quiet");
    Producer producer = createStream("busy");
    ReaderSet readers = client.createReaderSet(ReaderSet.Order.ARRIVAL);
    for (String streamName : List.of("quiet", "busy")) {
      readers.addReader(client.openReader(streamName, ReaderOptions.fromEnd()), (_, _, _) -> {});
    }

    for (int index = 0; index < 200; index++) {
      var poll = CompletableFuture.supplyAsync(() -> readers.pollRecords(10, Duration.ofHours(1)));
      appendRecord(producer, "a");
      assertThat(poll).succeedsWithin(TIMEOUT).isEqualTo(1);
    }
  }

  private static Result runCommand(String arguments) {
    return cluster.runCommand(arguments.split(" "));
  }

  private static Producer createStream(String streamName) {
    client.getAdmin().createStream(streamName);
    return client.openProducer(streamName, "gateway");
  }

  private static void appendRecord(Producer producer, String payload) {
    producer.appendRecordAsync(ByteBuffer.wrap(payload.getBytes(US_ASCII))).join();
  }

  private static List<Long> getCommittedOffsets(String streamName) {
    return client.getNamedReaders().listReaders(streamName).stream()
        .map(reader -> reader.offset())
        .toList();
  }
}
