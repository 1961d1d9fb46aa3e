package io.orderbus.controller.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.simulated.CpuCost;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import org.junit.jupiter.api.Test;

/** 300 nodes and 20,000 streams. Only the controllers' input and output take simulated time. */
class ControllerScaleTest {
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
}
