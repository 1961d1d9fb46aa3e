package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The streams of workloads/venue-peak.yaml on two groups. By count, one would get 58% of them. */
class VenuePlacementTest {
  private static final int STREAM_COUNT = 48;
  private static final int HOT_STREAM_ID = 1;
  private static final double HOT_BYTES_PER_SECOND = 80e6;
  private static final double OTHER_BYTES_PER_SECOND = 220e6;
  private static final double ZIPF_SUM =
      IntStream.range(1, STREAM_COUNT).mapToDouble(rank -> 1.0 / rank).sum();

  private final TestCluster cluster = new TestCluster(1);

  @Test
  void givesHotStreamAnOwnerOfItsOwnAndEvensOutGroups() {
    for (String zone : TestCluster.ZONES) {
      for (int group = 1; group <= 2; group++) {
        cluster.startNode("target-" + zone + group);
        cluster.startNode("broker-" + zone + group).bytesPerSecond =
            streamId -> (long) getPeakRate(streamId);
      }
    }
    cluster.runMillis(11_000);
    for (int index = 0; index < STREAM_COUNT; index++) {
      cluster.createStream(cluster.getNode("broker-a1"), "stream-" + index);
    }
    cluster.runMillis(7_000);

    String hotOwnerId = cluster.getMetadata().findStream(HOT_STREAM_ID).orElseThrow().ownerId();
    String hotGroup = hotOwnerId.substring("broker-a".length());
    assertThat(cluster.getMetadata().getStreamsOn(hotOwnerId)).hasSize(1);
    assertThat(sumRates(stream -> stream.ownerId().endsWith(hotGroup)))
        .isLessThan(0.53 * sumRates(_ -> true));
    long version = cluster.getMetadata().getVersion();
    cluster.runMillis(60_000);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  private double sumRates(Predicate<StreamMetadata> filter) {
    return cluster.getMetadata().getStreams().stream()
        .filter(filter)
        .mapToDouble(stream -> getPeakRate(stream.streamId()))
        .sum();
  }

  private static double getPeakRate(int streamId) {
    return streamId == HOT_STREAM_ID
        ? HOT_BYTES_PER_SECOND
        : OTHER_BYTES_PER_SECOND / ZIPF_SUM / (streamId - HOT_STREAM_ID);
  }
}
