package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.orderbus.cli.local.Ports;
import io.orderbus.client.OrderbusClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Kafka consumer must not silently skip the records that reuse the offsets of lost ones. */
class KafkaLossIT {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

  @TempDir Path directory;

  @Test
  void consumerFindsWhereAnAcceptedLossTruncatedTheStream() throws Exception {
    int port = Ports.findFreeRange(1);
    Map<String, Object> settings =
        Map.of("auto.offset.reset", "none", "group.id", "copy", "enable.auto.commit", false);
    try (LocalCluster cluster = LocalCluster.start(directory);
        OrderbusClient client =
            cluster.createClientBuilder().requestTimeout(KafkaEndpoint.TIMEOUT).build();
        var _ = new KafkaEndpoint(port, "--local=" + directory);
        var consumer = KafkaEndpoint.createConsumer("127.0.0.1:" + port, settings);
        var idleMember = createMember(port, "idle");
        var advancedMember = createMember(port, "advanced")) {
      client.getAdmin().createStream("orders");
      appendRecords(cluster, 10);
      consumer.assign(List.of(ORDERS));
      consumer.seek(ORDERS, 0);
      consumer.commitSync();
      for (var member : List.of(idleMember, advancedMember)) {
        member.subscribe(List.of("orders"));
        assertThat(KafkaEndpoint.pollRecords(member, 10)).hasSize(10);
        commitWithoutEpoch(member, 10);
      }
      appendRecords(cluster, 1);
      await()
          .atMost(KafkaEndpoint.TIMEOUT)
          .until(() -> client.getAdmin().describeStream("orders").offloadedOffset() == 11);
      cluster.killNodes("s3");
      appendRecords(cluster, 9);
      assertThat(KafkaEndpoint.pollRecords(consumer, 20)).hasSize(20);
      assertThat(KafkaEndpoint.pollRecords(advancedMember, 10)).hasSize(10);
      commitWithoutEpoch(advancedMember, 20);

      Optional<Integer> lostEpoch = consumer.committed(Set.of(ORDERS)).get(ORDERS).leaderEpoch();
      assertThat(lostEpoch).isPresent();

      cluster.killNodes("broker-a", "broker-b", "broker-c", "storage-a", "storage-b", "storage-c");
      for (String zone : List.of("a", "b", "c")) {
        Files.move(
            cluster.getNode("storage-" + zone).directory().resolve("data"),
            directory.resolve("lost-" + zone));
      }
      for (String name :
          List.of(
              "s3", "broker-a", "broker-b", "broker-c", "storage-a", "storage-b", "storage-c")) {
        cluster.launchNode(name);
      }
      await()
          .atMost(KafkaEndpoint.TIMEOUT)
          .untilAsserted(
              () ->
                  cluster
                      .runCommand("stream", "accept-loss", "orders", "--force", "--timeout=1m")
                      .assertSuccess());
      appendRecords(cluster, 30);

      assertThatThrownBy(() -> KafkaEndpoint.pollRecords(consumer, 1))
          .isInstanceOfSatisfying(
              LogTruncationException.class,
              failure -> assertThat(failure.divergentOffsets().get(ORDERS).offset()).isEqualTo(11));
      // An endpoint of release 0.5.0 has told its consumers the epoch 0.
      for (Optional<Integer> epoch :
          List.of(lostEpoch, Optional.of(0), Optional.<Integer>empty())) {
        assertThatThrownBy(
                () -> consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(20, epoch, ""))))
            .isInstanceOf(KafkaException.class);
      }
      try (var unknown =
          KafkaEndpoint.createConsumer("127.0.0.1:" + port, Map.of("group.id", "lost"))) {
        unknown.assign(List.of(ORDERS));
        assertThat(unknown.position(ORDERS)).as("a name that may have been lost").isZero();
      }
      assertThatThrownBy(() -> consumer.committed(Set.of(ORDERS)))
          .isInstanceOf(KafkaException.class);
      client.getNamedReaders().setPosition("orders", "copy", 11);
      assertThat(consumer.committed(Set.of(ORDERS)).get(ORDERS).offset()).isEqualTo(11);

      assertMemberRecovers(idleMember, 10);
      assertMemberRecovers(advancedMember, 20);
    }
  }

  /** The member's last commit that has survived the loss is that of offset 10. */
  private static void assertMemberRecovers(KafkaConsumer<String, String> member, long offset) {
    assertThatThrownBy(() -> commitWithoutEpoch(member, offset))
        .isInstanceOf(CommitFailedException.class);
    assertThat(KafkaEndpoint.pollRecords(member, 31))
        .extracting(ConsumerRecord::offset)
        .isEqualTo(LongStream.range(10, 41).boxed().toList());
    commitWithoutEpoch(member, 41);
    assertThat(member.committed(Set.of(ORDERS)).get(ORDERS).offset()).isEqualTo(41);
  }

  private static KafkaConsumer<String, String> createMember(int port, String groupId) {
    return KafkaEndpoint.createConsumer(
        "127.0.0.1:" + port,
        Map.of(
            "auto.offset.reset",
            "earliest",
            "group.id",
            groupId,
            "enable.auto.commit",
            false,
            "session.timeout.ms",
            600_000,
            "max.poll.interval.ms",
            600_000));
  }

  private static void commitWithoutEpoch(KafkaConsumer<String, String> member, long offset) {
    member.commitSync(Map.of(ORDERS, new OffsetAndMetadata(offset)));
  }

  private static void appendRecords(LocalCluster cluster, int recordCount) throws IOException {
    Launcher.Execution producer =
        cluster.startCommand("produce", "orders", "--producer=gateway", "--timeout=1m");
    producer.writeInput("order\n".repeat(recordCount));
    producer.waitForResult().assertSuccess();
  }
}
