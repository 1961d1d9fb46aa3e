package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.client.Producer;
import io.orderbus.simulation.cluster.ServerHost;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In a versioned bucket, whose noncurrent versions count the renewals of each object. */
final class RenewalAgeTest {
  private static final byte[] CONTENT = SnapshotCluster.createContent(1, 100);

  private final ArchiveCluster venue = new ArchiveCluster();
  private final InMemoryObjectStore bucket = venue.cluster.getObjectStore();

  @BeforeEach
  void appendMarkedRecords() {
    bucket.enableVersioning();
    venue.setRetention(ofSeconds(200));
    venue.appendObjects(openMatcher(), 1);
    venue.cluster.runFor(ofSeconds(15));
  }

  @Test
  void renewsRecordsThatAgedWhileTheClusterWasStopped() {
    venue.appendObjects(openMatcher(), 1);
    venue.cluster.getServers().forEach(ServerHost::kill);
    venue.cluster.runFor(ofSeconds(150));
    venue.cluster.getServers().forEach(ServerHost::start);
    venue.cluster.runFor(ofSeconds(20));
    List<String> heldKeys = listKeysWithRecords(15, 20);

    storeSnapshot(15);
    venue.cluster.runFor(ofSeconds(5));

    assertThat(heldKeys).isNotEmpty().map(bucket::countNoncurrentVersions).containsOnly(1);
  }

  @Test
  void copiesNoObjectThatIsYoungerThanHalfTheRetention() {
    storeSnapshot(5);
    venue.cluster.runFor(ofSeconds(60));
    venue.appendObjects(openMatcher(), 1);

    venue.cluster.runFor(ofSeconds(60));

    assertThat(listKeysWithRecords(5, 10)).map(bucket::countNoncurrentVersions).containsOnly(1);
    assertThat(listKeysWithRecords(10, 20)).map(bucket::countNoncurrentVersions).containsOnly(0);
  }

  @Test
  void reachesTheLastObjectAlthoughNoOwnerLastsForAWholePass() {
    Producer matcher = openMatcher();
    venue.appendObjects(matcher, 60);
    storeSnapshot(venue.getStartOffset() + 5);
    venue.cluster.getServers().forEach(ServerHost::kill);
    venue.cluster.runFor(ofSeconds(150));
    venue.cluster.getServers().forEach(ServerHost::start);
    List<String> heldKeys = listKeysWithRecords(600, 610);

    for (int count = 0; count < 12; count++) {
      venue.restartBrokers();
    }

    assertThat(heldKeys).isNotEmpty().map(bucket::countNoncurrentVersions).containsOnly(1);
  }

  @Test
  void keepsOnlyTheOriginalAndTheCurrentVersion() {
    storeSnapshot(5);
    venue.cluster.runFor(ofSeconds(10));
    venue.setRetention(ofSeconds(12));
    List<String> heldKeys = listKeysWithRecords(5, 10);

    venue.cluster.runFor(ofSeconds(60));

    // A renewal in progress has one more.
    assertThat(heldKeys)
        .isNotEmpty()
        .map(bucket::countNoncurrentVersions)
        .allMatch(count -> count == 1 || count == 2);
  }

  private Producer openMatcher() {
    return venue.openProducer(SnapshotCluster.MATCHER);
  }

  private void storeSnapshot(long offset) {
    new SnapshotCluster(venue).storeSnapshot(openMatcher(), offset, CONTENT);
  }

  private List<String> listKeysWithRecords(long startOffset, long endOffset) {
    return venue.listKeys().stream()
        .filter(key -> key.start().offset() < key.end().offset())
        .filter(key -> key.end().offset() > startOffset && key.start().offset() < endOffset)
        .map(ObjectKey::toString)
        .toList();
  }
}
