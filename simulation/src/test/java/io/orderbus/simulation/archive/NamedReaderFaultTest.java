package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.NamedReader;
import io.orderbus.client.NamedReaders;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A random broker pauses at a random step of each change of a named reader. */
final class NamedReaderFaultTest {
  private static final String NAME = "drop-copy";
  private static final int ROUND_COUNT = 12;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void appliesEachSettingAtMostOnce(long seed) {
    var cluster = new SimulatedCluster(seed, ClusterConfig.DEFAULT);
    var operator = new ArchiveCluster(cluster);
    operator.createStream(STREAM);
    operator.appendRecords(operator.openProducer("gateway"), ROUND_COUNT + 1);
    NamedReaders readers = operator.client.getNamedReaders();
    List<ServerHost> brokers = cluster.getServers(Role.BROKER);
    var consumer = new ArchiveCluster(cluster);

    for (long offset = 1; offset <= ROUND_COUNT; offset++) {
      ServerHost broker = brokers.get(cluster.getRandom().nextInt(brokers.size()));
      CompletableFuture<Void> setting = readers.setPositionAsync(STREAM, NAME, offset);
      cluster.runFor(Duration.ofNanos(cluster.getRandom().nextLong(8_000_000)));
      broker.setPaused(true);

      // Once the setting is visible, another client replaces it.
      while (!setting.isDone() && !listOffsets(consumer).contains(offset)) {
        cluster.runFor(Duration.ofMillis(10));
      }
      List<Long> expectedOffsets =
          cluster.getRandom().nextBoolean() ? commitEnd(consumer) : deleteName(consumer);
      cluster.runFor(Duration.ofMillis(cluster.getRandom().nextLong(600)));
      broker.setPaused(false);
      cluster.waitUntil("the setting", TIMEOUT, setting::isDone);
      cluster.runFor(Duration.ofMillis(300));

      assertThat(listOffsets(consumer))
          .as("after the setting of %d", offset)
          .isEqualTo(expectedOffsets);
    }
  }

  private static List<Long> commitEnd(ArchiveCluster consumer) {
    StreamReader reader =
        consumer.waitForResult(
            consumer.client.openReaderAsync(STREAM, ReaderOptions.fromStart().withName(NAME)));
    consumer.readRecords(reader);
    consumer.waitForResult(reader.commitPositionAsync());
    return List.of(reader.getNextOffset());
  }

  private static List<Long> deleteName(ArchiveCluster consumer) {
    consumer.waitForResult(consumer.client.getNamedReaders().deleteReaderAsync(STREAM, NAME));
    return List.of();
  }

  private static List<Long> listOffsets(ArchiveCluster client) {
    return client.waitForResult(client.client.getNamedReaders().listReadersAsync(STREAM)).stream()
        .map(NamedReader::offset)
        .toList();
  }
}
