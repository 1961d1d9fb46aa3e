package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReaderProgressTest {
  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;

  @Test
  void reportsTrueOffsetsWhileBrokersPauseAndDie() {
    List<RecordingReader> readers =
        IntStream.of(1, 7, 100)
            .mapToObj(
                recordCount ->
                    cluster
                        .startClient(ZONES.get(recordCount % 3))
                        .openReader(venue.stream, 0)
                        .setPollRate(ofMillis(5), recordCount))
            .toList();
    List<CompletableFuture<Long>> endOffsets = new ArrayList<>();
    SplittableRandom random = cluster.getRandom();
    for (int count = 0; count < 40; count++) {
      ServerHost broker =
          random.nextBoolean()
              ? venue.getOwner()
              : cluster.getServers(BROKER).get(random.nextInt(3));
      if (random.nextBoolean()) {
        broker.kill();
      } else {
        broker.setPaused(true);
      }
      for (int step = 0; step < 2; step++) {
        ZONES.forEach(zone -> endOffsets.add(venue.getClient(zone).queryEndOffset(venue.stream)));
        venue.runFor(ofMillis(random.nextInt(700)));
        broker.start();
        broker.setPaused(false);
      }
    }
    venue.getProducers().forEach(RecordingProducer::stopLoad);
    venue.runFor(RESUME_LIMIT);

    assertThat(venue.getMetadata().epoch()).isGreaterThan(10);
    assertThat(endOffsets).allMatch(CompletableFuture::isDone);
    assertThat(readers).allMatch(RecordingReader::isAtEnd);
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesBrokerThatCannotFetchColdEntries(boolean isOffloaded) {
    venue.setObjectStoreDown(!isOffloaded);
    venue.commitBulkData(6);
    if (isOffloaded) {
      venue.waitForOffload();
    }
    String zone = venue.getFollowerZones().getFirst();
    ServerHost broker = cluster.getServer("broker-" + zone + "1");
    broker.getObjectStoreClient().setPartitioned(true);
    venue.network.cutBothWays(broker::equals, hasRole(STORAGE));
    ClientHost client = cluster.startClient(zone);
    long endOffset = venue.stream.getKnownEndOffset();

    RecordingReader reader = client.openReader(venue.stream, 0);
    cluster.waitUntil("the cold read", ofSeconds(2), () -> reader.getNextOffset() >= endOffset);

    // At the tail the reader returns to its own zone, whose broker still follows the owner.
    venue.runFor(ofSeconds(2));
    AtomicInteger remoteDeliveryCount = new AtomicInteger();
    cluster
        .getNetwork()
        .addObserver(
            (source, destination, message) -> {
              if (message instanceof Deliver
                  && destination.equals(client.getName())
                  && !source.equals(broker.getName())) {
                remoteDeliveryCount.incrementAndGet();
              }
            });
    venue.verifyLatencyIsOnTarget(ofSeconds(1));
    assertThat(remoteDeliveryCount).hasValue(0);
    venue.network.healAll();
    cluster.verifyHistories();
  }

  @Test
  void leavesBrokerThatLosesTheTargetsInTheMiddleOfColdRead() {
    venue.setObjectStoreDown(true);
    venue.commitBulkData(8);
    String zone = venue.getFollowerZones().getFirst();
    ServerHost broker = cluster.getServer("broker-" + zone + "1");
    long endOffset = venue.stream.getKnownEndOffset();
    RecordingReader reader = venue.getClient(zone).openReader(venue.stream, 0);
    cluster.waitUntil("the first records", ofSeconds(1), () -> reader.getNextOffset() > 0);

    venue.network.cutBothWays(broker::equals, hasRole(STORAGE));
    venue.runFor(ofMillis(500));
    assertThat(reader.getNextOffset()).isLessThan(endOffset);

    cluster.waitUntil("the cold read", ofSeconds(2), () -> reader.getNextOffset() >= endOffset);
    cluster.verifyHistories();
  }
}
