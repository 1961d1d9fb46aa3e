package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static io.orderbus.simulation.random.ControllerRollback.backUpControllers;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.ClusterRestorer.StreamPlan;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.offline.Problem;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored cluster loses a stream's objects under its own prefix, and its markers. */
class LostContinuationTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private ArchiveCluster restored;
  private Runnable backup;

  @BeforeEach
  void restoreCluster() {
    venue.appendObjects(venue.openProducer("gateway"), 1);
    restored = venue.restoreAs("new", GapPolicy.FAIL);
    backup = backUpControllers(restored.cluster);
  }

  @Test
  void resumesOnceTheObjectsArePutBack() throws IOException {
    Map<String, byte[]> objectsBeforeLoss = loseOffloadedRecords();

    objectsBeforeLoss.forEach(restored.getObjects()::putIfAbsent);
    restored.cluster.runFor(ofSeconds(15));

    assertThat(restored.getMetadata().isTakeoverComplete()).isTrue();
    assertThat(restored.readRecords(10)).isEqualTo(listRecords("new", 10, 20));
  }

  @Test
  void resumesAfterTheRecordsOfTheEarlierCluster() throws IOException {
    restored.cluster.runFor(ofSeconds(7));

    acceptBackupWithoutObjects();

    assertResumedAfterTheEarlierCluster();
  }

  @Test
  void resumesOnceTheLossOfOffloadedRecordsIsAccepted() throws IOException {
    loseOffloadedRecords();

    restored.getObjects().keySet().removeIf(key -> key.startsWith(".watermarks/"));
    restored.cluster.runFor(ofSeconds(20));

    assertResumedAfterTheEarlierCluster();
  }

  @Test
  void resumesAfterAnAcceptedLossOfAllDisks() {
    restored.cluster.runFor(ofSeconds(3));
    restored.createStream("trades");
    restored.waitForResult(restored.client.openProducerAsync("trades", "matcher"));
    restored.cluster.runFor(ofSeconds(7));
    removeObjects();

    restored.acceptLossOfAllDisks();

    assertResumedAfterTheEarlierCluster();
  }

  @Test
  void resumesIfTheLossPrecedesTheFirstTakeover() {
    // The cluster's latest object identifies the bucket, so it belongs to a stream that loses none.
    venue.createStream("trades");
    venue.cluster.runFor(ofSeconds(2));
    restored = venue.restoreAs("new", GapPolicy.FAIL);
    assertThat(restored.getMetadata().chain()).isEmpty();
    restored.cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    removeObjects();

    restored.cluster.getServers(Role.BROKER).forEach(ServerHost::start);
    restored.cluster.runFor(ofSeconds(20));

    assertResumedAfterTheEarlierCluster();
  }

  @Test
  void verificationAndRestoreReportTheMissingObject() {
    removeObjects();

    assertThat(restored.verifyBucket())
        .flatMap(StreamReport::problems)
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.GAP);
    assertThat(
            new ClusterRestorer(new MapBucket(restored.getObjects()), "new", "newer")
                .planStreams(GapPolicy.FAIL))
        .flatMap(StreamPlan::problems)
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.GAP);
  }

  /** Returns the objects before the loss. The targets' watermark makes the stream wait for them. */
  private Map<String, byte[]> loseOffloadedRecords() throws IOException {
    restored.appendObjects(restored.openProducer("gateway"), 1);
    restored.cluster.runFor(ofSeconds(7));
    Map<String, byte[]> objectsBeforeLoss = new TreeMap<>(restored.getObjects());
    acceptBackupWithoutObjects();
    assertThat(
            restored.waitForResult(restored.client.getAdmin().getClusterStatusAsync()).problems())
        .anyMatch(problem -> problem.description().contains("records from offset 10 to 19"));
    assertThat(restored.verifyBucket()).flatMap(StreamReport::problems).isNotEmpty();
    return objectsBeforeLoss;
  }

  private void acceptBackupWithoutObjects() throws IOException {
    restored.startOnBackup(
        () -> {
          backup.run();
          removeObjects();
        });
    restored.cluster.runFor(ofSeconds(20));
  }

  private void removeObjects() {
    restored
        .getObjects()
        .keySet()
        .removeIf(
            key ->
                key.startsWith(".watermarks/")
                    || (key.startsWith("new/0000000001/") && ObjectKey.parse(key).isPresent()));
  }

  private void assertResumedAfterTheEarlierCluster() {
    assertThat(restored.getMetadata().isTakeoverComplete()).isTrue();
    assertThat(restored.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
    assertThat(restored.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
  }
}
