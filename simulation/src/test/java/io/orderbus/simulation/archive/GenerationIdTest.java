package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two histories of a stream share no generation id, and two clusters no new stream id. */
final class GenerationIdTest {
  private final ArchiveCluster east = new ArchiveCluster();
  private final Regions regions = new Regions(east.cluster);
  private final ArchiveCluster west = new ArchiveCluster(regions.standby);

  @BeforeEach
  void copyRecords() {
    east.appendObjects(east.openProducer("gateway"), 1);
    regions.verifyMirror(STREAM, 10);
  }

  @Test
  void eachPromotionWithoutFailbackPassesTheIdsOfThePreviousOne() {
    int lastGenerationId = 0;
    int lastStreamId = 1;
    for (ArchiveCluster promoted : List.of(west, east, west, east)) {
      Cancellable cut = regions.cutLink();
      regions.promoteCluster(promoted.cluster);
      int streamId = createStream(promoted, "after-" + lastStreamId);
      assertThat(getGenerationId(promoted)).isGreaterThan(lastGenerationId);
      assertThat(streamId).isGreaterThan(lastStreamId + Limits.MAX_STREAMS);
      lastGenerationId = getGenerationId(promoted);
      lastStreamId = streamId;
      cut.cancel();
      regions.waitForRole((promoted.equals(east) ? west : east).cluster, ClusterRole.FENCED);
    }
  }

  @Test
  void promotionsThatKnowNothingOfEachOtherShareNoId() {
    var _ = regions.startSwitchover(west.cluster);
    regions.waitForRole(east.cluster, ClusterRole.HANDING_OVER);
    regions.cutLink();

    regions.promoteCluster(east.cluster);
    regions.promoteCluster(west.cluster);

    assertThat(getGenerationId(east)).isNotEqualTo(getGenerationId(west));
    assertThat(createStream(east, "trades")).isNotEqualTo(createStream(west, "quotes"));
  }

  @Test
  @ExpectedToFail(
      value = "A promotion's range follows from the incarnations, and not from its time",
      withExceptions = AssertionError.class)
  void laterOfTwoPromotionsHasTheHigherId() {
    List<ArchiveCluster> order = promoteBothWithTheHigherRangeFirst();

    assertThat(getGenerationId(order.getLast())).isGreaterThan(getGenerationId(order.getFirst()));
  }

  @Test
  @ExpectedToFail(
      value = "The indexes of the loser's origin are above those of the winner's",
      withExceptions = AssertionError.class)
  void loserOfTwoPromotionsFailsBack() {
    ArchiveCluster loser = promoteBothWithTheHigherRangeFirst().getFirst();

    assertThatCode(
            () -> loser.waitForResult(loser.client.getAdmin().listUnreplicatedRecordsAsync()))
        .doesNotThrowAnyException();
  }

  @Test
  void lossesInBothClustersAndPromotionHaveIncreasingIds() {
    regions.cutLink();
    east.acceptLossOfAllDisks();
    west.acceptLossOfAllDisks();
    int standbyId = getGenerationId(west);

    regions.promoteStandby();

    assertThat(standbyId).isGreaterThan(getGenerationId(east));
    assertThat(getGenerationId(west)).isGreaterThan(standbyId);
  }

  @Test
  void restoreOfStandbysBucketPassesTheIdsOfThePrimary() {
    regions.cutLink();
    east.acceptLossOfAllDisks();
    int unseenStreamId = createStream(east, "trades");

    ArchiveCluster restored = west.restoreAs("new", GapPolicy.FAIL);

    assertThat(createStream(restored, "trades")).isGreaterThan(unseenStreamId);
    assertThat(getGenerationId(restored)).isGreaterThan(getGenerationId(east));
  }

  /** Returns the clusters in the order of their promotions, once the first is fenced. */
  private List<ArchiveCluster> promoteBothWithTheHigherRangeFirst() {
    var _ = regions.startSwitchover(west.cluster);
    regions.waitForRole(east.cluster, ClusterRole.HANDING_OVER);
    Cancellable cut = regions.cutLink();
    // The cluster with the lower incarnation takes range 2, and its peer range 1.
    ClusterTerm term = east.cluster.getMetadata().getTerm();
    List<ArchiveCluster> order =
        term.lineage() < term.peerIncarnation() ? List.of(east, west) : List.of(west, east);
    order.forEach(region -> regions.promoteCluster(region.cluster));
    cut.cancel();
    regions.waitForRole(order.getFirst().cluster, ClusterRole.FENCED);
    return order;
  }

  private static int createStream(ArchiveCluster region, String name) {
    region.createStream(name);
    return region.cluster.getMetadata().findStream(name).orElseThrow().streamId();
  }

  private static int getGenerationId(ArchiveCluster region) {
    return region
        .waitForResult(region.cluster.startClient("a").getClient().getStreamHistoryAsync(STREAM))
        .getGenerationId();
  }
}
