package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Producer;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.standby.Regions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new standby that is promoted while it moves to the primary's first retained record. */
final class EarlyPromotionTest {
  private static final String RESTART_CHECKPOINT = "old/0+1/.*";
  private static final String RESTART_DESCRIPTOR = "old/streams/0+1-0+[1-9][0-9]*-[0-9]+";

  private final ArchiveCluster primary =
      new ArchiveCluster(
          ClusterConfig.DEFAULT.withTuning(
              BrokerTuning.DEFAULT.withProducerLimits(10, Duration.ZERO)));

  @Test
  void refusesEvictedProducerWhoseStateWasNotCopied() {
    Producer gateway = primary.openProducer("gateway");
    primary.appendObjects(gateway, 1);
    primary.waitForResult(gateway.closeAsync());
    for (int index = 0; index < 30; index++) {
      primary.waitForResult(primary.openProducer("job-" + index).closeAsync());
    }
    primary.appendObjects(primary.openProducer("writer"), 1);
    primary.expireAllRecords();
    Regions regions = new Regions(primary.cluster);
    ArchiveCluster standby = new ArchiveCluster(regions.standby);
    primary.cluster.waitUntil(
        "the mirror's restart",
        Regions.TIMEOUT,
        () ->
            regions
                .standby
                .getMetadata()
                .findStream(STREAM)
                .filter(stream -> stream.getRetainedStart().offset() > 0)
                .isPresent());
    regions.cutLink();

    regions.promoteStandby();

    assertThat(standby.getExpiryMessage(() -> standby.openProducer("gateway")))
        .contains("evicted producers");
    assertThat(standby.openProducer("writer").getInitialPosition().cursor()).hasValue(19);
  }

  @Test
  void skipsTheIdsOfStreamsThatWereDeletedBeforeItJoined() {
    primary.createStream("quotes");
    primary.waitForResult(primary.client.getAdmin().deleteStreamAsync("quotes"));
    Regions regions = new Regions(primary.cluster);
    regions.waitForMirror(STREAM);
    regions.cutLink();

    regions.promoteStandby();
    new ArchiveCluster(regions.standby).createStream("trades");

    assertThat(regions.standby.getMetadata().findStream("trades").orElseThrow().streamId())
        .isIn(1_000_001, 2_000_001);
  }

  /** The owner fails once the bucket has the restart's checkpoint, or its descriptor too. */
  @ParameterizedTest
  @ValueSource(strings = {RESTART_CHECKPOINT, RESTART_DESCRIPTOR})
  void restoresEveryNewRecordAfterAnAbandonedRestart(String keyPattern) {
    primary.appendObjects(primary.openProducer("gateway"), 1);
    primary.acceptLossOfAllDisks();
    Regions regions = abandonRestart(primary, keyPattern);
    ArchiveCluster standby = new ArchiveCluster(regions.standby);

    regions.promoteStandby();
    standby.appendObjects(standby.openProducer("gateway"), 4);

    verifyNewRecords(standby);
  }

  /** The restart passes an origin of the primary: an accepted loss, or its own promotion. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresPutsOfAnAbandonedRestartThatFollowThePromotion(boolean isPrimaryPromoted) {
    primary.appendObjects(primary.openProducer("gateway"), 1);
    ArchiveCluster source = primary;
    if (isPrimaryPromoted) {
      Regions first = new Regions(primary.cluster, "first-");
      first.verifyMirror(STREAM, 10);
      primary.cluster.getServers().forEach(Host::kill);
      first.promoteStandby();
      source = new ArchiveCluster(first.standby);
    } else {
      primary.acceptLossOfAllDisks();
    }
    Regions regions = abandonRestart(source, RESTART_DESCRIPTOR);
    ArchiveCluster standby = new ArchiveCluster(regions.standby);
    Map<String, byte[]> latePuts = new TreeMap<>(standby.getObjects());
    latePuts
        .keySet()
        .removeIf(key -> ObjectKey.parse(key).isEmpty() && !key.matches(RESTART_DESCRIPTOR));
    assertThat(latePuts).hasSize(2);
    standby.getObjects().keySet().removeAll(latePuts.keySet());

    regions.promoteStandby();
    standby.appendObjects(standby.openProducer("gateway"), 4);
    standby.getObjects().putAll(latePuts);

    verifyNewRecords(standby);
    LogPosition generationStart = standby.getMetadata().getOrigins().getLast().getNextStart();
    assertThat(latePuts.keySet().stream().flatMap(key -> ObjectKey.parse(key).stream()))
        .singleElement()
        .satisfies(key -> assertThat(key.end().index()).isLessThan(generationStart.index()));
  }

  /** Starts a standby, and restarts its brokers once its bucket has a key that matches. */
  private static Regions abandonRestart(ArchiveCluster source, String keyPattern) {
    source.appendObjects(source.openProducer("gateway"), 1);
    source.expireAllRecords();
    Regions regions = new Regions(source.cluster);
    Set<String> keys = regions.standby.getObjectStore().getObjects().keySet();
    source.cluster.waitUntil(
        "a key of the restart",
        Regions.TIMEOUT,
        () -> keys.stream().anyMatch(key -> key.matches(keyPattern)));
    regions.cutLink();
    regions.standby.getServers(Role.BROKER).forEach(Host::kill);
    regions.standby.getServers(Role.BROKER).forEach(Host::start);
    return regions;
  }

  private static void verifyNewRecords(ArchiveCluster promoted) {
    long cutOffset = promoted.getMetadata().getResumedOffsets().getLast();
    List<String> expected = listRecords("old", cutOffset, cutOffset + 40);
    assertThat(promoted.readRecords(cutOffset)).isEqualTo(expected);
    assertThat(promoted.restoreAs("new", GapPolicy.FAIL).readRecords(cutOffset))
        .isEqualTo(expected);
    assertThat(promoted.verifyBucket())
        .allSatisfy(report -> assertThat(report.problems()).isEmpty());
  }
}
