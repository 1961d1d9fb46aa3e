package io.orderbus.simulation.archive;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static io.orderbus.simulation.random.ControllerRollback.backUpControllers;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.storage.StorageConfig;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator accepts older metadata, and the bucket has a gap after that metadata's watermark. */
class OlderMetadataGapTest {
  private static final BrokerTuning SMALL_OBJECTS =
      new BrokerTuning(4 << 10, 4 << 10, ofSeconds(5), 1 << 20, 4096, 64 << 10, ofSeconds(10));

  private static final int ASSESSMENT_PAGE_KEY_COUNT = 512;

  private ArchiveCluster venue =
      new ArchiveCluster(
          ClusterConfig.DEFAULT
              .withStorage(32 << 10, StorageConfig.NO_SPILL_LIMIT)
              .withTuning(SMALL_OBJECTS));

  private final Map<String, byte[]> removedObjects = new TreeMap<>();

  @Test
  void keepsOffloadedRecordsAfterLostObjects() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    venue.appendObjects(venue.openProducer("gateway"), 5);
    removeObjects(key -> Set.of(20L, 40L).contains(key.end().offset()));

    acceptBackup(backup, /* expectedEndOffset= */ 60);

    venue.appendObjects(venue.openProducer("gateway"), 1);
    assertThat(venue.readRecords(40)).isEqualTo(listRecords("old", 40, 70));
    new Operator(venue.cluster, "a").waitForProblem("history_unreadable");
  }

  /** The last checkpoint precedes the offload, so it does not show that the object is lost. */
  @Test
  void keepsAnOffloadedBacklogAfterALostObject() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    offloadBacklog(/* recordCount= */ 40);
    venue.getObjects().keySet().removeIf(key -> key.startsWith(".watermarks/"));
    removeObjects(key -> key.start().offset() <= 15 && key.end().offset() > 15);

    acceptBackup(backup, /* expectedEndOffset= */ 50);
  }

  @Test
  void endsAtAnUploadThatNeverFinished() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    venue.appendObjects(venue.openProducer("gateway"), 1);
    // A new owner can upload the same records in an object with another end.
    Predicate<ObjectKey> hasOffset29 = key -> key.start().offset() <= 29 && key.end().offset() > 29;
    venue.failRequests(
        (method, key) ->
            method.equals("put") && ObjectKey.parse(key).filter(hasOffset29).isPresent());
    Producer producer = venue.openProducer("gateway");
    venue.cluster.runFor(ofSeconds(7));
    for (int round = 0; round < 2; round++) {
      venue.appendRecords(producer, 10);
      venue.cluster.runFor(ofSeconds(7));
    }
    assertThat(parseKeys()).anyMatch(key -> key.end().offset() == 40);

    acceptBackup(backup, /* expectedEndOffset= */ 20);

    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 20));
  }

  @Test
  void continuesAfterALostObjectAtTheRetainedStart() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    expireRecordsUpToOffset20();
    venue.appendObjects(venue.openProducer("gateway"), 2);
    removeObjects(key -> key.end().offset() <= 30);

    acceptBackup(backup, /* expectedEndOffset= */ 40);
  }

  /**
   * A busy cluster stores no offload marker, and retention has deleted the backup's latest object.
   */
  @Test
  void acceptsTheBucketOfASoleStreamWithoutAnObjectAtEitherWatermark() throws IOException {
    startSoleStreamWithoutItsFirstObjects();
    venue.cluster.runFor(ofSeconds(15));

    assertThat(venue.listWrongBucketNodeIds()).isEmpty();
    assertThat(venue.readRecords(30)).isEqualTo(listRecords("old", 30, 40));
  }

  @Test
  void refusesABucketWithoutAGenerationMarkerUntilThatIsPutBack() throws IOException {
    startSoleStreamWithoutItsFirstObjects();
    Map<String, byte[]> objects = new TreeMap<>(venue.getObjects());
    venue.getObjects().keySet().removeIf(key -> key.contains("generations/"));
    venue.cluster.runFor(ofSeconds(15));
    venue.restartBrokers();

    assertThat(venue.getMetadata().isLossAccepted()).isTrue();
    assertThat(venue.listWrongBucketNodeIds()).hasSize(3);

    venue.getObjects().putAll(objects);
    assertThat(venue.readRecords(30)).isEqualTo(listRecords("old", 30, 40));
  }

  @Test
  void keepsRecordsAfterTheLostFirstObjectOfAnOrigin() throws IOException {
    Runnable backup = backUpAndAddOrigin(/* objectCount= */ 2);
    removeObjects(
        key -> key.start().equals(venue.getMetadata().getOrigins().getLast().getNextStart()));

    venue.startOnBackup(backup);
    venue.cluster.runFor(ofSeconds(15));

    assertResumedAt(30);
    assertThat(venue.readRecords(11)).isEqualTo(listRecords("old", 11, 30));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsWhileAllObjectsAfterAnOriginAreLost(boolean isPutBack) throws IOException {
    Runnable backup = backUpAndAddOrigin(/* objectCount= */ 1);

    startOnBackupWithoutObjects(backup, key -> key.start().index() > Origin.SKIPPED_INDEX_COUNT);
    venue.cluster.runFor(ofSeconds(15));
    assertThat(venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems())
        .anyMatch(problem -> problem.description().contains("records from offset 10 to 19"));
    if (isPutBack) {
      venue.getObjects().putAll(removedObjects);
    } else {
      venue.getObjects().keySet().removeIf(key -> key.startsWith(".watermarks/"));
    }

    venue.cluster.runFor(ofSeconds(15));

    assertResumedAt(isPutBack ? 20 : 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsAGenerationIfAllObjectsAfterAnOriginAreLost(boolean areRecordsOffloaded)
      throws IOException {
    Runnable backup = backUpAndAddOrigin(/* objectCount= */ areRecordsOffloaded ? 1 : 0);
    if (!areRecordsOffloaded) {
      setObjectStorePartitioned(true);
      venue.appendRecords(venue.openProducer("matcher"), 10);
    }
    StreamReader reader = venue.openReader(20);
    long firstLostIndex = venue.getMetadata().getOrigins().getLast().getNextStart().index();

    startOnBackupWithoutObjects(backup, key -> key.start().index() > Origin.SKIPPED_INDEX_COUNT);
    setObjectStorePartitioned(false);
    venue.cluster.runFor(ofSeconds(15));
    if (areRecordsOffloaded) {
      venue.getObjects().keySet().removeIf(key -> key.startsWith(".watermarks/"));
      venue.cluster.runFor(ofSeconds(15));
    }
    venue.appendObjects(venue.openProducer("gateway"), 2);

    assertThatThrownBy(() -> venue.readRecords(reader))
        .isInstanceOfSatisfying(
            OrderbusException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(OrderbusException.Code.DATA_LOST));
    assertThat(venue.listKeys())
        .filteredOn(key -> key.end().offset() > 10 && key.start().index() >= firstLostIndex)
        .isNotEmpty()
        .allMatch(key -> key.start().index() > firstLostIndex + Origin.SKIPPED_INDEX_COUNT);
    assertThat(venue.getMetadata().getOrigins())
        .extracting(origin -> origin.end().offset())
        .containsExactly(10L, 10L);
    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 30));
    // Only the continuation is stored again, and its content is unchanged.
    removedObjects.keySet().retainAll(venue.getObjects().keySet());
    assertThat(removedObjects)
        .hasSize(1)
        .allSatisfy((key, content) -> assertThat(venue.getObjects().get(key)).isEqualTo(content));
    assertThat(venue.restoreAs("new", GapPolicy.FAIL).readRecords(0))
        .isEqualTo(listRecords("old", 0, 30));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsTheOriginAfterFailedUploadsOfTheContinuation(boolean isAcceptanceRepeated)
      throws IOException {
    Runnable backup = backUpAndAddOrigin(/* objectCount= */ 0);
    venue.failRequests((method, key) -> method.equals("put") && ObjectKey.parse(key).isPresent());
    removeObjects(key -> key.start().index() > Origin.SKIPPED_INDEX_COUNT);
    venue.startOnBackup(backup);
    venue.cluster.runFor(ofSeconds(15));
    assertThat(venue.getMetadata().needsArchiveAdoption()).isFalse();
    assertThat(venue.getMetadata().isLossAccepted()).isTrue();

    if (isAcceptanceRepeated) {
      venue.startOnBackup(backup);
    }
    venue.failRequests((_, _) -> false);
    venue.appendObjects(venue.openProducer("gateway"), 1);

    assertThat(venue.getMetadata().getOrigins()).hasSize(2);
    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 20));
  }

  @Test
  void waitsForTheOnlyCheckpointUntilItsObjectIsPutBack() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    expireRecordsUpToOffset20();
    Map<String, byte[]> objects = new TreeMap<>(venue.getObjects());
    objects.keySet().removeIf(key -> ObjectKey.parse(key).isEmpty());
    removeObjects(_ -> true);

    venue.startOnBackup(backup);
    venue.cluster.runFor(ofSeconds(15));
    assertThat(venue.getMetadata().isLossAccepted()).isTrue();
    venue.createStream("quotes");
    venue.getObjects().putAll(objects);

    venue.appendObjects(venue.openProducer("gateway"), 1);
    assertThat(venue.readRecords(20)).isEqualTo(listRecords("old", 20, 30));
  }

  @Test
  void reusesNoOffsetOfALostLastObject() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    venue.appendObjects(venue.openProducer("gateway"), 2);

    startOnBackupWithoutObjects(backup, key -> key.end().offset() == 30);
    venue.cluster.runFor(ofSeconds(15));

    assertThat(venue.getMetadata().getOrigins()).noneMatch(origin -> origin.end().offset() < 30);
    assertThat(venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems())
        .anyMatch(problem -> problem.description().contains("records from offset 20 to 29"));

    venue.getObjects().putAll(removedObjects);
    venue.appendObjects(venue.openProducer("gateway"), 1);

    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 40));
  }

  @Test
  void reusesNoOffsetOfALostLastObjectThatTheOwnerHasDetected() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    venue.appendObjects(venue.openProducer("gateway"), 2);
    // Brokers refuse a bucket without the cluster's latest object, so another stream stores that.
    venue.waitForResult(venue.client.openProducerAsync("trades", "auditor"));
    venue.cluster.runFor(ofSeconds(7));
    removeObjects(key -> key.end().offset() == 30);
    assertThatThrownBy(() -> venue.readRecords(20)).hasMessageContaining("offsets 20 to 29");
    venue.cluster.waitUntil(
        "a new checkpoint",
        TIMEOUT,
        () -> parseKeys().stream().anyMatch(key -> key.start().offset() == 30));

    acceptBackup(backup, /* expectedEndOffset= */ 30);

    assertThat(new Operator(venue.cluster, "a").waitForProblem("history_unreadable").description())
        .contains("offsets 20 to 29");
    venue.getObjects().putAll(removedObjects);
    venue.appendObjects(venue.openProducer("gateway"), 1);
    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 40));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void waitsForAnObjectThatIsLostWithItsMarkerSoonAfterItsOffload(int objectCount)
      throws IOException {
    // With small WAL files, each trim frees one, which writes the manifest anyway.
    venue =
        new ArchiveCluster(
            ClusterConfig.DEFAULT.withStorage(4 << 20, StorageConfig.NO_SPILL_LIMIT));
    Runnable backup = backUpAndReplaceSegment();
    venue.appendObjects(venue.openProducer("gateway"), objectCount);
    long endOffset = venue.getMetadata().offloadedOffset();
    venue.cluster.runFor(ofMillis(100));
    venue.cluster.getServers().forEach(ServerHost::kill);
    removeObjects(key -> key.end().offset() == endOffset);
    venue.getObjects().keySet().removeIf(key -> key.startsWith(".watermarks/"));

    venue.startOnBackup(backup);
    venue.cluster.runFor(ofSeconds(15));

    assertThat(venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems())
        .anyMatch(problem -> problem.description().contains(" to %d.".formatted(endOffset - 1)));
  }

  /** Of the other targets, one has missed the last watermark, and one has lost its disk. */
  @Test
  void waitsForALostObjectWhoseWatermarkOnlyALateTargetHas() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, 1);
    venue.cluster.getServer("target-a1").kill();
    venue.appendObjects(producer, 1);
    venue.cluster.runFor(ofSeconds(7));
    venue.cluster.getServers().forEach(ServerHost::kill);
    venue.cluster.getServer("target-b1").replaceMachine();
    venue.cluster.getServer("target-b1").start();
    removeObjects(key -> key.end().offset() == 30);
    venue.getObjects().keySet().removeIf(key -> key.startsWith(".watermarks/"));
    ServerHost lateTarget = venue.cluster.getServer("target-c1");

    venue.startOnBackup(backup);
    lateTarget.kill();
    venue.cluster.runFor(ofSeconds(20));
    lateTarget.start();
    venue.cluster.runFor(ofSeconds(20));

    assertThat(venue.getMetadata().getOrigins()).isEmpty();
    assertThat(venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems())
        .anyMatch(problem -> problem.description().contains("records from offset 20 to 29"));
  }

  @Test
  void endsBeforeALostLastObjectOnceItsMarkersAreDeleted() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    venue.appendObjects(venue.openProducer("gateway"), 2);
    startOnBackupWithoutObjects(backup, key -> key.end().offset() == 30);
    venue.cluster.runFor(ofSeconds(15));
    assertThat(venue.getMetadata().isLossAccepted()).isTrue();

    venue.getObjects().keySet().removeIf(key -> key.startsWith(".watermarks/old/0000000001/"));
    venue.appendObjects(venue.openProducer("gateway"), 1);

    assertThat(venue.getMetadata().getOrigins().getLast().end().offset()).isEqualTo(20);
  }

  /** The last checkpoint precedes the offload, and fewer than 16 objects follow the lost one. */
  @Test
  void keepsAShortOffloadedBacklogAfterALostObject() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    offloadBacklog(/* recordCount= */ 10);
    removeObjects(key -> key.start().offset() <= 15 && key.end().offset() > 15);

    acceptBackup(backup, /* expectedEndOffset= */ 20);
  }

  /** SeaweedFS counts delete markers toward a page, and then reports no truncation. */
  @Test
  @SuppressWarnings("unchecked")
  void keepsRecordsAfterAPageThatIsFalselyComplete() throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    venue.appendObjects(venue.openProducer("gateway"), 5);
    for (ServerHost broker : venue.cluster.getServers(BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              (ObjectStore)
                  Proxy.newProxyInstance(
                      ObjectStore.class.getClassLoader(),
                      new Class<?>[] {ObjectStore.class},
                      (_, method, arguments) -> {
                        if (method.getName().equals("list")
                            && (int) arguments[2] == ASSESSMENT_PAGE_KEY_COUNT) {
                          var onPage = (Consumer<Page>) arguments[3];
                          arguments[3] = (Consumer<Page>) page -> onPage.accept(endEarly(page));
                        }
                        return method.invoke(store, arguments);
                      }));
    }

    acceptBackup(backup, /* expectedEndOffset= */ 60);
  }

  @Test
  void verifiesRecordsAfterAPageThatIsFalselyComplete() {
    venue.appendObjects(venue.openProducer("gateway"), 5);
    var bucket =
        new MapBucket(venue.getObjects()) {
          @Override
          public synchronized Page listPage(String prefix, String startAfter) {
            return endEarly(super.listPage(prefix, startAfter));
          }
        };

    assertThat(bucket.verifyCluster("old"))
        .singleElement()
        .returns(STREAM, StreamReport::name)
        .returns(50L, StreamReport::endOffset);
  }

  private static Page endEarly(Page page) {
    return new Page(page.objects().stream().limit(2).toList(), /* isTruncated= */ false);
  }

  /**
   * Removes the objects while the servers are stopped. A running owner can detect the loss of the
   * last one and upload a new checkpoint, after which the stream has no lost tail.
   */
  private void startOnBackupWithoutObjects(Runnable backup, Predicate<ObjectKey> filter)
      throws IOException {
    venue.startOnBackup(
        () -> {
          backup.run();
          removeObjects(filter);
        });
  }

  private void startSoleStreamWithoutItsFirstObjects() throws IOException {
    venue.appendObjects(venue.openProducer("gateway"), 1);
    Runnable backup = backUpControllers(venue.cluster);
    venue.restartBrokers();
    expireRecordsUpToOffset20();
    venue.appendObjects(venue.openProducer("gateway"), 2);
    venue.startOnBackup(backup);
    removeObjects(key -> key.end().offset() <= 30);
    venue.getObjects().keySet().removeIf(key -> key.startsWith(".offloads/"));
  }

  private Runnable backUpAndAddOrigin(int objectCount) throws IOException {
    Runnable backup = backUpAndReplaceSegment();
    acceptBackup(backup, /* expectedEndOffset= */ 10);
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, objectCount);
    venue.waitForResult(producer.closeAsync());
    venue.cluster.runFor(ofSeconds(7));
    return backup;
  }

  private void assertResumedAt(long endOffset) {
    assertThat(venue.getMetadata().isTakeoverComplete()).isTrue();
    assertThat(venue.getMetadata().getOrigins().getLast().end().offset()).isEqualTo(endOffset);
  }

  private void offloadBacklog(int recordCount) {
    setObjectStorePartitioned(true);
    Producer producer = venue.openProducer("gateway");
    for (int count = 0; count < recordCount; count++) {
      venue.waitForResult(producer.appendRecordAsync(new byte[4 << 10]));
    }
    venue.cluster.runFor(ofSeconds(7));
    setObjectStorePartitioned(false);
    venue.cluster.waitUntil(
        "offload", TIMEOUT, () -> venue.getMetadata().offloadedOffset() == 10 + recordCount);
  }

  private void expireRecordsUpToOffset20() {
    venue.appendObjects(venue.openProducer("gateway"), 1);
    venue.expireAllRecords();
  }

  /** The backup names no segment with the later entries, so the targets cannot fill a gap. */
  private Runnable backUpAndReplaceSegment() {
    venue.appendObjects(venue.openProducer("gateway"), 1);
    // The cluster's latest object identifies the bucket, so it belongs to a stream that loses none.
    venue.createStream("trades");
    venue.waitForResult(venue.client.openProducerAsync("trades", "matcher"));
    venue.cluster.runFor(ofSeconds(7));
    Runnable backup = backUpControllers(venue.cluster);
    venue.restartBrokers();
    return backup;
  }

  private void setObjectStorePartitioned(boolean isPartitioned) {
    venue.cluster.getServers(BROKER).forEach(host -> host.setObjectStorePartitioned(isPartitioned));
  }

  private List<ObjectKey> parseKeys() {
    return venue.getObjects().keySet().stream()
        .flatMap(key -> ObjectKey.parse(key).stream())
        .toList();
  }

  private void removeObjects(Predicate<ObjectKey> filter) {
    List<ObjectKey> keys =
        parseKeys().stream().filter(key -> key.streamId() == 1).filter(filter).toList();
    assertThat(keys).isNotEmpty();
    keys.forEach(
        key -> removedObjects.put(key.toString(), venue.getObjects().remove(key.toString())));
  }

  private void acceptBackup(Runnable backup, long expectedEndOffset) throws IOException {
    venue.startOnBackup(backup);
    venue.cluster.runFor(ofSeconds(15));
    assertThat(venue.getMetadata().getGeneration()).isEqualTo(1);
    assertThat(venue.waitForResult(venue.client.getEndOffsetAsync(STREAM)))
        .isEqualTo(expectedEndOffset);
  }
}
