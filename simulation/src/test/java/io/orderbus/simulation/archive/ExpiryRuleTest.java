package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.recovery.BucketVerifier.StreamReport;
import io.orderbus.broker.recovery.ClusterRestorer.GapPolicy;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.simulation.cluster.ClusterConfig;
import java.util.IdentityHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The bucket deletes every object, markers included, that is older than twice the retention. */
final class ExpiryRuleTest {
  private static final int RETENTION_SECONDS = 12;

  private final ArchiveCluster venue =
      new ArchiveCluster(
          ClusterConfig.DEFAULT.withTuning(BrokerTuning.DEFAULT.withMaxProducerCount(10)));

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void keepsProducersOfIdleStream(int laterProducerCount) {
    Producer gateway = venue.openProducer("gateway");
    venue.appendRecords(gateway, 3);
    for (int index = 0; index < laterProducerCount; index++) {
      venue.appendRecords(venue.openProducer("job-" + index), 1);
    }

    runUnderRule();

    var position =
        venue.restoreAs("new", GapPolicy.FAIL).openProducer("gateway").getInitialPosition();
    assertThat(position.lastSequence()).isEqualTo(3);
    assertThat(position.cursor()).hasValue(2);
  }

  @Test
  void keepsSnapshotAndTheRecordsAfterIt() {
    var snapshots = new SnapshotCluster(venue);
    byte[] content = SnapshotCluster.createContent(1, 100);
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendRecords(matcher, 10);
    snapshots.storeSnapshot(matcher, 5, content);

    runUnderRule();

    venue.restartBrokers();
    assertThat(snapshots.loadContent()).isEqualTo(content);
    assertThat(venue.readRecords(5)).isEqualTo(ArchiveCluster.listRecords("old", 5, 10));
  }

  @Test
  void keepsEmptyStream() {
    runUnderRule();

    assertThat(venue.restoreAs("new", GapPolicy.FAIL).readRecords(0)).isEmpty();
  }

  @Test
  void storesNewCheckpointOfIdleStreamWhoseObjectsAreGone() {
    venue.appendObjects(venue.openProducer("gateway"), 1);
    venue.cluster.runFor(ofSeconds(20));

    venue.getObjects().keySet().removeIf(key -> key.startsWith("old/"));
    venue.cluster.runFor(ofSeconds(15));

    assertThat(
            venue
                .restoreAs("new", GapPolicy.KEEP)
                .openProducer("gateway")
                .getInitialPosition()
                .lastSequence())
        .isEqualTo(10);
  }

  @Test
  @ExpectedToFail(
      value = "Objects under the origin's prefix are not renewed",
      withExceptions = OrderbusException.class)
  void keepsRestoredSnapshotAndTheRecordsAfterIt() {
    byte[] content = SnapshotCluster.createContent(1, 100);
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendRecords(matcher, 10);
    new SnapshotCluster(venue).storeSnapshot(matcher, 5, content);
    venue.appendObjects(matcher, 1);
    ArchiveCluster restored = venue.restoreAs("new", GapPolicy.FAIL);
    var snapshots = new SnapshotCluster(restored);
    assertThat(snapshots.loadContent()).isEqualTo(content);

    applyRule(restored);

    restored.restartBrokers();
    assertThat(snapshots.loadContent()).isEqualTo(content);
    assertThat(restored.readRecords(5)).isEqualTo(ArchiveCluster.listRecords("old", 5, 20));
  }

  private static void applyRule(ArchiveCluster venue) {
    venue.setRetention(ofSeconds(RETENTION_SECONDS));
    // Each put or copy stores a new array.
    IdentityHashMap<byte[], Integer> agesByContent = new IdentityHashMap<>();
    for (int second = 0; second < 140; second++) {
      venue.cluster.runFor(ofSeconds(1));
      venue
          .getObjects()
          .values()
          .removeIf(
              content -> agesByContent.merge(content, 1, Integer::sum) > 2 * RETENTION_SECONDS);
    }
  }

  private void runUnderRule() {
    applyRule(venue);
    assertThat(venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems())
        .isEmpty();
    assertThat(venue.verifyBucket())
        .singleElement()
        .extracting(StreamReport::problems)
        .isEqualTo(List.of());
  }
}
