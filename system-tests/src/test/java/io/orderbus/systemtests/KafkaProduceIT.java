package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.local.Ports;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An idempotent Kafka producer's acknowledged record is stored once, at the reported offset. */
class KafkaProduceIT {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static OrderbusClient client;
  private static KafkaEndpoint endpoint;
  private static int port;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(directory.resolve("bus"));
    client = cluster.createClientBuilder().requestTimeout(KafkaEndpoint.TIMEOUT).build();
    port = Ports.findFreeRange(1);
    endpoint = new KafkaEndpoint(port, "--local=" + cluster.getDirectory(), "--timeout=1m");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    endpoint.close();
    client.close();
    cluster.close();
  }

  @Test
  void refusesAnotherBatchWithCommittedSequences() throws IOException {
    client.getAdmin().createStream("rewound");
    try (var connection = new KafkaConnection(port)) {
      assertThat(connection.sendBatch("rewound", 0, 0, "a", "b")).isEqualTo("NONE 0");
      assertThat(connection.sendBatch("rewound", 0, 2, "c", "c")).isEqualTo("NONE 2");

      String refusal = "OUT_OF_ORDER_SEQUENCE_NUMBER -1";
      assertThat(connection.sendBatch("rewound", 0, 2, "c", "d")).isEqualTo(refusal);
      assertThat(connection.sendBatch("rewound", 0, 2, "c")).isEqualTo(refusal);
      assertThat(connection.sendBatch("rewound", 0, 0, "d")).isEqualTo(refusal);
      assertThat(connection.sendBatch("rewound", 0, 2, "c", "c")).isEqualTo("NONE 2");
    }
  }

  /** Each repeat opens the name again, so the first batch's epoch leaves the producer's row. */
  @Test
  void duplicateGetsItsOffsetAfterManyOpensInALaterEpoch() throws IOException {
    client.getAdmin().createStream("reopened");
    try (var connection = new KafkaConnection(port)) {
      assertThat(connection.sendBatch("reopened", 0, 0, "a", "b")).isEqualTo("NONE 0");
    }
    for (int sequence = 0; sequence < 10; sequence++) {
      try (var connection = new KafkaConnection(port)) {
        for (int repeated = 0; repeated <= sequence; repeated++) {
          assertThat(connection.sendBatch("reopened", 1, repeated, "record " + repeated))
              .isEqualTo("NONE " + (2 + repeated));
        }
      }
    }
    assertThat(client.getEndOffset("reopened")).isEqualTo(12);
  }

  /** The new owner has to fetch the batch's entry from a target or the bucket. */
  @Test
  void duplicateGetsItsOffsetAfterARestartOfTheBrokers() throws Exception {
    client.getAdmin().createStream("uncached");
    try (var connection = new KafkaConnection(port)) {
      assertThat(connection.sendBatch("uncached", 0, 0, "a", "b")).isEqualTo("NONE 0");
      assertThat(connection.sendBatch("uncached", 0, 2, "c")).isEqualTo("NONE 2");
      await()
          .atMost(KafkaEndpoint.TIMEOUT)
          .until(() -> client.getAdmin().describeStream("uncached").offloadedOffset() == 3);
      cluster.killNodes("broker-a", "broker-b", "broker-c");
      cluster.restartStoppedNodes();

      assertThat(connection.sendBatch("uncached", 0, 0, "a", "b")).isEqualTo("NONE 0");
    }
  }

  /** {@code OUT_OF_ORDER_SEQUENCE_NUMBER} would make librdkafka renumber unanswered batches. */
  @Test
  void gapIsRetriedUntilTheClientHasNoEarlierBatch() throws IOException {
    client.getAdmin().createStream("gaps");
    try (var connection = new KafkaConnection(port)) {
      assertThat(connection.sendBatch("gaps", 0, 0, "a")).isEqualTo("NONE 0");
      assertThat(connection.sendBatch("gaps", 0, 2, "c")).isEqualTo("NOT_ENOUGH_REPLICAS -1");
      assertThat(connection.sendBatch("gaps", 0, 3, "d")).isEqualTo("NOT_ENOUGH_REPLICAS -1");
      assertThat(connection.sendBatch("gaps", 0, 1, "b")).isEqualTo("NONE 1");
      assertThat(connection.sendBatch("gaps", 0, 2, "c")).isEqualTo("NONE 2");

      // The batch with sequence 3 has expired, and Java's client needs this error for a new epoch.
      assertThat(connection.sendBatch("gaps", 0, 4, "e")).isEqualTo("NOT_ENOUGH_REPLICAS -1");
      assertThat(connection.sendBatch("gaps", 0, 4, "e"))
          .isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER -1");
    }
    assertThat(client.getEndOffset("gaps")).isEqualTo(3);
  }

  @Test
  void oldestBatchContinuesInARecreatedStream() throws IOException {
    client.getAdmin().createStream("recreated");
    try (var connection = new KafkaConnection(port)) {
      assertThat(connection.sendBatch("recreated", 0, 0, "a", "b")).isEqualTo("NONE 0");
      client.getAdmin().deleteStream("recreated");
      client.getAdmin().createStream("recreated");

      // Like librdkafka, repeat all batches in order, until the first has a final answer.
      List<String> answers;
      int roundCount = 0;
      do {
        answers =
            List.of(
                connection.sendBatch("recreated", 0, 2, "c"),
                connection.sendBatch("recreated", 0, 3, "d"));
      } while (answers.getFirst().equals("NOT_ENOUGH_REPLICAS -1") && ++roundCount < 5);

      assertThat(answers).containsExactly("NONE 0", "NONE 1");
      assertThat(connection.sendBatch("recreated", 0, 2, "c")).isEqualTo("NONE 0");
    }
    assertThat(client.getEndOffset("recreated")).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "An acknowledgement has no timestamp",
      withExceptions = AssertionError.class)
  void reportsTheStoredTimestamp() throws Exception {
    client.getAdmin().createStream("stamped");
    try (var producer = KafkaEndpoint.createProducer("127.0.0.1:" + port, Map.of());
        StreamReader reader = client.openReader("stamped", 0)) {
      var record = new ProducerRecord<String, String>("stamped", 0, 1000L, null, "order");
      long reportedMillis = producer.send(record).get().timestamp();

      List<Long> storedMillis = new ArrayList<>();
      reader.pollRecords(
          (_, micros, _) -> storedMillis.add(micros / 1000), 1, KafkaEndpoint.TIMEOUT);
      assertThat(storedMillis).containsExactly(reportedMillis);
    }
  }

  /** An open epoch takes one of the stream's 10,000 rows. */
  @Test
  void closedProducerEndsItsEpoch() throws Exception {
    client.getAdmin().createStream("closed");
    try (var producer = KafkaEndpoint.createProducer("127.0.0.1:" + port, Map.of())) {
      producer.send(new ProducerRecord<>("closed", "order")).get();
    }

    List<ProducerEvent.Type> events = new ArrayList<>();
    var handler =
        new RecordHandler() {
          @Override
          public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {}

          @Override
          public void handleProducerEvent(ProducerEvent event) {
            events.add(event.type());
          }
        };
    try (StreamReader reader =
        client.openReader("closed", ReaderOptions.fromStart().withProducerEvents())) {
      await()
          .atMost(Duration.ofSeconds(50))
          .pollInSameThread()
          .untilAsserted(
              () -> {
                reader.pollRecords(handler, 10);
                assertThat(events).endsWith(ProducerEvent.Type.CLOSED);
              });
    }
  }
}
