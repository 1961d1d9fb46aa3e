package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.standby.Regions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new standby that is promoted while it moves to the primary's first retained record. */
final class EarlyPromotionTest {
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

  /** The owner fails once the bucket has the restart's checkpoint, or its descriptor too. */
  @ParameterizedTest
  @ValueSource(strings = {"old/0+1/.*", "old/streams/0+1-0+1-[0-9]+"})
  void restoresEveryNewRecordAfterAnAbandonedRestart(String keyPattern) {
    primary.appendObjects(primary.openProducer("gateway"), 1);
    primary.acceptLossOfAllDisks();
    primary.appendObjects(primary.openProducer("gateway"), 1);
    primary.expireAllRecords();
    Regions regions = new Regions(primary.cluster);
    ArchiveCluster standby = new ArchiveCluster(regions.standby);
    primary.cluster.waitUntil(
        "a key of the restart",
        Regions.TIMEOUT,
        () -> standby.getObjects().keySet().stream().anyMatch(key -> key.matches(keyPattern)));
    regions.cutLink();
    regions.standby.getServers(Role.BROKER).forEach(Host::kill);
    regions.standby.getServers(Role.BROKER).forEach(Host::start);

    regions.promoteStandby();
    standby.appendObjects(standby.openProducer("gateway"), 4);

    long cutOffset = standby.getMetadata().getResumedOffsets().getLast();
    List<String> expected = listRecords("old", cutOffset, cutOffset + 40);
    assertThat(standby.readRecords(cutOffset)).isEqualTo(expected);
    assertThat(standby.restoreAs("new", GapPolicy.FAIL).readRecords(cutOffset)).isEqualTo(expected);
    assertThat(standby.verifyBucket())
        .allSatisfy(report -> assertThat(report.problems()).isEmpty());
  }
}
