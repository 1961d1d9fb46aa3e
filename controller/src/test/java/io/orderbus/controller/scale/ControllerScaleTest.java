package io.orderbus.controller.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.simulated.CpuCost;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** 300 nodes and 20,000 streams. Only the controllers' input and output take simulated time. */
class ControllerScaleTest {
  @Test
  void publishesUnder10MegabytesPerSecondFromEachController() throws IOException {
    var cluster = new ScaleCluster(50, 20_000, EmulatedNodes.ZONES, disk -> disk);
    cluster.nodes.startTraffic();
    cluster.runFor(Duration.ofMillis(200));
    Map<String, Long> bytesByControllerId = new TreeMap<>();
    cluster.network.addObserver(
        (source, _, message) -> {
          if (message instanceof MetadataChanged changed) {
            bytesByControllerId.merge(source, changed.countBytes(), Long::sum);
          }
        });

    cluster.runFor(Duration.ofSeconds(1));

    assertThat(bytesByControllerId.values()).hasSize(3).allMatch(bytes -> bytes < 10_000_000);
    assertThat(cluster.nodes.getMetadata().getStreams())
        .filteredOn(stream -> stream.offloadedIndex() > 0)
        .hasSizeGreaterThan(4000);
  }

  @Test
  void servesZoneOfLeaderAgainWithOneElectionAndShortIterations() throws IOException {
    var cluster = new ScaleCluster(50, 20_000, EmulatedNodes.ZONES, disk -> disk);
    Collection<SimulatedEventLoop> loops = cluster.controllerLoopsByZone.values();
    loops.forEach(loop -> loop.setCpuCost(CpuCost.MEASURED));
    cluster.nodes.startTraffic();
    cluster.runFor(Duration.ofMillis(300));
    int lostCount = cluster.getStreamIdsOwnedIn(cluster.getLeaderZone()).size();

    assertThat(cluster.stopZone(cluster.getLeaderZone())).isLessThan(Duration.ofSeconds(1));

    assertThat(cluster.getElectionCount()).isOne();
    assertThat(loops).allMatch(loop -> loop.takeLongestIterationNanos() < 10_000_000);
    assertThat(
            cluster.nodes.getMetadata().getStreams().stream().mapToInt(StreamMetadata::epoch).sum())
        .isEqualTo(20_000 + lostCount);
  }

  @Test
  void sendsTheChangesOfAFailoverToBrokersFirstAndToNoSilentNode() throws IOException {
    var cluster = new ScaleCluster(50, 20_000, EmulatedNodes.ZONES, disk -> disk);
    String lostZone = cluster.getLeaderZone().equals("a") ? "b" : "a";
    Map<String, Long> bytesByNodeId = new TreeMap<>();
    Map<String, Long> versionsByNodeId = new TreeMap<>();
    cluster.network.addObserver(
        (_, destination, message) -> {
          if (message instanceof MetadataChanged changed) {
            bytesByNodeId.merge(destination, changed.countBytes(), Long::sum);
            versionsByNodeId.put(destination, changed.version());
          }
        });

    cluster.stopZone(lostZone);

    long brokerBytes = bytesByNodeId.get("broker-c000");
    assertThat(bytesByNodeId.getOrDefault("broker-" + lostZone + "000", 0L))
        .isLessThan(brokerBytes / 20);
    cluster.runFor(Duration.ofMillis(1200));
    assertThat(bytesByNodeId.get("storage-c000")).isLessThan(brokerBytes * 3 / 4);
    assertThat(versionsByNodeId)
        .containsEntry("storage-c000", cluster.nodes.getMetadata().getVersion());
  }
}
