package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.simulation.history.StreamHistory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A loaded follower without readers gets no records, and can still serve and take over. */
final class HeaderRelayTest {
  private static final long STREAM_BYTES_PER_SECOND = 2_000_000;

  private final OverloadCluster load =
      new OverloadCluster(
          PeakCluster.CONFIG.withNodesPerZone(1, 1),
          /* streamCount= */ 3,
          /* producersPerStream= */ 3);
  private final SimulatedCluster cluster = load.cluster;
  private final TrafficCounter traffic = new TrafficCounter(cluster);
  private final StreamHistory stream = cluster.getStreams().getFirst();
  private final ServerHost owner = cluster.getOwner(stream);
  private final List<ServerHost> followers =
      cluster.getServers(Role.BROKER).stream().filter(broker -> broker != owner).toList();

  @BeforeEach
  void startLoad() {
    load.setTotalRate(3 * STREAM_BYTES_PER_SECOND);
    load.runForSeconds(3);
    assertThat(measureRelayedBytesPerSecond()).isLessThan(STREAM_BYTES_PER_SECOND / 5);
  }

  @Test
  void relaysRecordsAgainForNewReader() {
    RecordingReader reader =
        cluster
            .startClient(followers.getFirst().getZone())
            .openReader(stream, stream.getKnownEndOffset());
    cluster.runFor(ofMillis(50));
    long endOffset = stream.getKnownEndOffset();
    cluster.waitUntil("the reader's tail", ofMillis(10), () -> reader.getNextOffset() >= endOffset);

    assertThat(measureRelayedBytesPerSecond()).isGreaterThan(STREAM_BYTES_PER_SECOND);
    assertThat(countReadBytes()).isZero();
    cluster.verifyHistories();
  }

  @Test
  void successorReadsBackOnlyWhatPreviousOwnerHasNotUploaded() {
    // The watermark then stays a whole second behind the uploads.
    long watermarkOffset = cluster.getMetadata(stream).offloadedOffset();
    cluster.waitUntil(
        "a new watermark",
        ofSeconds(5),
        () -> cluster.getMetadata(stream).offloadedOffset() > watermarkOffset);
    cluster.waitUntil(
        "an unoffloaded second",
        ofSeconds(5),
        () ->
            (stream.getKnownEndOffset() - cluster.getMetadata(stream).offloadedOffset())
                    * OverloadCluster.RECORD_BYTES
                >= STREAM_BYTES_PER_SECOND);
    traffic.reset();
    long faultNanos = cluster.getTimeNanos();
    owner.kill();
    long endNanos = load.runForSeconds(3);

    assertThat(countReadBytes()).isPositive().isLessThan(STREAM_BYTES_PER_SECOND / 2);
    cluster.verifyHistories();
    WriteStatistics writes = WriteStatistics.of(load.producers, faultNanos, endNanos);
    assertThat(writes.backpressureCount() + writes.rejectedCount() + writes.unknownCount())
        .isZero();
    assertThat(writes.maxLatencyMillis()).isLessThan(50);
  }

  /** Returns what the first follower gets for all the streams that it follows. */
  private long measureRelayedBytesPerSecond() {
    traffic.reset();
    cluster.runFor(ofMillis(200));
    return 5
        * traffic
            .getTraffic(
                flow ->
                    flow.messageType() == StoreEntry.class
                        && flow.destination() == followers.getFirst())
            .byteCount();
  }

  private long countReadBytes() {
    return traffic.getTraffic(flow -> flow.messageType() == EntriesRead.class).byteCount();
  }
}
