package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.client.Producer;
import org.junit.jupiter.api.Test;

/** A stream with records that are 100 s old gets its first retention limit, also of 100 s. */
final class FirstLimitRenewalTest {
  private final ArchiveCluster venue = new ArchiveCluster();

  @Test
  void renewsTheOldRecordsOfANewSnapshot() {
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendObjects(matcher, 1);
    byte[] agedContent = venue.getObjects().get(venue.listKeys().getFirst().toString());
    venue.cluster.runFor(ofSeconds(100));

    venue.setRetention(ofSeconds(100));
    venue.appendObjects(matcher, 1);
    new SnapshotCluster(venue).storeSnapshot(matcher, 5, SnapshotCluster.createContent(1, 100));
    venue.cluster.runFor(ofSeconds(15));
    // An expiry rule deletes the object, unless a renewal has replaced its array.
    venue.getObjects().values().remove(agedContent);

    assertThat(venue.verifyBucket()).isNotEmpty().flatMap(StreamReport::problems).isEmpty();
  }
}
