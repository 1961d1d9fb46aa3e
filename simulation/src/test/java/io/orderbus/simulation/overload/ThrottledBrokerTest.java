package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All that one broker sends shares a link that carries a fraction of its load. */
final class ThrottledBrokerTest {
  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 1, 3);
  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.getStreams().getFirst();
  private final ServerHost owner = cluster.getOwner(stream);

  /** The acknowledgements become ever later, so the stall timeout exceeds the write timeout. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 30_000, 50_000, 80_000})
  void leavesFollowerThroughWhichWritesTimeOut(long uplinkBytesPerSecond) {
    List<RecordingProducer> producers = throttleFollower(uplinkBytesPerSecond);
    long startNanos = load.runForSeconds(3);
    long endNanos = load.runForSeconds(2);
    load.runForSeconds(1);

    // Of 150 writes.
    assertThat(WriteStatistics.of(producers, startNanos, endNanos).committedCount())
        .isGreaterThan(140);
    assertThat(load.getOwnerEpochs()).containsExactly(1);
  }

  @Test
  void staysAwayFromFollowerThroughWhichWritesTimedOut() {
    List<RecordingProducer> producers = throttleFollower(/* uplinkBytesPerSecond= */ 80_000);
    long startNanos = load.runForSeconds(3);
    long endNanos = load.runForSeconds(8);
    load.runForSeconds(1);

    assertThat(WriteStatistics.of(producers, startNanos, endNanos).committedCount()).isEqualTo(600);
  }

  /** Returns the producers of that follower's zone. */
  private List<RecordingProducer> throttleFollower(long uplinkBytesPerSecond) {
    ServerHost follower =
        cluster.getServer(owner.getZone().equals("b") ? "broker-c1" : "broker-b1");
    List<RecordingProducer> producers =
        load.producers.stream()
            .filter(producer -> producer.getHost().getZone().equals(follower.getZone()))
            .toList();
    load.setTotalRate(/* bytesPerSecond= */ 450_000);
    load.runForSeconds(2);

    cluster.getNetworkFaults().limitUplink(follower::equals, uplinkBytesPerSecond);
    return producers;
  }

  /** The client asks no broker again while its earlier request is pending there. */
  @ParameterizedTest
  @ValueSource(ints = {500, 1000, 1500})
  void failsForwardedCommandsWhenOwnerChanges(int queryDelayMillis) {
    ClientHost client = cluster.startClient(owner.getZone().equals("b") ? "c" : "b");
    cluster.waitForResult("the first query", ofSeconds(1), client.queryEndOffset(stream));
    load.setTotalRate(/* bytesPerSecond= */ 600_000);
    load.runForSeconds(2);
    cluster
        .getNetworkFaults()
        .limitUplink(host -> host.getZone().equals(owner.getZone()), /* bytesPerSecond= */ 100_000);
    cluster.runFor(ofMillis(queryDelayMillis));
    CompletableFuture<Long> endOffset = client.queryEndOffset(stream);

    cluster.waitUntil("the handover", ofSeconds(3), () -> !cluster.getOwner(stream).equals(owner));

    assertThat(endOffset).isNotDone();
    // The client may ask the old owner first, and the next broker 250 ms later.
    cluster.waitForResult("the query", ofMillis(300), endOffset);
  }

  /** A send queue that drains within 100 ms delays no ping, and the entries wait in the log. */
  @Test
  void replacesOwnerWhoseEntriesWaitForSendQueue() {
    cluster.getNetwork().setHighWatermarkBytes(8 << 10);
    load.setTotalRate(/* bytesPerSecond= */ 600_000);
    load.runForSeconds(2);

    cluster.getNetworkFaults().limitUplink(owner::equals, /* bytesPerSecond= */ 900_000);

    cluster.waitUntil("the handover", ofSeconds(4), () -> !cluster.getOwner(stream).equals(owner));
    cluster.verifyHistories();
  }
}
