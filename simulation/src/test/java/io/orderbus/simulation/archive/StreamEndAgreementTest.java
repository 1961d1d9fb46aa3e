package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.random.ControllerRollback.backUpControllers;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.ClusterRestorer.OmittedStream;
import io.orderbus.broker.offline.ClusterRestorer.StreamPlan;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.offline.Problem;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Producer;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.storage.StorageConfig;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code verify}, {@code restore} and the loss assessment find the same end in generated buckets.
 * Each object has one record. Bit N of a mask says that the object of offset N is missing.
 */
final class StreamEndAgreementTest {
  private static final int RECORD_COUNT = 7;
  private static final String MARKER_PREFIX = new WatermarkMarkers("old", 1).formatPrefix();
  private static final BrokerTuning SMALL_OBJECTS =
      new BrokerTuning(4 << 10, 4 << 10, ofSeconds(5), 1 << 20, 4096, 64 << 10, ofSeconds(10));

  private final ArchiveCluster venue =
      new ArchiveCluster(
          ClusterConfig.DEFAULT
              .withStorage(32 << 10, StorageConfig.NO_SPILL_LIMIT)
              .withTuning(SMALL_OBJECTS));

  @ParameterizedTest
  @ValueSource(ints = {1, 4, RECORD_COUNT})
  void verifiesAndRestoresEverySubsetOfTheObjects(int watermarkOffset) {
    appendRecords(watermarkOffset);

    // The first object stays, because restore omits a stream without a checkpoint.
    for (int mask = 0; mask < 1 << RECORD_COUNT; mask += 2) {
      NavigableMap<String, byte[]> objects = new TreeMap<>(venue.getObjects());
      LongPredicate isMissing = parseMask(mask | 1 << watermarkOffset);
      removeObjects(objects, isMissing);
      List<Long> lostOffsets =
          LongStream.range(0, watermarkOffset).filter(isMissing).boxed().toList();
      long intactEnd =
          1 + LongStream.range(0, RECORD_COUNT).filter(isMissing.negate()).max().orElseThrow();
      long storedEnd = Math.max(watermarkOffset, intactEnd);

      StreamReport report = new MapBucket(objects).verifyCluster("old").getFirst();
      StreamPlan kept = planStream(objects, GapPolicy.KEEP);
      StreamPlan truncated = planStream(objects, GapPolicy.TRUNCATE);

      assertThat(report.endOffset()).as("mask=%d", mask).isEqualTo(watermarkOffset);
      assertThat(listOffsets(report.problems())).as("mask=%d", mask).isEqualTo(lostOffsets);
      assertThat(listOffsets(kept.problems()))
          .as("mask=%d", mask)
          .isEqualTo(LongStream.range(0, storedEnd).filter(isMissing).boxed().toList())
          .isEqualTo(listOffsets(truncated.problems()));
      long firstMissing = lostOffsets.isEmpty() ? watermarkOffset : lostOffsets.getFirst();
      assertThat(List.of(kept, truncated))
          .as("mask=%d", mask)
          .extracting(plan -> plan.continuation().end().offset(), StreamPlan::omittedRecordCount)
          .containsExactly(
              tuple(intactEnd, storedEnd - intactEnd),
              tuple(firstMissing, storedEnd - firstMissing));
    }
  }

  /** If the markers are lost, only the targets have the watermark. */
  @ParameterizedTest
  @CsvSource({
    "7, 0000000, false",
    "7, 1000000, false",
    "7, 1000000, true",
    "7, 1101000, true",
    "7, 0101010, true",
    "4, 0000000, true",
    "4, 0000110, false",
    "4, 0000110, true",
    "4, 0001000, false",
    "4, 0101100, true",
  })
  void assessesTheLossAsVerifyDoes(int watermarkOffset, String mask, boolean areMarkersLost)
      throws IOException {
    venue.createStream("trades");
    venue.waitForResult(venue.client.openProducerAsync("trades", "matcher"));
    venue.cluster.runFor(ofSeconds(7));
    Runnable backup = backUpControllers(venue.cluster);
    appendRecords(watermarkOffset);
    LongPredicate isMissing = parseMask(Integer.parseInt(mask, 2));

    venue.startOnBackup(
        () -> {
          backup.run();
          removeObjects(venue.getObjects(), isMissing);
          venue.getObjects().keySet().removeIf(key -> areMarkersLost && isMarker(key));
        });
    venue.cluster.runFor(ofSeconds(15));

    StreamReport report = venue.verifyBucket().getFirst();
    assertThat(report.endOffset()).isEqualTo(watermarkOffset);
    assertThat(listOffsets(report.problems()))
        .isEqualTo(LongStream.range(0, watermarkOffset).filter(isMissing).boxed().toList());
    if (isMissing.test(watermarkOffset - 1)) {
      assertThat(venue.getMetadata().getOrigins()).isEmpty();
      assertThat(venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems())
          .anyMatch(
              problem -> problem.description().contains(" to %d.".formatted(watermarkOffset - 1)));
    } else {
      assertThat(venue.waitForResult(venue.client.getEndOffsetAsync(STREAM)))
          .isEqualTo(watermarkOffset);
    }
  }

  @Test
  void reportsAStreamOfWhichOnlyTheMarkerRemains() {
    appendRecords(RECORD_COUNT);
    venue.createStream("trades");
    venue.cluster.runFor(ofSeconds(2));
    venue.getObjects().keySet().removeIf(key -> key.matches("old/(streams/)?0000000001.*"));
    var restorer = new ClusterRestorer(new MapBucket(venue.getObjects()), "old", "new");

    restorer.planStreams(GapPolicy.FAIL);

    assertThat(restorer.getOmittedStreams()).extracting(OmittedStream::streamId).containsExactly(1);
    assertThat(listOffsets(venue.verifyBucket().getFirst().problems())).hasSize(RECORD_COUNT);
  }

  /** A running cluster offloads between the listing of the objects and that of the markers. */
  @Test
  void reportsNoGapBeforeAMarkerThatFollowsTheListing() {
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, 1);
    NavigableMap<String, byte[]> earlierObjects = new TreeMap<>(venue.getObjects());
    venue.appendObjects(producer, 1);
    NavigableMap<String, byte[]> objects = new TreeMap<>(earlierObjects);
    var bucket =
        new MapBucket(objects) {
          @Override
          public synchronized Page listPage(String prefix, String startAfter) {
            if (prefix.equals(MARKER_PREFIX)) {
              objects.putAll(venue.getObjects());
            }
            return super.listPage(prefix, startAfter);
          }
        };

    assertThat(bucket.verifyCluster("old"))
        .extracting(StreamReport::endOffset, StreamReport::problems)
        .containsExactly(tuple(20L, List.of()));
    objects.keySet().retainAll(earlierObjects.keySet());
    assertThat(new ClusterRestorer(bucket, "old", "new").planStreams(GapPolicy.FAIL))
        .extracting(plan -> plan.continuation().end().offset(), StreamPlan::problems)
        .containsExactly(tuple(20L, List.of()));
  }

  /** Restarts the brokers. The upload of the record at {@code watermarkOffset} never finishes. */
  private void appendRecords(int watermarkOffset) {
    venue.failRequests(
        (method, key) ->
            method.equals("put") && hasRecord(key, offset -> offset == watermarkOffset));
    Producer producer = venue.openProducer("gateway");
    for (int count = 0; count < RECORD_COUNT; count++) {
      venue.waitForResult(producer.appendRecordAsync(new byte[4 << 10]));
    }
    venue.cluster.runFor(ofSeconds(20));
    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(watermarkOffset);
  }

  /** Returns whether the object of an offset is in {@code mask}. */
  private static LongPredicate parseMask(int mask) {
    return offset -> (mask >> offset & 1) != 0;
  }

  private static void removeObjects(NavigableMap<String, byte[]> objects, LongPredicate isMissing) {
    objects.keySet().removeIf(key -> hasRecord(key, isMissing) || isEmptyAfter(key, isMissing));
  }

  private static boolean hasRecord(String key, LongPredicate offsetFilter) {
    return ObjectKey.parse(key)
        .filter(parsed -> parsed.streamId() == 1)
        .filter(parsed -> parsed.end().offset() > parsed.start().offset())
        .filter(parsed -> offsetFilter.test(parsed.start().offset()))
        .isPresent();
  }

  /** An object of only control entries would supply the checkpoint after a missing record. */
  private static boolean isEmptyAfter(String key, LongPredicate offsetFilter) {
    return ObjectKey.parse(key)
        .filter(parsed -> parsed.streamId() == 1)
        .filter(parsed -> parsed.end().offset() == parsed.start().offset())
        .filter(parsed -> parsed.end().offset() > 0 && offsetFilter.test(parsed.end().offset() - 1))
        .isPresent();
  }

  private static boolean isMarker(String key) {
    return key.startsWith(".watermarks/");
  }

  private static StreamPlan planStream(NavigableMap<String, byte[]> objects, GapPolicy policy) {
    return new ClusterRestorer(new MapBucket(objects), "old", "new").planStreams(policy).getFirst();
  }

  private static List<Long> listOffsets(List<Problem> problems) {
    return problems.stream()
        .flatMap(problem -> LongStream.range(problem.startOffset(), problem.endOffset()).boxed())
        .toList();
  }
}
