package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.random.BucketCheck;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** The brokers' endpoint sends each request to the cluster's server or a second one, at random. */
final class AlternatingEndpointTest {
  private static final int STREAM_COUNT = 6;

  private final ArchiveCluster archive = new ArchiveCluster();
  private final SimulatedCluster cluster = archive.cluster;
  private final InMemoryObjectStore other = cluster.createObjectStore();
  private final Random random = new Random(1);
  private boolean isAlternating;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesNoObjectThatOnlyAnEmptyServerGot(boolean hasOffloaded) {
    cluster.runFor(ofSeconds(3));
    if (hasOffloaded) {
      archive.appendObjects(archive.openProducer("gateway"), 1);
    }

    appendWhileAlternating(/* hasRetention= */ false);

    assertThat(other.getObjects().keySet()).anyMatch(key -> ObjectKey.parse(key).isPresent());
    assertThat(archive.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
  }

  @Test
  void keepsTheCheckpointAtTheRetainedStart() {
    archive.appendObjects(archive.openProducer("gateway"), 1);
    List<String> lostKeys = new ArrayList<>();
    cluster
        .getObjectStore()
        .setDeletionObserver(
            text ->
                ObjectKey.parse(text)
                    .filter(key -> !hasRetainedStart(key.streamId()))
                    .ifPresent(_ -> lostKeys.add(text)));

    appendWhileAlternating(/* hasRetention= */ true);

    assertThat(lostKeys).isEmpty();
  }

  /** No response tells two equal servers apart, so either may become the cluster's bucket. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void keepsAllCountedObjectsInTheBucketOrAllInItsCopy(int seed) {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    archive.appendObjects(archive.openProducer("gateway"), 1);
    other.getObjects().putAll(archive.getObjects());

    List<Producer> producers = appendWhileAlternating(archive, other, /* hasRetention= */ false);

    if (!BucketCheck.hasCountedObjects(cluster, archive.getObjects())) {
      assertThat(BucketCheck.hasCountedObjects(cluster, other.getObjects()))
          .as("the copy has all counted objects")
          .isTrue();
      assertThat(archive.listWrongBucketNodeIds()).hasSize(3);
      other.getObjects().forEach(archive.getObjects()::putIfAbsent);
    }
    waitForOffload(archive, producers);
    assertThat(archive.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
  }

  @Test
  void deletesNoExpiredObjectWhileOnlyTheCopyHasTheDescriptor() {
    archive.appendObjects(archive.openProducer("gateway"), 2);
    redirectDescriptorPutsToCopy();

    archive.expireAllRecords();

    assertThat(archive.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
  }

  @Test
  void deletesNoObjectWhileOnlyTheCopyHasTheTombstone() {
    archive.appendObjects(archive.openProducer("gateway"), 2);
    redirectDescriptorPutsToCopy();
    List<ObjectKey> keys = archive.listKeys();

    archive.waitForResult(archive.client.getAdmin().deleteStreamAsync(ArchiveCluster.STREAM));
    cluster.runFor(ofSeconds(10));

    assertThat(archive.listKeys()).containsAll(keys);
  }

  @Test
  void advancesNoWatermarkWhileOnlyAnotherServerHasTheStreamsName() {
    AtomicBoolean isMisrouted = new AtomicBoolean(true);
    archive.redirectRequests(
        other, (method, key) -> isMisrouted.get() && isDescriptorPut(method, key));
    archive.createStream("quotes");
    Producer producer = archive.waitForResult(archive.client.openProducerAsync("quotes", "feed"));
    archive.waitForResult(producer.appendRecordAsync(new byte[1]));
    BooleanSupplier isOffloaded =
        () -> cluster.getMetadata().findStream("quotes").orElseThrow().offloadedIndex() > 0;

    cluster.runFor(ofSeconds(15));
    assertThat(isOffloaded.getAsBoolean()).isFalse();

    isMisrouted.set(false);
    cluster.waitUntil("offload", TIMEOUT, isOffloaded);
    assertThat(archive.verifyBucket()).extracting(StreamReport::name).contains("quotes");
  }

  @Test
  void restoresASnapshotWhoseFirstManifestReachedAnotherServer() {
    archive.redirectRequests(
        other,
        (method, key) ->
            method.equals("put") && key.contains("/manifest-") && other.getObjects().isEmpty());
    byte[] content = SnapshotCluster.createContent(1, 100);
    Producer matcher = archive.openProducer(SnapshotCluster.MATCHER);
    archive.appendRecords(matcher, 10);

    new SnapshotCluster(archive).storeSnapshot(matcher, 5, content);

    assertThat(other.getObjects()).isNotEmpty();
    var restored = new SnapshotCluster(archive.restoreAs("new", GapPolicy.FAIL));
    assertThat(restored.listSnapshots()).hasSize(1);
    assertThat(restored.loadContent()).isEqualTo(content);
  }

  /** The copy has the current generation, so only a new one makes it the cluster's bucket. */
  @Test
  void deletesNoObjectFromAServerThatCanStillWinWithoutTheTombstone() {
    archive.appendObjects(archive.openProducer("gateway"), 2);
    AtomicBoolean isMisrouted = new AtomicBoolean();
    archive.redirectRequests(
        other,
        (method, key) ->
            isMisrouted.get() && !method.equals("delete") && !key.equals("old/0000000001"));
    other.getObjects().putAll(archive.getObjects());
    isMisrouted.set(true);

    archive.waitForResult(archive.client.getAdmin().deleteStreamAsync(ArchiveCluster.STREAM));
    cluster.waitUntil("the deletion", TIMEOUT, () -> archive.listKeys().isEmpty());

    assertThat(hasCurrentGeneration(archive.getObjects())).isFalse();
    assertThat(hasCurrentGeneration(other.getObjects())).isTrue();
    assertThat(other.getObjects()).containsKey(StreamDescriptor.formatTombstoneKey("old", 1));
  }

  /**
   * The bucket is copied after the generation of one upload, and before a second upload ends. The
   * copy then gets the next generation.
   */
  @Test
  void countsNoUploadThatACopyFromDuringItsConfirmationLacks() {
    Producer producer = archive.openProducer("gateway");
    archive.appendObjects(producer, 1);
    List<Runnable> heldUploads = new ArrayList<>();
    AtomicBoolean isHolding = new AtomicBoolean();
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store -> copyBeforeListing(broker, store, isHolding, heldUploads));
    }
    archive.restartBrokers();
    cluster.runFor(ofSeconds(10));
    isHolding.set(true);
    for (int count : List.of(1, 2)) {
      archive.appendRecords(producer, 10);
      cluster.waitUntil("an upload", TIMEOUT, () -> heldUploads.size() >= count);
    }

    heldUploads.removeFirst().run();
    cluster.runFor(ofSeconds(10));

    assertThat(hasCurrentGeneration(archive.getObjects())).isFalse();
    assertThat(hasCurrentGeneration(other.getObjects())).isTrue();
    assertThat(BucketCheck.hasCountedObjects(cluster, other.getObjects())).isTrue();
  }

  @Test
  void passesNoObjectThatOnlyAnEmptyServerGotWithPagesOfOneKey() {
    cluster.getObjectStore().setMaxPageKeyCount(1);
    other.setMaxPageKeyCount(1);

    passesNoObjectThatOnlyAnEmptyServerGot(/* hasOffloaded= */ true);
  }

  @Test
  void storesNoVoteInAnEmptyServerThatJoinsTheEndpointAfterTheElection() {
    ArchiveCluster venue = ArchiveCluster.startWithoutStream();
    InMemoryObjectStore secondStore = venue.cluster.createObjectStore();
    routeRequests(venue, secondStore, () -> isAlternating && random.nextBoolean());
    venue.cluster.runFor(ofSeconds(5));

    isAlternating = true;
    venue.cluster.runFor(ofSeconds(60));

    assertThat(secondStore.getObjects().keySet()).noneMatch(key -> key.contains(".vote-"));
  }

  @Test
  void passesNoObjectThatOnlyASecondElectedServerGot() {
    ArchiveCluster venue = ArchiveCluster.startWithoutStream();
    InMemoryObjectStore secondStore = venue.cluster.createObjectStore();
    AtomicBoolean isMisrouted = new AtomicBoolean();
    routeRequests(venue, secondStore, isMisrouted::get);
    isMisrouted.set(true);
    venue.cluster.runFor(ofSeconds(25));
    isMisrouted.set(false);
    venue.createStream(ArchiveCluster.STREAM);
    venue.appendObjects(venue.openProducer("gateway"), 1);

    waitForOffload(venue, appendWhileAlternating(venue, secondStore, /* hasRetention= */ false));

    assertThat(
            secondStore.getObjects().keySet().stream()
                .flatMap(text -> ObjectKey.parse(text).stream()))
        .filteredOn(
            key ->
                key.start().index()
                    <= venue
                        .cluster
                        .getMetadata()
                        .findStream(key.streamId())
                        .orElseThrow()
                        .offloadedIndex())
        .filteredOn(key -> !hasEntry(venue, key.streamId(), key.start().index()))
        .as("objects below a watermark that only the second server has")
        .isEmpty();
  }

  /** Copies the bucket to {@code other}, which then gets all puts of descriptors and tombstones. */
  private void redirectDescriptorPutsToCopy() {
    other.getObjects().putAll(archive.getObjects());
    archive.redirectRequests(other, AlternatingEndpointTest::isDescriptorPut);
  }

  private static boolean isDescriptorPut(String method, String key) {
    return method.equals("put") && StreamDescriptor.parseStreamId(key).isPresent();
  }

  private boolean hasCurrentGeneration(Map<String, byte[]> objects) {
    var generation = cluster.getMetadata().getBucketGeneration();
    return objects.containsKey(
        "old/-generations/%019d-%016x".formatted(generation.number(), generation.nonce()));
  }

  /**
   * Holds uploads until the proof of a listing starts. Then it copies the bucket to {@code other},
   * lets the uploads end before that proof continues, and sends new generations to the copy.
   */
  private ObjectStore copyBeforeListing(
      ServerHost broker, ObjectStore store, AtomicBoolean isHolding, List<Runnable> heldUploads) {
    ObjectStore copy = other.connect(broker.getEventLoop());
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              String destinationKey =
                  method.getName().equals("copy") ? arguments[1].toString() : "";
              Runnable request = () -> ReflectionSupport.invokeMethod(method, store, arguments);
              if (isHolding.get()
                  && method.getName().equals("put")
                  && ObjectKey.parse(arguments[0].toString()).isPresent()) {
                heldUploads.add(request);
              } else if (isHolding.get() && destinationKey.endsWith(".claim")) {
                isHolding.set(false);
                other.getObjects().putAll(archive.getObjects());
                heldUploads.forEach(Runnable::run);
                broker.getEventLoop().schedule(Duration.ofMillis(250).toNanos(), request);
              } else {
                boolean isForCopy =
                    !other.getObjects().isEmpty() && destinationKey.contains("/-generations/");
                return method.invoke(isForCopy ? copy : store, arguments);
              }
              return null;
            });
  }

  private static void routeRequests(
      ArchiveCluster archive, InMemoryObjectStore other, BooleanSupplier isOtherSelected) {
    for (ServerHost broker : archive.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store -> other.shareEndpoint(store, broker.getEventLoop(), isOtherSelected));
    }
    archive.restartBrokers();
  }

  private boolean hasRetainedStart(int streamId) {
    long index =
        cluster.getMetadata().findStream(streamId).orElseThrow().getRetainedStart().index();
    return hasEntry(archive, streamId, index);
  }

  private static boolean hasEntry(ArchiveCluster archive, int streamId, long index) {
    return archive.getObjects().keySet().stream()
        .flatMap(text -> ObjectKey.parse(text).stream())
        .anyMatch(
            key ->
                key.streamId() == streamId
                    && key.start().index() <= index
                    && index < key.end().index());
  }

  private void appendWhileAlternating(boolean hasRetention) {
    waitForOffload(archive, appendWhileAlternating(archive, other, hasRetention));
  }

  /** Appends to new streams for 60 s of the fault and 10 s after it. */
  private List<Producer> appendWhileAlternating(
      ArchiveCluster archive, InMemoryObjectStore other, boolean hasRetention) {
    SimulatedCluster cluster = archive.cluster;
    routeRequests(archive, other, () -> isAlternating && random.nextBoolean());
    isAlternating = true;
    List<Producer> producers = new ArrayList<>();
    for (int index = 0; index < STREAM_COUNT; index++) {
      String name = "stream-" + index;
      archive.createStream(name);
      if (hasRetention) {
        archive.waitForResult(archive.client.getAdmin().setRetentionAsync(name, ofSeconds(1)));
      }
      producers.add(archive.waitForResult(archive.client.openProducerAsync(name, "gateway")));
    }
    for (int second = 0; second < 70; second++) {
      isAlternating = second < 60;
      producers.forEach(producer -> archive.waitForResult(producer.appendRecordAsync(new byte[1])));
      cluster.runFor(ofSeconds(1));
    }
    return producers;
  }

  private static void waitForOffload(ArchiveCluster archive, List<Producer> producers) {
    SimulatedCluster cluster = archive.cluster;
    for (Producer producer : producers) {
      cluster.waitUntil(
          "offload",
          TIMEOUT,
          () ->
              cluster
                      .getMetadata()
                      .findStream(producer.getStreamId())
                      .orElseThrow()
                      .offloadedOffset()
                  == 70);
    }
  }
}
