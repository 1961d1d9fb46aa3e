package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.ClusterRestorer.StreamPlan;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.offline.Problem;
import io.orderbus.client.AppendResult;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestoreTest {
  private final ArchiveCluster old = new ArchiveCluster();
  private final Producer oldProducer = old.openProducer("gateway");

  @Test
  void servesTheHistoryAndContinuesEachProducer() {
    old.createStream("empty");
    old.appendObjects(oldProducer, 1);
    Instant secondObjectTime = Instant.EPOCH.plusNanos(old.cluster.getTimeNanos());
    old.appendObjects(oldProducer, 1);
    old.appendRecords(oldProducer, 3);

    ArchiveCluster restored = old.restoreAs("new", GapPolicy.FAIL);

    Producer producer = restored.openProducer("gateway");
    assertThat(producer.getInitialPosition().lastSequence()).isEqualTo(20);
    assertThat(producer.getInitialPosition().cursor()).hasValue(19);
    restored.appendObjects(producer, 1);
    assertThat(restored.readRecords(0))
        .isEqualTo(concat(listRecords("old", 0, 20), listRecords("new", 20, 30)));
    assertThat(openReader(restored, ReaderOptions.fromTime(secondObjectTime)).getNextOffset())
        .isEqualTo(10);
    assertThat(getOutcome(restored, oldProducer, 20)).isEqualTo(new AppendResult.Committed(19));
    assertThatThrownBy(() -> getOutcome(restored, oldProducer, 21))
        .hasMessageContaining("may have been committed");
    restored.createStream("later");
    assertThat(restored.waitForResult(restored.client.getAdmin().listStreamsAsync()))
        .extracting(StreamDescription::name, StreamDescription::streamId)
        .containsExactly(tuple("empty", 2), tuple("later", 1_000_003), tuple(STREAM, 1));
    assertThat(restored.waitForResult(restored.client.getEndOffsetAsync("empty"))).isZero();
    assertThat(restored.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
  }

  /** Without TLS, a client of the old cluster connects to a new one at the same addresses. */
  @Test
  void startsAGenerationThatEndsTheOldClustersClients() {
    old.appendObjects(oldProducer, 1);
    ArchiveCluster second = old.restoreAs("second", GapPolicy.FAIL);
    ArchiveCluster third = second.restoreAs("third", GapPolicy.FAIL);

    assertThat(List.of(old, second, third))
        .extracting(venue -> venue.getMetadata().getGeneration())
        .containsExactly(0, 1, 2);
  }

  @Test
  void reportsEachOpenProducerAsClosed() {
    old.appendObjects(oldProducer, 1);
    ArchiveCluster restored = old.restoreAs("new", GapPolicy.FAIL);
    StreamReader reader = openReader(restored, ReaderOptions.fromOffset(10).withProducerEvents());
    List<ProducerEvent> events = new ArrayList<>();
    RecordHandler handler =
        new RecordHandler() {
          @Override
          public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {}

          @Override
          public void handleProducerEvent(ProducerEvent event) {
            events.add(event);
          }
        };

    restored.cluster.waitUntil(
        "the event", TIMEOUT, () -> reader.pollRecords(handler, 10) >= 0 && !events.isEmpty());

    assertThat(events)
        .extracting(ProducerEvent::producerName, ProducerEvent::offset, ProducerEvent::type)
        .containsExactly(tuple("gateway", 10L, ProducerEvent.Type.RESTORE));
  }

  @Test
  void ignoresWhatTheOldClusterStoresAfterTheRestore() {
    old.appendObjects(oldProducer, 2);
    ArchiveCluster restored = old.restoreAs("new", GapPolicy.FAIL);
    Producer lateProducer = old.openProducer("gateway");
    old.appendObjects(lateProducer, 2);
    // One object that crosses the restored end, and one that overlaps below it.
    List<ObjectKey> keys = old.listKeys();
    storeRange(keys.get(1).start(), keys.get(2).end());
    storeRange(keys.get(0).start(), keys.get(1).end());
    restored.getObjects().putAll(old.getObjects());
    restored.getObjects().remove(keys.get(1).toString());

    restored.appendObjects(restored.openProducer("gateway"), 1);

    for (int offset : List.of(15, 0, 20, 25)) {
      assertThat(restored.readRecords(offset))
          .isEqualTo(
              concat(listRecords("old", offset, 20), listRecords("new", Math.max(20, offset), 30)));
    }
    assertThatThrownBy(() -> getOutcome(restored, lateProducer, 21))
        .hasMessageContaining("may have been committed");
    assertThat(restored.verifyBucket())
        .extracting(StreamReport::endOffset, StreamReport::problems)
        .containsExactly(tuple(30L, List.of()));
  }

  @Test
  void restoresARestoredClusterFromItsRetainedStart() {
    old.appendObjects(oldProducer, 1);
    old.expireAllRecords();
    old.appendObjects(oldProducer, 1);
    ArchiveCluster second = old.restoreAs("second", GapPolicy.FAIL);
    second.appendObjects(second.openProducer("gateway"), 1);

    ArchiveCluster third = second.restoreAs("third", GapPolicy.FAIL);

    assertThat(third.readRecords(10))
        .isEqualTo(concat(listRecords("old", 10, 20), listRecords("second", 20, 30)));
    assertThat(third.getExpiryMessage(() -> third.readRecords(0))).endsWith("is 10");
    assertThat(third.openProducer("gateway").getInitialPosition().lastSequence()).isEqualTo(30);
  }

  @Test
  void continuesAStreamWhoseRecordsHaveAllExpiredAndKeepsTheOldObjects() {
    old.appendObjects(oldProducer, 1);
    old.expireAllRecords();
    ArchiveCluster restored = old.restoreAs("new", GapPolicy.FAIL);
    Producer producer = restored.openProducer("gateway");
    restored.appendObjects(producer, 1);

    restored.expireAllRecords();

    assertThat(producer.getInitialPosition().lastSequence()).isEqualTo(10);
    assertThat(restored.getObjects()).containsAllEntriesOf(old.getObjects());
    restored.getObjects().keySet().removeIf(key -> key.startsWith("old/"));
    assertThat(restored.verifyBucket())
        .extracting(StreamReport::startOffset, StreamReport::problems)
        .containsExactly(tuple(20L, List.of()));
  }

  @Test
  void replaysTheEntriesAfterTheLastCheckpoint() {
    old.appendObjects(oldProducer, 2);
    ObjectKey last = old.listKeys().getLast();
    // An object can end at a segment's header, with a data entry.
    storeRange(last.start(), new LogPosition(last.end().index() - 3, 19));
    old.getObjects().remove(last.toString());

    ArchiveCluster restored = old.restoreAs("new", GapPolicy.FAIL);

    assertThat(restored.openProducer("gateway").getInitialPosition().cursor()).hasValue(18);
    assertThat(restored.readRecords(0)).isEqualTo(listRecords("old", 0, 19));
  }

  @Test
  void endsAStreamAtItsGapOrKeepsTheGap() {
    old.appendObjects(oldProducer, 3);
    String lostKey = old.listKeys().get(1).toString();
    byte[] lostContent = old.getObjects().remove(lostKey);

    StreamPlan plan = createRestorer("new").planStreams(GapPolicy.TRUNCATE).getFirst();
    ArchiveCluster truncated = old.restoreAs("new", GapPolicy.TRUNCATE);
    ArchiveCluster kept = old.restoreAs("new", GapPolicy.KEEP);
    truncated.getObjects().put(lostKey, lostContent);
    kept.getObjects().put(lostKey, lostContent);

    assertThat(plan.omittedRecordCount()).isEqualTo(20);
    assertThat(plan.problems())
        .extracting(Problem::kind, Problem::startOffset, Problem::endOffset)
        .containsExactly(tuple(Problem.Kind.GAP, 10L, 20L));
    assertThat(truncated.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
    assertThat(kept.readRecords(0)).isEqualTo(listRecords("old", 0, 30));
  }

  @Test
  void reportsACorruptLastObjectAndEndsBeforeIt() {
    old.appendObjects(oldProducer, 2);
    old.getObjects().get(old.listKeys().getLast().toString())[200] ^= 1;

    StreamPlan plan = createRestorer("new").planStreams(GapPolicy.KEEP).getFirst();

    assertThat(plan.continuation().end().offset()).isEqualTo(10);
    assertThat(plan.problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.CORRUPT, Problem.Kind.GAP);
  }

  @Test
  void givesAReusedNameToTheNewestStream() {
    old.appendObjects(oldProducer, 1);
    Map<String, byte[]> objects = Map.copyOf(old.getObjects());
    old.waitForResult(old.client.getAdmin().deleteStreamAsync(STREAM));
    old.createStream(STREAM);
    old.cluster.runFor(Duration.ofSeconds(2));
    old.getObjects().putAll(objects);

    assertThat(planNames()).containsExactly(STREAM);
    old.getObjects().remove(StreamDescriptor.formatTombstoneKey("old", 1));
    assertThat(planNames()).containsExactly("restored-1", STREAM);
  }

  @Test
  void neverAssignsTheIdOfADeletedStreamAgain() {
    old.appendObjects(oldProducer, 1);
    old.createStream("trades");
    old.waitForResult(old.client.getAdmin().deleteStreamAsync("trades"));
    old.cluster.runFor(Duration.ofSeconds(2));
    ArchiveCluster restored =
        old.restoreAs("new", GapPolicy.FAIL).restoreAs("newer", GapPolicy.FAIL);

    restored.createStream("trades");

    assertThat(
            restored
                .waitForResult(restored.client.getAdmin().describeStreamAsync("trades"))
                .streamId())
        .isEqualTo(2_000_003);
  }

  @Test
  void repeatsARestoreOnlyWithTheSameEnds() {
    old.appendObjects(oldProducer, 1);
    ClusterRestorer restorer = createRestorer("new");
    restorer.storePlans(restorer.planStreams(GapPolicy.FAIL), 1);
    restorer.storePlans(restorer.planStreams(GapPolicy.FAIL), 1);
    old.appendObjects(oldProducer, 1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> restorer.storePlans(restorer.planStreams(GapPolicy.FAIL), 1))
        .withMessageContaining("Choose another cluster_id");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createRestorer("old"))
        .withMessageContaining("needs a new cluster_id");
  }

  @Test
  void keepsTheHistoryFromAnEmptyClusterThatHasTheSameId() {
    old.appendObjects(oldProducer, 2);
    ArchiveCluster empty = old.restartWithEmptyDisks();
    empty.createStream(STREAM);

    empty.appendRecords(empty.openProducer("gateway"), 30);
    empty.cluster.runFor(Duration.ofSeconds(15));

    assertThat(empty.getMetadata().offloadedIndex()).isZero();
    assertThat(empty.getObjects()).containsExactlyEntriesOf(old.getObjects());
  }

  private List<String> planNames() {
    return createRestorer("new").planStreams(GapPolicy.FAIL).stream()
        .map(plan -> plan.descriptor().name())
        .toList();
  }

  private ClusterRestorer createRestorer(String newClusterId) {
    return new ClusterRestorer(new MapBucket(old.getObjects()), "old", newClusterId);
  }

  /** Stores the old stream's entries from {@code start} to {@code end} as one more object. */
  private void storeRange(LogPosition start, LogPosition end) {
    ByteBuf range = Unpooled.buffer();
    long nextIndex = start.index();
    for (ObjectKey key : old.listKeys()) {
      ByteBuf content = Unpooled.wrappedBuffer(old.getObjects().get(key.toString()));
      for (ByteBuf entries = ArchivedObject.decodeEntries(key, content); entries.isReadable(); ) {
        Entry entry = Entry.read(entries);
        if (entry.getIndex() == nextIndex && nextIndex < end.index()) {
          range.writeBytes(entry.bytes());
          nextIndex++;
        }
      }
    }
    ObjectKey key = new ObjectKey("old", 1, start, end);
    old.getObjects().put(key.toString(), ByteBufUtil.getBytes(ArchivedObject.encode(key, range)));
  }

  private static StreamReader openReader(ArchiveCluster venue, ReaderOptions options) {
    return venue.waitForResult(venue.client.openReaderAsync(STREAM, options));
  }

  private static AppendResult.Outcome getOutcome(
      ArchiveCluster venue, Producer producer, long sequence) {
    long producerEpoch = producer.getInitialPosition().producerEpoch();
    return venue.waitForResult(
        venue.client.getAppendOutcomeAsync(
            new WriteId(
                STREAM, venue.getMetadata().streamId(), "gateway", producerEpoch, sequence)));
  }

  private static List<String> concat(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
