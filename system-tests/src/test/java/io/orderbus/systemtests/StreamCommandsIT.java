package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.systemtests.Launcher.Execution;
import io.orderbus.systemtests.Launcher.Result;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** The commands that use a cluster. Each test has its own stream in one shared cluster. */
class StreamCommandsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String BINARY_RECORDS = "\0\6\357\273\277\r\n\0" + "\0\0" + "\0\2\377\r";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static OrderbusClient client;

  private String stream;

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

  @BeforeEach
  void createStream(TestInfo test) {
    stream = test.getTestMethod().orElseThrow().getName();
    client.getAdmin().createStream(stream);
  }

  @Test
  void createsListsAndDescribesStreams() throws IOException {
    cluster.runCommand("stream", "create", "orders").assertSuccess();
    Result duplicate = cluster.runCommand("stream", "create", "orders");
    assertThat(duplicate.exitCode()).isEqualTo(3);
    assertThat(duplicate.stderr()).contains("already exists");

    String bootstrap = Files.readString(directory.resolve("bootstrap")).strip();
    assertThat(Launcher.runCommand("stream", "list", "--bootstrap", bootstrap).stdout())
        .startsWith("NAME ")
        .containsPattern("(?m)^orders +[0-9]+ ");
    // The state is "recovering" during any takeover.
    String description =
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    cluster
                        .runCommand("stream", "describe", "orders", "--json")
                        .assertSuccess()
                        .stdout(),
                json -> !json.contains("\"state\":\"recovering\""));
    assertThat(description)
        .contains("\"name\":\"orders\"", "\"state\":\"open\"", "\"end_offset\":0");
  }

  @Test
  void changesManyStreamsInOneCommandAndContinuesAfterARefusal() {
    List<String> shards = IntStream.rangeClosed(1, 48).mapToObj(index -> "shard-" + index).toList();
    String names = String.join(" ", shards);

    Result created = cluster.runCommand(("stream create " + stream + " " + names).split(" "));
    assertThat(created.exitCode()).isEqualTo(3);
    assertThat(created.stderr()).contains(stream, "already exists").hasLineCount(1);
    assertThat(created.stdout()).hasLineCount(48);
    cluster
        .runCommand(("stream set-retention " + names + " 30d --force").split(" "))
        .assertSuccess();
    cluster.runCommand(("stream prefer-zone " + names + " --in b").split(" ")).assertSuccess();
    assertThat(client.getAdmin().listStreams())
        .filteredOn(description -> shards.contains(description.name()))
        .hasSize(48)
        .allSatisfy(
            description -> {
              assertThat(description.retention()).contains(Duration.ofDays(30));
              assertThat(description.preferredZone()).isEqualTo("b");
            });

    cluster.runCommand(("stream delete " + names + " --force").split(" ")).assertSuccess();
    assertThat(client.getAdmin().listStreams())
        .noneMatch(description -> shards.contains(description.name()));
  }

  @Test
  void namesAnUnknownStream() {
    for (String command :
        new String[] {
          "stream describe absent",
          "consume absent",
          "produce absent --producer p",
          "outcome absent --stream-id 1 --producer p --epoch 2 --sequence 1"
        }) {
      Result result = cluster.runCommand(command.split(" "));
      assertThat(result.exitCode()).as(command).isEqualTo(14);
      assertThat(result.stderr()).contains("absent", "does not exist").hasLineCount(1);
    }
  }

  @Test
  void resumesAtThePositionFile(@TempDir Path positionDirectory) throws IOException {
    Path file = positionDirectory.resolve("position");
    String option = "--position-file=" + file;
    produceLines("a\nb\nc\nd\n").assertSuccess();

    assertThat(cluster.runCommand("consume", stream, option, "--from=1", "--count=2").stdout())
        .isEqualTo("b\nc\n");
    Files.writeString(file, "\uFEFF" + Files.readString(file).strip() + "\r\n");
    assertThat(cluster.runCommand("consume", stream, option, "--from=1").stdout()).isEqualTo("d\n");
    assertThat(cluster.runCommand("consume", stream, option).assertSuccess().stdout()).isEmpty();

    client.getAdmin().deleteStream(stream);
    client.getAdmin().createStream(stream);
    assertThat(cluster.runCommand("consume", stream, option).exitCode()).isEqualTo(13);

    Files.writeString(file, "4\n");
    Result invalid = cluster.runCommand("consume", stream, option);
    assertThat(invalid.exitCode()).isEqualTo(2);
    assertThat(invalid.stderr()).contains(file.toString());
    assertThat(file).hasContent("4");
  }

  @Test
  void preservesTheBytesOfEachLine() throws IOException {
    String largestRecord = "x".repeat(Producer.MAX_RECORD_BYTES);
    produceLines("first\r\n\n\377\1 a\rb\n" + largestRecord + "\r\nlast").assertSuccess();

    assertThat(cluster.runCommand("consume", stream).stdout())
        .isEqualTo("first\n\n\377\1 a\rb\n" + largestRecord + "\nlast\n");
    assertThat(cluster.runCommand("consume", stream, "--from=2", "--count=1", "--json").stdout())
        .matches(
            "\\{\"offset\":2,\"timestamp_us\":[0-9]+,\"tag\":0,\"producer_epoch\":[0-9]+,"
                + "\"producer\":\"[\\w-]+\",\"sequence\":3,\"batch_end\":(true|false),"
                + "\"payload_base64\":\"/wEgYQ1i\"}\n");
  }

  @Test
  void refusesBinaryInputAsLines() throws IOException {
    Result result = produceLines(BINARY_RECORDS);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr())
        .contains("byte offset 0", "--format length16", "committed: no line");
  }

  @Test
  void copiesBinaryRecordsThroughEachFormat() throws IOException {
    produceRecords(BINARY_RECORDS, "--format=length16").assertSuccess();
    for (String option : List.of("--format=length16", "--format=length32", "--format=json")) {
      Result records = cluster.runCommand("consume", stream, "--count=3", option).assertSuccess();
      assertThat(produceRecords(records.stdout(), option).stderr())
          .contains(option.endsWith("json") ? "lines 1 to 3" : "records 1 to 3");
    }

    assertThat(cluster.runCommand("consume", stream, "--format=length16").stdout())
        .isEqualTo(BINARY_RECORDS.repeat(4));
  }

  @Test
  void stopsAtARecordThatTheFormatCannotRepresent() throws IOException {
    produceRecords("\0\0\0\1a\0\1\0\0" + "\n".repeat(65_536), "--format=length32").assertSuccess();

    for (String option : List.of("--format=lines", "--format=length16")) {
      Result result = cluster.runCommand("consume", stream, option);
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.stdout()).isIn("a\n", "\0\1a");
      assertThat(result.stderr()).contains("the record at offset 1");
    }
  }

  @Test
  void doesNotReportAnOutOfMemoryErrorAsARejection() {
    Map<String, String> environment = Map.of("ORDERBUS_JAVA_OPTS", "-Xms3m -Xmx3m");
    Execution producer =
        Launcher.startCommand(
            environment,
            "produce",
            stream,
            "--producer=p",
            "--format=json",
            "--local=" + directory);

    Result result = producer.waitForResult();
    assertThat(result.stderr()).contains("OutOfMemoryError");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void commitsNothingFromAClosedInput() throws Exception {
    assertThat(runRedirected("produce %s --producer=p --format=length16 <&-")).isEqualTo(2);
    assertThat(client.getEndOffset(stream)).isZero();
  }

  @Test
  void storesNoSnapshotFromAClosedInput() throws Exception {
    String command = "snapshot store %s /dev/stdin --producer=p --offset=0 ";
    assertThat(runRedirected(command + "<&-")).isEqualTo(2);
    assertThat(runRedirected(command + "</dev/null")).isZero();
  }

  @Test
  void failsIfTheResultCannotBeWritten() throws Exception {
    assertThat(runRedirected("stream describe %s >/dev/full")).isEqualTo(1);
    assertThat(runRedirected("stream describe %s >&-")).isEqualTo(1);
  }

  @Test
  void refusesAnOutcomeRangeThatStartsBeforeItsEpoch() throws IOException {
    produceLines("a\n").assertSuccess();
    try (Producer producer = client.openProducer(stream, "p")) {
      producer.appendRecordAsync(new byte[1]).join();

      Result result =
          cluster.runCommand(
              "outcome",
              stream,
              "--producer=p",
              "--epoch=" + producer.getInitialPosition().producerEpoch(),
              "--sequence=1",
              "--count=2",
              "--stream-id=" + producer.getStreamId());

      assertThat(result.exitCode()).as(result.stdout()).isEqualTo(2);
    }
  }

  @Test
  void transfersALargeInputInOrder() throws IOException {
    String input =
        IntStream.range(0, 500_000)
            .mapToObj(i -> "order " + i + "\n")
            .collect(Collectors.joining());
    assertThat(produceLines(input).assertSuccess().stderr()).contains("lines 1 to 500000");

    String output = cluster.runCommand("consume", stream, "--from=0", "--count=500000").stdout();
    assertThat(output.equals(input)).as("output equals input").isTrue();
  }

  @Test
  void commitsOnlyTheLinesBeforeAnOversizedOne() throws IOException {
    Result result = produceLines("a\nb\n" + "x".repeat(Producer.MAX_RECORD_BYTES + 1) + "\nc\n");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("line 3 exceeds", "committed: lines 1 to 2");
    assertThat(cluster.runCommand("consume", stream).stdout()).isEqualTo("a\nb\n");
  }

  @Test
  void waitsForRecordsUpToTheIdleTimeout() throws IOException {
    Execution consumer = cluster.startCommand("consume", stream, "--count=2");
    produceLines("a\nb\nc\n").assertSuccess();
    assertThat(consumer.waitForResult().assertSuccess().stdout()).isEqualTo("a\nb\n");

    Result idle =
        cluster.runCommand("consume", stream, "--from=3", "--follow", "--idle-timeout=1s");
    assertThat(idle.exitCode()).isEqualTo(9);
    assertThat(idle.stderr()).contains("offset 3");
  }

  @Test
  void reportsTheFirstLineRejectedAfterFencing() throws IOException {
    Execution fenced = startProducerWithOneCommittedLine("--timeout=10s");
    produceLines("successor\n").assertSuccess();
    fenced.writeInput("late\n");

    Result result = fenced.waitForResult();
    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.stderr()).contains("line 2 was rejected: FENCED", "lines 1 to 1");
    assertThat(cluster.runCommand("consume", stream).stdout()).isEqualTo("first\nsuccessor\n");
  }

  @Test
  void reportsOutcomesThatMatchTheLogAfterLosingTheQuorum() throws IOException {
    Execution producer = startProducerWithOneCommittedLine("--timeout=5s");
    Result result;
    cluster.pauseNodes("storage-a", "storage-b");
    try {
      producer.writeInput("second\n");
      result = producer.waitForResult();
    } finally {
      cluster.resumeNodes("storage-a", "storage-b");
    }
    cluster.restartStoppedNodes();

    assertThat(result.stderr()).contains("committed: lines 1 to 1");
    Matcher query =
        Pattern.compile("unknown: lines 2 to 2; query: ./orderbus (.*)").matcher(result.stderr());
    // The line is rejected outright if the client learned of the fault before it was read.
    boolean isUnknown = query.find();
    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(isUnknown ? 4 : 3);
    int outcomeExitCode = isUnknown ? Launcher.runCommand(query.group(1).split(" ")).exitCode() : 3;
    assertThat(outcomeExitCode).isIn(0, 3);
    assertThat(cluster.runCommand("consume", stream).stdout())
        .isEqualTo(outcomeExitCode == 0 ? "first\nsecond\n" : "first\n");
  }

  @Test
  void reportsCommittedAndRejectedOutcomes() {
    String epochOption;
    String idOption;
    try (Producer producer = client.openProducer(stream, "p")) {
      producer.appendRecordAsync(new byte[1]).join();
      idOption = "--stream-id=" + producer.getStreamId();
      epochOption = "--epoch=" + producer.getInitialPosition().producerEpoch();
    }

    assertThat(
            cluster.runCommand(
                "outcome", stream, idOption, "--producer=p", epochOption, "--sequence=1"))
        .isEqualTo(new Result(0, "committed at offset 0\n", ""));
    assertThat(
            cluster.runCommand(
                "outcome", stream, idOption, "--producer=p", epochOption, "--sequence=2"))
        .isEqualTo(new Result(3, "rejected\n", ""));
  }

  @Test
  void resolvesAllUnknownBatchesOfAProduceWithOneQuery() throws IOException {
    Execution producer = startProducerWithOneCommittedLine("--timeout=5s");
    String line = "x".repeat(999) + "\n";
    Result result;
    cluster.pauseNodes("storage-a", "storage-b");
    try {
      producer.writeInput(line.repeat(500));
      result = producer.waitForResult();
    } finally {
      cluster.resumeNodes("storage-a", "storage-b");
    }
    cluster.restartStoppedNodes();

    // There is no query if the client learned of the fault before it read the lines.
    List<String> queries =
        Pattern.compile("query: ./orderbus (.*)")
            .matcher(result.stderr())
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(queries).as(result.stderr()).hasSize(result.exitCode() == 4 ? 1 : 0);
    for (String query : queries) {
      assertThat(Launcher.runCommand((query + " --json").split(" ")).stdout())
          .contains("\"next_record\":%d}".formatted(client.getEndOffset(stream) + 1));
    }
  }

  @Test
  void findsTheCommittedPrefixOfARange() {
    String query;
    try (Producer producer = client.openProducer(stream, "p")) {
      RecordBatch batch = new RecordBatch();
      IntStream.range(0, 70).forEach(_ -> batch.addRecord(Producer.NO_TAG, ByteBuffer.allocate(1)));
      producer.appendBatchAsync(batch).join();
      query =
          "outcome %s --stream-id %d --producer p --epoch %d --first-record 101 "
              .formatted(
                  stream, producer.getStreamId(), producer.getInitialPosition().producerEpoch());
    }

    assertThat(cluster.runCommand((query + "--sequence 11 --count 117").split(" ")))
        .isEqualTo(
            new Result(
                17,
                "committed: records 101 to 160, last offset 69\nrejected: records 161 to 217\n",
                ""));
    assertThat(cluster.runCommand((query + "--sequence 11 --count 10").split(" ")))
        .isEqualTo(new Result(0, "committed: records 101 to 110, last offset 19\n", ""));
    assertThat(cluster.runCommand((query + "--sequence 71 --count 10").split(" ")))
        .isEqualTo(new Result(3, "rejected: records 101 to 110\n", ""));
  }

  @Test
  void selectsRecordsByTagAndByTime() throws IOException {
    produceLines("a\n").assertSuccess();
    Execution tagged = cluster.startCommand("produce", stream, "--producer=p", "--tag=7");
    tagged.writeInput("b\nc\n");
    tagged.waitForResult().assertSuccess();
    // The cluster runs on this machine's clock.
    Instant time = Instant.now();
    produceLines("d\n").assertSuccess();

    assertThat(cluster.runCommand("consume", stream, "--tag=7,8").assertSuccess().stdout())
        .isEqualTo("b\nc\n");
    assertThat(
            cluster.runCommand("consume", stream, "--from-time=" + time).assertSuccess().stdout())
        .isEqualTo("d\n");
    String spacedTime = time.toString().replace('T', ' ');
    assertThat(cluster.runCommand("consume", stream, "--from-time=" + spacedTime).stdout())
        .isEqualTo("d\n");
  }

  @Test
  void printsTheEventOfAKilledProducer() throws IOException {
    Execution producer = startProducerWithOneCommittedLine("--session-timeout=3s");
    producer.process().destroyForcibly();
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ofSeconds(3))
        .untilAsserted(
            () ->
                assertThat(cluster.runCommand("consume", stream, "--events", "--json").stdout())
                    .containsSubsequence(
                        "\"event\":\"opened\"", "payload_base64", "\"event\":\"session_timeout\""));
  }

  private Result produceLines(String input) throws IOException {
    return produceRecords(input, "--tag=0");
  }

  private Result produceRecords(String input, String option) throws IOException {
    Execution producer = cluster.startCommand("produce", stream, "--producer=p", option);
    producer.writeInput(input);
    return producer.waitForResult();
  }

  private Execution startProducerWithOneCommittedLine(String timeoutOption) throws IOException {
    Execution producer = cluster.startCommand("produce", stream, "--producer=p", timeoutOption);
    producer.writeInput("first\n");
    await().atMost(TIMEOUT).until(() -> client.getEndOffset(stream) == 1);
    return producer;
  }

  /**
   * Runs {@code arguments} in a shell, with the stream for its {@code %s}. Returns the exit code.
   */
  private int runRedirected(String arguments) throws IOException, InterruptedException {
    String script = "\"$0/orderbus\" " + arguments.replace("%s", stream) + " --local=\"$1\"";
    return new ProcessBuilder(
            "bash", "-c", script, System.getProperty("orderbus.home"), directory.toString())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
