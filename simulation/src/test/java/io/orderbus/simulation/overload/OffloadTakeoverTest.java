package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectKey;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.simulation.history.StreamHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The offload of a busy stream across a change of owner. The tail cache lasts about 1 s. */
final class OffloadTakeoverTest {
  private static final long BYTES_PER_SECOND = 10_000_000;

  private final OverloadCluster load =
      new OverloadCluster(PeakCluster.CONFIG.withNodesPerZone(1, 1), 1, 3);
  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.getStreams().getFirst();
  private final ServerHost firstOwner = cluster.getOwner(stream);

  @BeforeEach
  void startLoad() {
    load.setTotalRate(BYTES_PER_SECOND);
    load.runForSeconds(3);
  }

  @Test
  void newOwnerContinuesAfterThePreviousOwnersObjects() {
    long storedIndex = findAdjoiningEndIndex();
    assertThat(storedIndex).isGreaterThan(cluster.getMetadata(stream).offloadedIndex() + 1);
    firstOwner.kill();
    waitForTakeover();
    TrafficCounter traffic = new TrafficCounter(cluster);
    List<ObjectKey> uploads = new ArrayList<>();
    cluster.getObjectStore().setPutObserver(key -> ObjectKey.parse(key).ifPresent(uploads::add));

    waitForOffload();

    assertThat(uploads).isNotEmpty().allMatch(key -> key.start().index() >= storedIndex);
    assertThat(traffic.getTraffic(flow -> flow.messageType() == EntriesRead.class).byteCount())
        .isZero();
  }

  /** As if the new owner's listing had reached another server behind the endpoint. */
  @Test
  void watermarkPassesNoObjectThatOnlyTheListingShowed() {
    firstOwner.kill();
    waitForTakeover();
    long watermarkIndex = cluster.getMetadata(stream).offloadedIndex();
    long listedIndex = findAdjoiningEndIndex();
    cluster.runFor(ofMillis(230));
    assertThat(cluster.getMetadata(stream).offloadedIndex()).isEqualTo(watermarkIndex);
    List<ObjectKey> lostKeys =
        listKeys().stream()
            .filter(key -> key.start().index() > watermarkIndex && key.end().index() <= listedIndex)
            .toList();
    assertThat(lostKeys).isNotEmpty();
    lostKeys.forEach(key -> cluster.getObjectStore().getObjects().remove(key.toString()));

    waitForOffload();

    assertThat(findAdjoiningEndIndex()).isGreaterThan(cluster.getMetadata(stream).offloadedIndex());
  }

  @Test
  void offloadStartsAlthoughTheListingHangs() {
    cluster.getObjectStore().setFault(Fault.HANG, 1);
    firstOwner.kill();
    waitForTakeover();
    cluster.runFor(ofMillis(100));
    cluster.getObjectStore().setFault(Fault.NONE, 0);
    int[] uploadCount = {0};
    cluster
        .getObjectStore()
        .setPutObserver(key -> ObjectKey.parse(key).ifPresent(_ -> uploadCount[0]++));

    cluster.waitUntil("an upload", ofSeconds(1), () -> uploadCount[0] > 0);
  }

  private void waitForTakeover() {
    cluster.waitUntil(
        "the takeover",
        ofSeconds(1),
        () ->
            cluster.getOwner(stream) != firstOwner
                && cluster.getMetadata(stream).isTakeoverComplete());
  }

  private void waitForOffload() {
    long endOffset = stream.getKnownEndOffset();
    cluster.waitUntil(
        "the offload",
        ofSeconds(10),
        () -> cluster.getMetadata(stream).offloadedOffset() >= endOffset);
  }

  private List<ObjectKey> listKeys() {
    return cluster.getObjectStore().getObjects().keySet().stream()
        .map(ObjectKey::parse)
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the index after the objects that hold every entry from the first on. */
  private long findAdjoiningEndIndex() {
    long endIndex = 1;
    for (ObjectKey key : listKeys()) {
      if (key.start().index() <= endIndex) {
        endIndex = Math.max(endIndex, key.end().index());
      }
    }
    return endIndex;
  }
}
