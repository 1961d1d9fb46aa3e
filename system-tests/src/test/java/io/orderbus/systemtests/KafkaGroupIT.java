package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.cli.local.Ports;
import io.orderbus.client.NamedReader;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A Kafka consumer's offset is used only in the history in which it was read. */
class KafkaGroupIT {
  private static final int NO_EPOCH = -1;

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static OrderbusClient client;
  private static KafkaEndpoint endpoint;
  private static int port;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(directory.resolve("bus"));
    client =
        cluster
            .createClientBuilder()
            .requestTimeout(KafkaEndpoint.TIMEOUT)
            .writeTimeout(KafkaEndpoint.TIMEOUT)
            .build();
    port = Ports.findFreeRange(1);
    endpoint = new KafkaEndpoint(port, "--local=" + cluster.getDirectory(), "--timeout=1m");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    endpoint.close();
    client.close();
    cluster.close();
  }

  /** The consumer has had no record, so only its group's offset can tell it the epoch. */
  @Test
  void resumedConsumerDetectsARecreatedStream() {
    TopicPartition partition = createTopic("resumed", 10);
    client.getNamedReaders().setPosition("resumed", "copy", 10);
    try (var consumer =
        KafkaEndpoint.createConsumer(
            "127.0.0.1:" + port,
            Map.of("auto.offset.reset", "none", "group.id", "copy", "enable.auto.commit", false))) {
      consumer.assign(List.of(partition));
      assertThat(consumer.position(partition)).isEqualTo(10);
      OffsetAndMetadata committed = consumer.committed(Set.of(partition)).get(partition);
      recreateTopic("resumed", 30);

      assertThatThrownBy(() -> KafkaEndpoint.pollRecords(consumer, 1))
          .isInstanceOfSatisfying(
              LogTruncationException.class,
              failure -> assertThat(failure.divergentOffsets().get(partition).offset()).isZero());
      assertThatThrownBy(() -> consumer.commitSync(Map.of(partition, committed)))
          .hasMessageContaining("Unexpected error in commit");
      // The group's name has gone with the stream, and the consumer must not start at the end.
      assertThat(consumer.committed(Set.of(partition)).get(partition).offset()).isZero();
    }
    assertThat(client.getNamedReaders().listReaders("resumed")).isEmpty();
  }

  @Test
  void clientWithoutEpochsKeepsItsOffsetOutOfARecreatedStream() throws IOException {
    createTopic("plain", 10);
    try (var connection = new KafkaConnection(port)) {
      assertThat(fetchRecords(connection, "plain", 10).highWatermark()).isEqualTo(10);
      assertThat(commitOffset(connection, "copy", "plain", 10)).isEqualTo(Errors.NONE);
      recreateTopic("plain", 30);

      assertThat(commitOffset(connection, "copy", "plain", 10))
          .isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
      Awaitility.await()
          .atMost(KafkaEndpoint.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                PartitionData fetched = fetchRecords(connection, "plain", 10);
                assertThat(fetched.records().sizeInBytes()).isZero();
                return fetched.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code();
              });
      assertThat(fetchRecords(connection, "plain", 0).highWatermark()).isEqualTo(30);
    }
  }

  /** The second commit of each connection stands for one that has waited in a paused endpoint. */
  @Test
  void overtakenCommitChangesNothing() throws IOException {
    createTopic("overtaken", 100);
    for (long newerOffset : List.of(90L, 0L, 15L, 10L)) {
      try (var connection = new KafkaConnection(port)) {
        assertThat(commitOffset(connection, "copy", "overtaken", 10)).isEqualTo(Errors.NONE);
        client.getNamedReaders().setPosition("overtaken", "copy", newerOffset);

        assertThatThrownBy(() -> commitOffset(connection, "copy", "overtaken", 20))
            .isInstanceOf(IOException.class);
        assertThat(client.getNamedReaders().listReaders("overtaken"))
            .extracting(NamedReader::offset)
            .containsExactly(newerOffset);
      }
    }
  }

  @Test
  void overtakenCommitDoesNotRestoreADeletedGroup() throws IOException {
    createTopic("deleted", 100);
    try (var connection = new KafkaConnection(port)) {
      assertThat(commitOffset(connection, "copy", "deleted", 10)).isEqualTo(Errors.NONE);
      client.getNamedReaders().deleteReader("deleted", "copy");

      assertThatThrownBy(() -> commitOffset(connection, "copy", "deleted", 20))
          .isInstanceOf(IOException.class);
      assertThat(client.getNamedReaders().listReaders("deleted")).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Neither the request nor a new connection states the position's history",
      withExceptions = AssertionError.class)
  void newConnectionWithoutEpochsDetectsARecreatedStream() throws IOException {
    createTopic("reconnected", 10);
    try (var connection = new KafkaConnection(port)) {
      fetchRecords(connection, "reconnected", 10);
    }
    recreateTopic("reconnected", 30);

    try (var connection = new KafkaConnection(port)) {
      assertThat(fetchRecords(connection, "reconnected", 10).errorCode())
          .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }
  }

  @Test
  void groupsLeaveNamesForOtherReaders() throws IOException {
    createTopic("crowded", 1);
    // A setting fails with UNAVAILABLE if the stream's owner changes meanwhile.
    var attemptEpoch = new AtomicInteger();
    Awaitility.await()
        .atMost(KafkaEndpoint.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsMatching(
            failure ->
                failure.getCause() instanceof OrderbusException cause
                    && cause.getCode() == OrderbusException.Code.UNAVAILABLE
                    && client.getAdmin().describeStream("crowded").epoch() > attemptEpoch.get())
        .untilAsserted(
            () -> {
              attemptEpoch.set(client.getAdmin().describeStream("crowded").epoch());
              IntStream.range(0, 899)
                  .mapToObj(
                      index -> client.getNamedReaders().setPositionAsync("crowded", "g" + index, 0))
                  .toList()
                  .forEach(CompletableFuture::join);
            });
    try (var connection = new KafkaConnection(port)) {
      assertThat(commitOffset(connection, "last", "crowded", 0)).isEqualTo(Errors.NONE);
      assertThat(commitOffset(connection, "extra", "crowded", 0))
          .isEqualTo(Errors.POLICY_VIOLATION);
      client.openReader("crowded", ReaderOptions.fromStart().withName("matcher")).close();
      assertThat(commitOffset(connection, "last", "crowded", 1)).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void fetchEndsWithTheRecordThatReachesItsLimit() throws IOException {
    var request = new FetchRequestData().setMaxBytes(1000).setMinBytes(1).setMaxWaitMs(1000);
    for (String topic : List.of("large-1", "large-2", "large-3")) {
      client.getAdmin().createStream(topic);
      try (Producer producer = client.openProducer(topic, "gateway")) {
        producer.appendRecordAsync(new byte[100_000]).join();
      }
      var partition = new FetchPartition().setPartitionMaxBytes(1 << 20);
      request.topics().add(new FetchTopic().setTopic(topic).setPartitions(List.of(partition)));
    }
    try (var connection = new KafkaConnection(port)) {
      // The pause between the fetches lets the other readers prefetch.
      var recordCount = new AtomicInteger();
      Awaitility.await()
          .atMost(KafkaEndpoint.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                int byteCount = 0;
                var response = connection.sendRequest(request, 4, new FetchResponseData());
                for (int index = 0; index < 3; index++) {
                  int topicBytes =
                      response
                          .responses()
                          .get(index)
                          .partitions()
                          .getFirst()
                          .records()
                          .sizeInBytes();
                  byteCount += topicBytes;
                  if (topicBytes > 0) {
                    request.topics().get(index).partitions().getFirst().setFetchOffset(1);
                    recordCount.incrementAndGet();
                  }
                }
                assertThat(byteCount).isLessThan(101_000);
                return recordCount.get() == 3;
              });
    }
  }

  /** Their responses would take 1 GiB. */
  @Test
  void clientsThatDoNotReadLeaveMemoryForOthers() throws IOException {
    client.getAdmin().createStream("unread");
    try (Producer producer = client.openProducer("unread", "gateway")) {
      IntStream.range(0, 8).forEach(_ -> producer.appendRecordAsync(new byte[1 << 20]).join());
    }
    var partition = new FetchPartition().setPartitionMaxBytes(8 << 20);
    var request =
        new FetchRequestData()
            .setMinBytes(8 << 20)
            .setMaxWaitMs(10_000)
            .setTopics(
                List.of(new FetchTopic().setTopic("unread").setPartitions(List.of(partition))));
    int smallPort = Ports.findFreeRange(1);
    List<KafkaConnection> connections = new ArrayList<>();
    try (var small =
            new KafkaEndpoint(
                "-Xms64m -Xmx256m",
                smallPort,
                "--local=" + cluster.getDirectory(),
                "--timeout=1m");
        var consumer =
            KafkaEndpoint.createConsumer(
                "127.0.0.1:" + smallPort, Map.of("auto.offset.reset", "earliest"))) {
      for (int index = 0; index < 8; index++) {
        connections.add(new KafkaConnection(smallPort));
        for (int requestIndex = 0; requestIndex < 16; requestIndex++) {
          connections.getLast().writeRequest(request, 4);
        }
      }
      Awaitility.await()
          .atMost(KafkaEndpoint.TIMEOUT)
          .until(small::readLog, log -> log.contains("buffers are full") || log.contains("Error"));

      assertThat(small.readLog()).doesNotContain("OutOfMemoryError");
      consumer.assign(List.of(new TopicPartition("unread", 0)));
      assertThat(KafkaEndpoint.pollRecords(consumer, 8)).hasSize(8);
    } finally {
      for (KafkaConnection connection : connections) {
        connection.close();
      }
    }
  }

  /** kafka-go states version 1, and sends the fields of version 0: the topic "t", and no data. */
  @Test
  void readsTheTopicsOfAnySubscriptionVersion() throws IOException {
    assertThat(joinGroup("0001" + "00000001" + "000174" + "ffffffff")).isEqualTo(Errors.NONE);
    assertThat(joinGroup("0001" + "00000001")).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
  }

  /** librdkafka's group leader assigns only the listed partitions, and does not try again. */
  @Test
  void listsThePartitionWithoutALeaderInAnOutage() throws IOException {
    int basePort = Ports.findFreeRange(2);
    try (var _ =
            new KafkaEndpoint(basePort, "--bootstrap=127.0.0.1:" + (basePort + 1), "--timeout=1s");
        var connection = new KafkaConnection(basePort)) {
      var request =
          new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("t")));
      MetadataResponseTopic topic =
          connection.sendRequest(request, 12, new MetadataResponseData()).topics().find("t");

      assertThat(topic.errorCode()).isZero();
      assertThat(topic.partitions())
          .singleElement()
          .extracting("partitionIndex", "leaderId", "errorCode")
          .containsExactly(0, -1, Errors.LEADER_NOT_AVAILABLE.code());
    }
  }

  private static TopicPartition createTopic(String name, int recordCount) {
    client.getAdmin().createStream(name);
    var batch = new RecordBatch();
    IntStream.range(0, recordCount).forEach(_ -> batch.addRecord(new byte[1]));
    try (Producer producer = client.openProducer(name, "gateway")) {
      producer.appendBatchAsync(batch).join();
    }
    return new TopicPartition(name, 0);
  }

  private static void recreateTopic(String name, int recordCount) {
    client.getAdmin().deleteStream(name);
    createTopic(name, recordCount);
  }

  /** Does not wait for records. Repeats the request after the error that clients retry. */
  private static PartitionData fetchRecords(KafkaConnection connection, String topic, long offset) {
    var partition = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
    var request =
        new FetchRequestData()
            .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(List.of(partition))));
    return Awaitility.await()
        .atMost(KafkaEndpoint.TIMEOUT)
        .pollInSameThread()
        .until(
            () ->
                connection
                    .sendRequest(request, 4, new FetchResponseData())
                    .responses()
                    .getFirst()
                    .partitions()
                    .getFirst(),
            fetched -> fetched.errorCode() != Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  private static Errors commitOffset(
      KafkaConnection connection, String groupId, String topic, long offset) throws IOException {
    var partition =
        new OffsetCommitRequestPartition()
            .setCommittedOffset(offset)
            .setCommittedLeaderEpoch(NO_EPOCH);
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setTopics(
                List.of(
                    new OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(partition))));
    return Errors.forCode(
        connection
            .sendRequest(request, 6, new OffsetCommitResponseData())
            .topics()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }

  private static Errors joinGroup(String subscriptionHex) throws IOException {
    var request =
        new JoinGroupRequestData()
            .setGroupId("joining")
            .setProtocolType("consumer")
            .setSessionTimeoutMs(10_000);
    request
        .protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(HexFormat.of().parseHex(subscriptionHex)));
    try (var connection = new KafkaConnection(port)) {
      return Errors.forCode(
          connection.sendRequest(request, 1, new JoinGroupResponseData()).errorCode());
    }
  }
}
