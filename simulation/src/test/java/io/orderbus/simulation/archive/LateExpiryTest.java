package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Producer;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rule of 110 s deletes the oldest records before a first retention of 100 s expires them. */
final class LateExpiryTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final Producer producer = venue.openProducer("gateway");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncatingRestoreKeepsTheRecordsAfterTheDeletedOnes(boolean hasEarlierExpiry) {
    if (hasEarlierExpiry) {
      venue.appendObjects(producer, 1);
      venue.expireAllRecords();
    }
    long startOffset = applyRuleAfterFirstLimit();

    ArchiveCluster restored = venue.restoreAs("new", GapPolicy.TRUNCATE);

    assertThat(restored.readRecords(startOffset))
        .isEqualTo(listRecords("old", startOffset, startOffset + 30));
  }

  @Test
  void truncatingRestoreStillEndsAtALaterGap() {
    applyRuleAfterFirstLimit();
    venue.listKeys().stream()
        .filter(key -> key.start().offset() <= 25 && 25 < key.end().offset())
        .forEach(key -> venue.getObjects().remove(key.toString()));

    assertThat(venue.restoreAs("new", GapPolicy.TRUNCATE).readRecords(10))
        .isEqualTo(listRecords("old", 10, 20));
  }

  @Test
  @ExpectedToFail(
      value = "Records that a rule has deleted are a gap until they expire",
      withExceptions = AssertionError.class)
  void reportsNoGapForRecordsThatAreOlderThanTheRetention() {
    applyRuleAfterFirstLimit();

    assertThat(venue.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
  }

  /** Returns the offset of the first of the 30 records that the rule has left. */
  private long applyRuleAfterFirstLimit() {
    venue.appendObjects(producer, 1);
    long endOffset = venue.getMetadata().offloadedOffset();
    Map<String, byte[]> oldObjects =
        venue.listKeys().stream()
            .map(ObjectKey::toString)
            .collect(Collectors.toMap(key -> key, venue.getObjects()::get));
    venue.cluster.runFor(ofSeconds(90));
    venue.setRetention(ofSeconds(100));
    venue.appendObjects(producer, 3);
    venue.cluster.runFor(ofSeconds(10));
    // A renewal would have replaced the array.
    oldObjects.forEach(venue.getObjects()::remove);
    return endOffset;
  }
}
