package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.SnapshotObjects;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work that must not wait for a deletion, a broker or an object that it does not need. */
final class BlockedDeletionTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Producer producer = venue.openProducer("gateway");

  @Test
  void deletesStreamWhileTheFirstBrokerLacksTheObjectStore() {
    venue.appendObjects(producer, 1);
    cluster.getServers(Role.BROKER).getFirst().setObjectStorePartitioned(true);

    venue.waitForResult(venue.client.getAdmin().deleteStreamAsync(STREAM));
    cluster.runFor(ofSeconds(2));

    assertThat(venue.getObjects()).containsKey(StreamDescriptor.formatTombstoneKey("old", 1));
    cluster.waitUntil(
        "the deletion", ofSeconds(15), () -> venue.listKeys().isEmpty() && !venue.hasMarkerCopy());
  }

  @Test
  void storesEveryTombstoneWhileDeletionsAreRefused() {
    refuseDeletions();
    for (int index = 0; index < 20; index++) {
      venue.createStream("stream-" + index);
    }
    cluster.runFor(ofSeconds(3));

    for (int index = 0; index < 20; index++) {
      venue.waitForResult(venue.client.getAdmin().deleteStreamAsync("stream-" + index));
    }
    cluster.runFor(ofSeconds(3));

    assertThat(venue.verifyBucket()).extracting(StreamReport::name).containsExactly(STREAM);
  }

  @Test
  void acceptsLossWhileDeletionsAreRefused() {
    refuseDeletions();
    venue.appendObjects(producer, 1);
    venue.expireAllRecords();

    venue.acceptLossOfAllDisks();

    assertThat(venue.openProducer("gateway").getInitialPosition().lastSequence()).isEqualTo(10);
  }

  @Test
  void acceptsLossWhileTheLastRecordIsArchived() {
    venue.appendObjects(producer, 1);
    String key = venue.listKeys().getLast().toString();
    venue.openProducer("matcher");
    cluster.runFor(ofSeconds(10));
    cluster.getObjectStore().getArchivedKeys().add(key);

    venue.acceptLossOfAllDisks();

    assertThat(venue.openProducer("gateway").getInitialPosition().lastSequence()).isEqualTo(10);
  }

  @Test
  void reportsNoProblemOnceAMissingObjectIsBackWhileDeletionsAreRefused() {
    refuseDeletions();
    venue.appendObjects(producer, 3);
    String key = venue.listKeys().get(venue.listKeys().size() - 2).toString();
    byte[] content = venue.getObjects().remove(key);
    venue.restartBrokers();
    cluster.waitUntil(
        "a finding's marker",
        ArchiveCluster.TIMEOUT,
        () -> venue.getObjects().keySet().stream().anyMatch(k -> k.startsWith(".unreadable/")));

    venue.getObjects().put(key, content);
    cluster.runFor(ofSeconds(30));

    assertThat(venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems())
        .isEmpty();
  }

  @Test
  void leavesNoKeyAmongTheClaimsOrDescriptorsWhileDeletionsAreRefused() {
    refuseDeletions();
    venue.setRetention(ofSeconds(5));
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendObjects(matcher, 3);
    new SnapshotCluster(venue).storeSnapshot(matcher, 30, SnapshotCluster.createContent(1, 100));
    var claims = venue.getObjects().subMap(".incarnations/", ".incarnations/~");
    int claimCount = claims.size();

    venue.appendObjects(matcher, 5);
    cluster.runFor(ofSeconds(20));

    assertThat(venue.getStartOffset()).isPositive();
    assertThat(claims).hasSize(claimCount);
    assertThat(venue.getObjects().subMap("old/streams/", "old/streams/~").keySet())
        .allMatch(key -> StreamDescriptor.parseStreamId(key).isPresent());
  }

  /** Refused deletions keep every temporary key, so the bucket shows all that ever existed. */
  @Test
  @ExpectedToFail(
      value = "One listing must show the objects and a copy of the marker",
      withExceptions = AssertionError.class)
  void storesNoTemporaryKeyAmongAStreamsObjects() {
    refuseDeletions();

    venue.appendObjects(producer, 1);

    assertThat(venue.getObjects().subMap("old/0000000001/", "old/0000000001/~").keySet())
        .allMatch(key -> ObjectKey.parse(key).isPresent());
  }

  @Test
  void verifiesABucketWithALeftoverCopyAmongTheSnapshotMarkers() {
    venue.appendObjects(producer, 1);
    String markerKey = SnapshotObjects.Marker.DELETION.formatKey("old", 1, 0);

    venue.getObjects().put(markerKey + "." + "0".repeat(32) + ".claim", new byte[17]);

    assertThat(venue.verifyBucket()).isNotEmpty().flatMap(StreamReport::problems).isEmpty();
  }

  @Test
  void verifiesABucketWithALeftoverCopyAmongTheManifests() {
    venue.appendObjects(producer, 1);
    String manifestKey = SnapshotObjects.formatManifestKey("old", 1, 0);

    venue.getObjects().put(manifestKey + "." + "0".repeat(32) + ".claim", new byte[17]);

    assertThat(venue.verifyBucket()).isNotEmpty().flatMap(StreamReport::problems).isEmpty();
  }

  @SuppressWarnings("unchecked")
  private void refuseDeletions() {
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              (ObjectStore)
                  Proxy.newProxyInstance(
                      ObjectStore.class.getClassLoader(),
                      new Class<?>[] {ObjectStore.class},
                      (_, method, arguments) -> {
                        if (!method.getName().equals("delete")) {
                          return method.invoke(store, arguments);
                        }
                        var onFailure = (Consumer<RuntimeException>) arguments[2];
                        broker
                            .getEventLoop()
                            .execute(
                                () -> onFailure.accept(new IllegalStateException("AccessDenied")));
                        return null;
                      }));
    }
    venue.restartBrokers();
  }
}
