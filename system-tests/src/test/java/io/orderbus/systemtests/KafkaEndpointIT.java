package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.local.Ports;
import io.orderbus.client.NamedReader;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's Java client and kcat against two endpoints of one cluster. */
class KafkaEndpointIT {
  private static final Map<String, Object> FROM_START = Map.of("auto.offset.reset", "earliest");

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static OrderbusClient client;
  private static int basePort;
  private static String bootstrap;
  private static final KafkaEndpoint[] endpoints = new KafkaEndpoint[2];

  private static final List<KafkaConnection> connections = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(directory.resolve("bus"));
    client =
        cluster
            .createClientBuilder()
            .requestTimeout(KafkaEndpoint.TIMEOUT)
            .writeTimeout(KafkaEndpoint.TIMEOUT)
            .build();
    basePort = Ports.findFreeRange(2);
    bootstrap = "127.0.0.1:%d,127.0.0.1:%d".formatted(basePort, basePort + 1);
    startEndpoint(0);
    startEndpoint(1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    for (KafkaConnection connection : connections) {
      connection.close();
    }
    Stream.of(endpoints).filter(Objects::nonNull).forEach(KafkaEndpoint::close);
    client.close();
    cluster.close();
  }

  @Test
  void consumerGetsTheNativeRecordsAndSeeksByTime() {
    TopicPartition partition = createTopic("native");
    try (Producer producer = client.openProducer("native", "gateway")) {
      for (int index = 0; index < 40; index++) {
        String value = "x".repeat(index == 7 ? Producer.MAX_RECORD_BYTES : index * 300);
        producer.appendRecordAsync(index % 3 - 1, StandardCharsets.UTF_8.encode(value)).join();
      }
    }
    List<String> expected = new ArrayList<>();
    try (StreamReader reader = client.openReader("native", 0)) {
      while (expected.size() < 40) {
        reader.pollRecords(
            (offset, micros, payload) ->
                expected.add(
                    "%d %d %d %s"
                        .formatted(
                            offset,
                            micros / 1000,
                            reader.getCurrentTag(),
                            StandardCharsets.UTF_8.decode(payload))),
            40,
            KafkaEndpoint.TIMEOUT);
      }
    }

    try (var consumer =
        KafkaEndpoint.createConsumer(
            bootstrap, Map.of("auto.offset.reset", "none", "max.partition.fetch.bytes", 5000))) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      List<ConsumerRecord<String, String>> records = KafkaEndpoint.pollRecords(consumer, 40);
      assertThat(records.stream().map(KafkaEndpointIT::formatRecord))
          .containsExactlyElementsOf(expected);
      assertThat(consumer.endOffsets(List.of(partition))).containsEntry(partition, 40L);

      long timeMillis = records.get(20).timestamp();
      long firstOffset =
          records.stream()
              .filter(record -> record.timestamp() >= timeMillis)
              .findFirst()
              .orElseThrow()
              .offset();
      assertThat(consumer.offsetsForTimes(Map.of(partition, timeMillis)).get(partition))
          .extracting("offset", "timestamp")
          .containsExactly(firstOffset, timeMillis);
      assertThat(
              consumer
                  .offsetsForTimes(Map.of(partition, records.getLast().timestamp() + 1))
                  .get(partition))
          .isNull();

      consumer.seek(partition, 33);
      assertThat(KafkaEndpoint.pollRecords(consumer, 7).getFirst().offset()).isEqualTo(33);
      consumer.seek(partition, 41);
      assertThatThrownBy(() -> KafkaEndpoint.pollRecords(consumer, 1))
          .isInstanceOf(OffsetOutOfRangeException.class);
      assertThat(consumer.partitionsFor("absent")).isEmpty();
    }
  }

  @Test
  void kcatAppendsAndConsumesInAGroup() throws Exception {
    createTopic("kcat");
    for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
      runKcat(codec.repeat(100) + "\n", "-P", "-t", "kcat", "-z", codec);
    }
    assertThat(
            runKcat(
                "",
                "-G",
                "printer",
                "-X",
                "auto.offset.reset=earliest",
                "-X",
                "check.crcs=true",
                "-e",
                "-f",
                "%o:%S ",
                "kcat"))
        .isEqualTo("0:400 1:400 2:600 3:300 4:400 ");
    assertThat(client.getNamedReaders().listReaders("kcat"))
        .extracting("name")
        .containsExactly("printer");
    assertThat(client.getNamedReaders().listReaders("kcat").getFirst().offset()).isEqualTo(5);
  }

  @Test
  void refusesWhatAStreamWouldLose() throws Exception {
    TopicPartition partition = createTopic("refusals");
    try (var producer = KafkaEndpoint.createProducer(bootstrap, Map.of());
        var consumer = KafkaEndpoint.createConsumer(bootstrap, Map.of("group.id", "annotated"))) {
      assertThatThrownBy(
              () -> producer.send(new ProducerRecord<>("refusals", "key", "value")).get())
          .hasCauseInstanceOf(InvalidRecordException.class)
          .hasMessageContaining("no keys");
      assertThat(producer.send(new ProducerRecord<>("refusals", "value")).get().offset()).isZero();
      assertThatThrownBy(
              () -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(1, "note"))))
          .hasMessageContaining("metadata");
    }
    assertThat(client.getEndOffset("refusals")).isEqualTo(1);
    assertThat(client.getNamedReaders().listReaders("refusals")).isEmpty();
  }

  @Test
  void repeatedBatchGetsItsOffsetAtAnyEndpoint() throws IOException {
    createTopic("repeats");
    assertThat(sendBatch(0, 0, 3)).isEqualTo("NONE 0");
    assertThat(sendBatch(0, 3, 2)).isEqualTo("NONE 3");
    assertThat(sendBatch(0, 0, 3)).isEqualTo("NONE 0");
    assertThat(sendBatch(1, 3, 2)).isEqualTo("NONE 3");
    assertThat(sendBatch(1, 5, 4)).isEqualTo("NONE 5");
    // The first endpoint has counted only 5 records.
    assertThat(sendBatch(0, 9, 1)).isEqualTo("NONE 9");
    assertThat(sendBatch(0, 5, 4)).isEqualTo("NONE 5");
    assertThat(sendBatch(0, 0, 3)).isEqualTo("NONE 0");
    assertThat(sendBatch(0, 11, 1)).isEqualTo("NOT_ENOUGH_REPLICAS -1");
    assertThat(sendBatch(0, 9, 2)).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER -1");
    assertThat(client.getEndOffset("repeats")).isEqualTo(10);
  }

  /** The first batch has expired in the client, which repeats the second one in a new epoch. */
  @Test
  void refusesDelayedBatchesOfAnEarlierEpoch() throws IOException {
    createTopic("epochs");
    sendBatch(1, "epochs", /* epoch= */ 1, /* sequence= */ 0, /* recordCount= */ 2);

    sendBatch(0, "epochs", /* epoch= */ 0, /* sequence= */ 0, /* recordCount= */ 3);
    sendBatch(0, "epochs", /* epoch= */ 0, /* sequence= */ 3, /* recordCount= */ 2);

    assertThat(client.getEndOffset("epochs")).isEqualTo(2);
  }

  @Test
  void sequencesRestartInEachEpochAtAnyEndpoint() throws IOException {
    createTopic("restarts");
    assertThat(sendBatch(0, "restarts", 0, 0, 3)).isEqualTo("NONE 0");
    assertThat(sendBatch(1, "restarts", 2, 3, 1)).isEqualTo("NOT_ENOUGH_REPLICAS -1");
    assertThat(sendBatch(1, "restarts", 2, 0, 2)).isEqualTo("NONE 3");
    // The first endpoint may still take its own producer for open.
    assertThat(sendBatch(0, "restarts", 0, 3, 1)).endsWith(" -1");
    assertThat(sendBatch(0, "restarts", 0, 3, 1)).isEqualTo("INVALID_PRODUCER_EPOCH -1");
    assertThat(sendBatch(0, "restarts", 2, 0, 2)).isEqualTo("NONE 3");
    assertThat(sendBatch(0, "restarts", 2, 2, 1)).isEqualTo("NONE 5");
    assertThat(client.getEndOffset("restarts")).isEqualTo(6);
  }

  @Test
  void groupSharesTopicsAndResumesAtItsOffsets() throws Exception {
    List<String> topics = List.of(createTopic("left").topic(), createTopic("right").topic());
    Map<String, Object> settings =
        Map.of(
            "group.id", "risk",
            "auto.offset.reset", "earliest",
            "heartbeat.interval.ms", 200,
            "partition.assignment.strategy",
                "org.apache.kafka.clients.consumer.RoundRobinAssignor");
    try (var producer = KafkaEndpoint.createProducer(bootstrap, Map.of());
        var survivor = KafkaEndpoint.createConsumer("127.0.0.1:" + basePort, settings)) {
      try (var other = KafkaEndpoint.createConsumer("127.0.0.1:" + (basePort + 1), settings)) {
        survivor.subscribe(topics);
        other.subscribe(topics);
        await()
            .atMost(KafkaEndpoint.TIMEOUT)
            .pollInSameThread()
            .until(
                () -> {
                  survivor.poll(Duration.ofMillis(50));
                  other.poll(Duration.ofMillis(50));
                  return survivor.assignment().size() == 1 && other.assignment().size() == 1;
                });
        assertThat(survivor.assignment()).isNotEqualTo(other.assignment());
        topics.forEach(topic -> producer.send(new ProducerRecord<>(topic, "first")));
        assertThat(KafkaEndpoint.pollRecords(survivor, 1)).hasSize(1);
        assertThat(KafkaEndpoint.pollRecords(other, 1)).hasSize(1);
      }
      topics.forEach(topic -> producer.send(new ProducerRecord<>(topic, "second")));
      assertThat(KafkaEndpoint.pollRecords(survivor, 2))
          .extracting(ConsumerRecord::value)
          .containsExactly("second", "second");
    }
    assertThat(client.getNamedReaders().listReaders("left"))
        .extracting(NamedReader::offset)
        .containsExactly(2L);
  }

  @Test
  void recordsAppearOnceThroughCrashesOfEndpointsAndTheOwner() throws Exception {
    TopicPartition partition = createTopic("faults");
    List<Future<RecordMetadata>> results = new CopyOnWriteArrayList<>();
    var stopped = new AtomicBoolean();
    try (var producer = KafkaEndpoint.createProducer(bootstrap, Map.of("linger.ms", 0));
        var consumer = KafkaEndpoint.createConsumer(bootstrap, FROM_START);
        var executor = Executors.newFixedThreadPool(2)) {
      Future<?> sending =
          executor.submit(
              () -> {
                while (!stopped.get()) {
                  results.add(
                      producer.send(
                          new ProducerRecord<>("faults", Integer.toString(results.size()))));
                  Thread.sleep(1);
                }
                producer.send(new ProducerRecord<>("faults", "end")).get();
                return null;
              });
      Future<List<String>> reading =
          executor.submit(
              () -> {
                consumer.assign(List.of(partition));
                List<String> values = new ArrayList<>();
                while (values.isEmpty() || !values.getLast().equals("end")) {
                  KafkaEndpoint.pollRecords(consumer, 1)
                      .forEach(record -> values.add(record.value()));
                }
                return values;
              });
      try {
        for (int index : List.of(0, 1)) {
          waitForNextCommit(results);
          endpoints[index].close();
          waitForNextCommit(results);
          startEndpoint(index);
        }
        cluster.killNodes(client.getAdmin().describeStream("faults").ownerId());
        waitForNextCommit(results);
        cluster.restartStoppedNodes();
      } finally {
        stopped.set(true);
      }
      sending.get();

      assertThat(reading.get())
          .isEqualTo(
              Stream.concat(
                      IntStream.range(0, results.size()).mapToObj(Integer::toString),
                      Stream.of("end"))
                  .toList());
      for (int index = 0; index < results.size(); index++) {
        RecordMetadata result = results.get(index).get();
        assertThat(result.offset()).isEqualTo(index);
      }
    }
  }

  private static void waitForNextCommit(List<Future<RecordMetadata>> results) {
    int index = results.size() + 100;
    await()
        .atMost(KafkaEndpoint.TIMEOUT)
        .until(() -> results.size() > index && results.get(index).isDone());
  }

  private static void startEndpoint(int index) {
    endpoints[index] =
        new KafkaEndpoint(
            basePort + index,
            "--local=" + cluster.getDirectory(),
            "--endpoints=" + bootstrap,
            "--timeout=1m");
  }

  private static TopicPartition createTopic(String name) {
    client.getAdmin().createStream(name);
    return new TopicPartition(name, 0);
  }

  private static String formatRecord(ConsumerRecord<String, String> record) {
    Header tag = record.headers().lastHeader("orderbus-tag");
    return "%d %d %s %s"
        .formatted(
            record.offset(),
            record.timestamp(),
            tag == null ? "0" : new String(tag.value(), StandardCharsets.UTF_8),
            record.value());
  }

  private static String runKcat(String input, String... arguments) throws Exception {
    Path output = Files.createTempFile(directory, "kcat", ".stdout");
    Path errors = Files.createTempFile(directory, "kcat", ".stderr");
    Process process =
        new ProcessBuilder(
                Stream.concat(Stream.of("kcat", "-b", bootstrap), Stream.of(arguments)).toList())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    var execution = new Launcher.Execution("kcat", process, output, errors);
    execution.writeInput(input);
    return execution.waitForResult().assertSuccess().stdout();
  }

  /** Sends a batch of one idempotent producer, and returns the response's error and offset. */
  private static String sendBatch(int endpointIndex, int sequence, int recordCount)
      throws IOException {
    return sendBatch(endpointIndex, "repeats", /* epoch= */ 0, sequence, recordCount);
  }

  private static String sendBatch(
      int endpointIndex, String topic, int epoch, int sequence, int recordCount)
      throws IOException {
    // The connection stays open, so that its endpoint keeps the producer.
    var connection = new KafkaConnection(basePort + endpointIndex);
    connections.add(connection);
    return connection.sendBatch(
        topic, epoch, sequence, Collections.nCopies(recordCount, "x").toArray(String[]::new));
  }
}
