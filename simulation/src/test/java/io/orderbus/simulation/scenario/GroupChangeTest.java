package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change of the nodes opens segments only for the streams that have to move. */
final class GroupChangeTest {
  private static final int GROUP_COUNT = 9;
  private static final int STREAM_COUNT = 270;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(GROUP_COUNT, GROUP_COUNT));
  private final Set<String> segmentKeys = new HashSet<>();

  /** The ids of the tenth group sort between those of the first and the second. */
  @Test
  void opensSegmentsOnlyForTheShareOfAnAddedGroup() {
    IntStream.range(0, STREAM_COUNT).forEach(index -> cluster.createStream("stream-" + index));
    countNewSegments(ofSeconds(2));

    int segmentCount = 0;
    for (Role role : List.of(Role.STORAGE, Role.BROKER)) {
      SimulatedCluster.ZONES.forEach(zone -> cluster.addServer(role, zone).start());
      segmentCount += countNewSegments(ofSeconds(role == Role.STORAGE ? 10 : 40));
    }

    int share = STREAM_COUNT / (GROUP_COUNT + 1);

    assertThat(cluster.getMetadata().getStreams())
        .filteredOn(stream -> stream.ownerId().endsWith("10"))
        .hasSizeGreaterThan(share * 3 / 4);
    assertThat(segmentCount).isLessThanOrEqualTo(share * 12 / 10);
  }

  private int countNewSegments(Duration duration) {
    int previousCount = segmentKeys.size();
    for (int step = 0; step < duration.toMillis() / 100; step++) {
      cluster.runFor(Duration.ofMillis(100));
      for (StreamMetadata stream : cluster.getMetadata().getStreams()) {
        stream
            .chain()
            .forEach(segment -> segmentKeys.add(stream.streamId() + "/" + segment.segmentId()));
      }
    }
    return segmentKeys.size() - previousCount;
  }
}
