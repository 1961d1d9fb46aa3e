package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.recovery.BucketVerifier.StreamReport;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.random.BucketCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "The put of a descriptor is not confirmed in the cluster's bucket",
      withExceptions = AssertionError.class)
  void deletesNoExpiredObjectWhileOnlyTheCopyHasTheDescriptor() {
    archive.appendObjects(archive.openProducer("gateway"), 2);
    redirectDescriptorPutsToCopy();

    archive.expireAllRecords();

    assertThat(archive.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The put of a tombstone is not confirmed in the cluster's bucket",
      withExceptions = AssertionError.class)
  void deletesNoObjectWhileOnlyTheCopyHasTheTombstone() {
    archive.appendObjects(archive.openProducer("gateway"), 2);
    redirectDescriptorPutsToCopy();
    List<ObjectKey> keys = archive.listKeys();

    archive.waitForResult(archive.client.getAdmin().deleteStreamAsync(ArchiveCluster.STREAM));
    cluster.runFor(ofSeconds(10));

    assertThat(archive.listKeys()).containsAll(keys);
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
    archive.redirectRequests(
        other,
        (method, key) -> method.equals("put") && StreamDescriptor.parseStreamId(key).isPresent());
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
