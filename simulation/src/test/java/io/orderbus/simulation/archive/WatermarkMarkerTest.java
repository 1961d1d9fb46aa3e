package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.Problem;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Producer;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.simulation.cluster.ClusterConfig;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The markers from which {@code verify} tells an unfinished upload from a lost object. */
final class WatermarkMarkerTest {
  private static final String MARKER_PREFIX = new WatermarkMarkers("old", 1).formatPrefix();
  private static final BrokerTuning SMALL_OBJECTS =
      new BrokerTuning(4 << 10, 4 << 10, ofSeconds(5), 1 << 20, 4096, 64 << 10, ofSeconds(10));

  private final ArchiveCluster venue =
      new ArchiveCluster(ClusterConfig.DEFAULT.withTuning(SMALL_OBJECTS));

  private Predicate<String> failingKeyFilter = _ -> false;

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void endsAtAnUnfinishedUpload(int failingOffset) {
    failingKeyFilter = key -> hasRecord(key, failingOffset);
    appendBacklog(openProducer());

    assertThat(venue.listKeys()).anyMatch(key -> key.end().offset() == 10);
    assertThat(venue.verifyBucket())
        .singleElement()
        .returns((long) failingOffset, StreamReport::endOffset)
        .satisfies(report -> assertThat(report.problems()).isEmpty());
  }

  @Test
  void reportsALostObjectBeforeAnUnfinishedUpload() {
    failingKeyFilter = key -> hasRecord(key, 5);
    appendBacklog(openProducer());

    venue.getObjects().keySet().removeIf(key -> hasRecord(key, 4));

    assertGap(4, 5);
  }

  /** Every checkpoint precedes the offload, so none shows that the lost object was stored. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsALostObjectOfABacklog(boolean hasMarkers) {
    Producer producer = openProducer();
    failingKeyFilter = key -> ObjectKey.parse(key).isPresent();
    appendBacklog(producer);
    failingKeyFilter = _ -> false;
    waitForWatermark(10);

    venue.getObjects().keySet().removeIf(key -> hasRecord(key, 8));
    if (!hasMarkers) {
      getMarkers().clear();
    }

    assertGap(8, 9);
  }

  @Test
  void ignoresAMarkerBelowTheWatermarkOfACheckpoint() {
    Producer producer = openProducer();
    venue.appendObjects(producer, 1);
    Map<String, byte[]> oldMarkers = new TreeMap<>(getMarkers());
    venue.appendObjects(producer, 2);

    getMarkers().clear();
    getMarkers().putAll(oldMarkers);
    venue.getObjects().keySet().removeIf(key -> hasRecord(key, 15));

    assertGap(10, 20);
  }

  @Test
  void advancesNoWatermarkBeyondTheLastMarker() {
    Producer producer = openProducer();
    venue.appendObjects(producer, 1);
    failingKeyFilter = key -> key.startsWith(MARKER_PREFIX);

    venue.appendRecords(producer, 10);
    venue.cluster.runFor(ofSeconds(20));
    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(10);

    failingKeyFilter = _ -> false;
    waitForWatermark(20);
  }

  @Test
  void advancesNoWatermarkOnAMarkerThatOnlyACopyOfTheBucketHas() {
    venue.appendObjects(venue.openProducer("gateway"), 1);
    InMemoryObjectStore copy = venue.cluster.createObjectStore();
    copy.getObjects().putAll(venue.getObjects());
    failingKeyFilter = key -> key.startsWith(MARKER_PREFIX);
    venue.redirectWrites(copy, key -> failingKeyFilter.test(key));

    venue.appendRecords(venue.openProducer("gateway"), 10);
    venue.cluster.runFor(ofSeconds(20));
    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(10);

    failingKeyFilter = _ -> false;
    waitForWatermark(20);
  }

  @Test
  void storesTheLastMarkerAgainIfANewCopyOfTheBucketHasTakenIt() {
    offloadWithMisroutedMarker();
    venue.cluster.runFor(ofSeconds(130));

    venue.getObjects().keySet().removeIf(key -> hasRecord(key, 15));

    assertGap(10, 20);
  }

  @Test
  @ExpectedToFail(
      value = "The watermark passes a marker before its proof",
      withExceptions = AssertionError.class)
  void advancesNoWatermarkOnAMarkerThatANewCopyOfTheBucketHasTaken() {
    offloadWithMisroutedMarker();

    assertThat(getMarkers().keySet())
        .anyMatch(key -> WatermarkMarkers.parseKey(key).orElseThrow().offset() == 20);
  }

  @Test
  void keepsOneMarkerUntilTheStreamIsDeleted() {
    venue.appendObjects(openProducer(), 3);
    venue.restartBrokers();
    venue.appendObjects(venue.openProducer("gateway"), 1);
    venue.cluster.runFor(ofSeconds(1));

    assertThat(getMarkers().keySet())
        .map(key -> WatermarkMarkers.parseKey(key).orElseThrow())
        .containsExactly(new LogPosition(venue.getMetadata().offloadedIndex() + 1, 40));

    venue.waitForResult(venue.client.getAdmin().deleteStreamAsync(STREAM));
    venue.cluster.waitUntil("the deletion", TIMEOUT, () -> getMarkers().isEmpty());
  }

  private static boolean hasRecord(String key, long offset) {
    return ObjectKey.parse(key)
        .filter(parsed -> parsed.start().offset() <= offset && offset < parsed.end().offset())
        .isPresent();
  }

  /** The bucket is copied directly before the request for the marker of offset 20. */
  private void offloadWithMisroutedMarker() {
    InMemoryObjectStore copy = venue.cluster.createObjectStore();
    venue.redirectWrites(
        copy,
        key -> {
          if (!failingKeyFilter.test(key)) {
            return false;
          }
          copy.getObjects().putAll(venue.getObjects());
          return true;
        });
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, 1);
    failingKeyFilter = key -> key.startsWith(MARKER_PREFIX);
    venue.appendObjects(producer, 1);
    failingKeyFilter = _ -> false;
  }

  private Producer openProducer() {
    InMemoryObjectStore failing = venue.cluster.createObjectStore();
    failing.setFault(InMemoryObjectStore.Fault.FAIL, 1);
    venue.redirectWrites(failing, key -> failingKeyFilter.test(key));
    return venue.openProducer("gateway");
  }

  /** Each of the 10 records fills an object. */
  private void appendBacklog(Producer producer) {
    for (int count = 0; count < 10; count++) {
      venue.waitForResult(producer.appendRecordAsync(new byte[4 << 10]));
    }
    venue.cluster.runFor(ofSeconds(20));
  }

  private void waitForWatermark(long offset) {
    venue.cluster.waitUntil(
        "offload", TIMEOUT, () -> venue.getMetadata().offloadedOffset() == offset);
  }

  private SortedMap<String, byte[]> getMarkers() {
    return venue.getObjects().subMap(MARKER_PREFIX, MARKER_PREFIX + "~");
  }

  private void assertGap(long startOffset, long endOffset) {
    assertThat(venue.verifyBucket())
        .flatMap(StreamReport::problems)
        .extracting(Problem::kind, Problem::startOffset, Problem::endOffset)
        .containsExactly(tuple(Problem.Kind.GAP, startOffset, endOffset));
  }
}
