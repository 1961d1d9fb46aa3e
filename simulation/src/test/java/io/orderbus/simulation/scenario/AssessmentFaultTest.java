package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads or uploads fail while an owner assesses an accepted loss. Only target c keeps its disk. */
final class AssessmentFaultTest {
  private static final Duration TIMEOUT = ofSeconds(30);

  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "c");

  /** The first upload of each key is acknowledged, but reaches another bucket. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsMisroutedCopyOfCheckpoint(boolean isObjectListed) {
    venue.waitForOffload();
    venue.getProducers().forEach(RecordingProducer::stopLoad);
    venue.runFor(ofSeconds(7));
    // The cluster's latest object identifies the bucket, so it belongs to another stream.
    cluster.createStream("trades");
    venue.runFor(ofSeconds(7));
    StreamMetadata stream = venue.getMetadata();
    Map<String, byte[]> objects = cluster.getObjectStore().getObjects();
    String watermarkKey =
        objects.keySet().stream()
            .flatMap(key -> ObjectKey.parse(key).stream())
            .filter(key -> key.streamId() == stream.streamId())
            .filter(key -> key.end().index() == stream.offloadedIndex() + 1)
            .findFirst()
            .orElseThrow()
            .toString();
    loseTwoDisks();
    if (isObjectListed) {
      cluster.getObjectStore().corruptObject(watermarkKey, 100);
    } else {
      objects.remove(watermarkKey);
    }
    Set<String> seenKeys = new HashSet<>(objects.keySet());
    cluster
        .getObjectStore()
        .setPutObserver(
            key -> {
              if (ObjectKey.parse(key).isPresent() && seenKeys.add(key)) {
                objects.remove(key);
              }
            });

    acceptLoss();

    verifyNoRecordIsLost();
  }

  @Test
  void keepsOwnerWhileOnlyHolderCannotReadAnEntry() {
    acceptLossWhileReadsFail();
    int epoch = venue.getMetadata().epoch();

    venue.runFor(ofSeconds(40));

    assertThat(venue.getMetadata().isLossAccepted()).isTrue();
    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
    venue.getTarget("c").getDisk().setFailedReads((_, _) -> false);
    verifyNoRecordIsLost();
  }

  @Test
  void replacesOwnerThatLosesTheHolderOfAnUnreadableEntry() {
    acceptLossWhileReadsFail();
    ServerHost owner = venue.getOwner();

    venue.network.cutBothWays(owner::equals, venue.getTarget("c")::equals);

    cluster.waitUntil("a new owner", ofSeconds(35), () -> !venue.getOwner().equals(owner));
  }

  @Test
  void replacesOwnerThatLosesTheObjectStoreWhileAnEntryIsUnreadable() {
    acceptLossWhileReadsFail();
    ServerHost owner = venue.getOwner();

    owner.getObjectStoreClient().setPartitioned(true);

    cluster.waitUntil("a new owner", ofSeconds(40), () -> !venue.getOwner().equals(owner));
  }

  private void acceptLossWhileReadsFail() {
    loseTwoDisks();
    venue.getTarget("c").getDisk().setFailedReads((_, _) -> true);
    acceptLoss();
    venue.runFor(ofSeconds(2));
  }

  private void loseTwoDisks() {
    LoadedCluster.restartHost(venue.getOwner());
    for (String zone : List.of("a", "b")) {
      venue.getTarget(zone).replaceMachine();
      venue.getTarget(zone).start();
    }
    operator.waitForProblem("stream_data_missing");
  }

  private void acceptLoss() {
    cluster.expectEnd(venue.stream);
    operator.execute(admin -> admin.acceptDataLossAsync("orders"));
  }

  private void verifyNoRecordIsLost() {
    cluster.waitUntil("the takeover", TIMEOUT, () -> venue.getMetadata().isTakeoverComplete());
    assertThat(venue.getMetadata().getOrigins().getLast().end().offset())
        .isGreaterThanOrEqualTo(venue.stream.getKnownEndOffset());
  }
}
