package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a switchover keeps, and how a promotion fences. Both clusters start with 10 records. */
final class TermChangeTest {
  private final ArchiveCluster east = new ArchiveCluster();
  private final Regions regions = new Regions(east.cluster);
  private final ArchiveCluster west = new ArchiveCluster(regions.standby);
  private final Producer producer = east.openProducer(SnapshotCluster.MATCHER);

  @BeforeEach
  void copyRecords() {
    regions.waitForMirror(STREAM);
    east.appendRecords(producer, 10);
    east.cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void switchoverKeepsPositionsSnapshotsAndBuckets() {
    ReaderPosition position = east.openReader(5).getPosition();
    east.waitForResult(east.client.getNamedReaders().setPositionAsync(STREAM, "audit", 7));
    byte[] content = SnapshotCluster.createContent(1, 3 << 20);
    new SnapshotCluster(east).storeSnapshot(producer, 10, content);

    regions.switchOver(west.cluster);

    assertThat(new SnapshotCluster(west).loadContent()).isEqualTo(content);
    west.appendObjects(west.openProducer("gateway"), 1);
    assertThat(readRecords(west, ReaderOptions.fromPosition(position)))
        .isEqualTo(listRecords("old", 5, 20));
    assertThat(readRecords(west, ReaderOptions.fromOffset(0).withName("audit")))
        .isEqualTo(listRecords("old", 7, 20));
    regions.verifyMirror(STREAM, 20);
    for (ArchiveCluster cluster : List.of(east, west)) {
      assertThat(cluster.restoreAs("new", GapPolicy.FAIL).readRecords(0))
          .isEqualTo(listRecords("old", 0, 20));
    }
  }

  @Test
  void recordsExpireAlthoughSwitchoversAreMoreFrequentThanTheRetention() {
    east.setRetention(Duration.ofSeconds(40));
    for (int count = 0; count < 6; count++) {
      east.cluster.runFor(Duration.ofSeconds(12));
      assertThat(count >= 3 || east.getStartOffset() + west.getStartOffset() == 0).isTrue();
      regions.switchOver(count % 2 == 0 ? west.cluster : east.cluster);
    }

    assertThat(east.getStartOffset()).isEqualTo(10);
  }

  @Test
  void oldPrimaryIsFencedOnceItMeetsThePromotedCluster() {
    Cancellable cut = regions.cutLink();
    regions.promoteStandby();
    east.appendRecords(producer, 5);
    east.createStream("quotes");
    west.createStream("trades");
    east.cluster.runFor(Duration.ofSeconds(30));
    long healNanos = east.cluster.getTimeNanos();

    cut.cancel();
    regions.waitForRole(east.cluster, ClusterRole.FENCED);

    assertThat(Duration.ofNanos(east.cluster.getTimeNanos() - healNanos))
        .isLessThan(Duration.ofSeconds(5));
    east.cluster.runFor(Duration.ofMillis(500));
    assertThat(east.waitForResult(producer.appendRecordAsync(new byte[1])))
        .isInstanceOf(AppendResult.Rejected.class);
    verifyFailure(() -> east.openProducer("gateway"), Code.PRECONDITION_FAILED);
    new Operator(east.cluster, "a").waitForProblem("standby_stopped");
    assertThat(east.readRecords(0)).isEqualTo(listRecords("old", 0, 15));
    assertThat(west.cluster.getMetadata().findStream("trades").orElseThrow().streamId())
        .isNotEqualTo(east.cluster.getMetadata().findStream("quotes").orElseThrow().streamId());
  }

  /** Both streams have generation 1, with different records. */
  @Test
  void clientThatHasSeenThePromotionEndsItsSessionsAndRefusesTheOldPrimary() {
    east.cluster
        .getNetworkFaults()
        .cutBothWays(host -> east.cluster.getServers().contains(host), west.cluster::hasHost);
    east.acceptLossOfAllDisks();
    OrderbusClient client = regions.startClientOfBoth("a").getClient();
    Producer gateway = east.waitForResult(client.openProducerAsync(STREAM, "gateway"));
    StreamReader reader =
        east.waitForResult(client.openReaderAsync(STREAM, ReaderOptions.fromEnd()));
    ReaderPosition position = reader.getPosition();

    regions.promoteStandby();
    west.appendRecords(west.openProducer("gateway"), 5);

    verifyFailure(() -> reader.pollRecords((_, _, _) -> {}, 1), Code.DATA_LOST);
    assertThat(gateway.getState()).isEqualTo(Producer.State.CLOSED);
    verifyFailure(
        () ->
            east.waitForResult(
                client.openReaderAsync(STREAM, ReaderOptions.fromPosition(position))),
        Code.DATA_LOST);
    assertThat(east.waitForResult(client.getEndOffsetAsync(STREAM))).isEqualTo(15);
    west.cluster.getServers().forEach(Host::kill);
    verifyFailure(
        () -> east.waitForResult(client.openProducerAsync(STREAM, "gateway")), Code.UNAVAILABLE);
    assertThat(east.cluster.getMetadata().getTerm().role()).isEqualTo(ClusterRole.PRIMARY);
  }

  @Test
  void promotionEndsASwitchoverWhoseStandbyIsLost() {
    var _ = regions.startSwitchover(west.cluster);
    regions.waitForRole(east.cluster, ClusterRole.HANDING_OVER);
    west.cluster.getServers().forEach(Host::kill);
    east.cluster.runFor(Duration.ofSeconds(3));

    east.waitForResult(east.client.getAdmin().promoteStandbyAsync());
    regions.waitForWritableStreams(east.cluster);
    east.appendObjects(east.openProducer("gateway"), 1);
    west.cluster.getServers().forEach(Host::start);

    regions.verifyMirror(STREAM, 20);
    assertThat(east.readRecords(0)).isEqualTo(listRecords("old", 0, 20));
  }

  @Test
  void positionAfterAStandbysOwnLossIsRefusedByThePrimary() {
    regions.cutLink();
    west.acceptLossOfAllDisks();
    east.acceptLossOfAllDisks();
    ReaderPosition position = west.openReader(0).getPosition();

    CompletableFuture<?> open =
        east.client.openReaderAsync(STREAM, ReaderOptions.fromPosition(position));

    verifyFailure(() -> east.waitForResult(open), Code.DATA_LOST);
  }

  private static List<String> readRecords(ArchiveCluster cluster, ReaderOptions options) {
    return cluster.readRecords(
        cluster.waitForResult(cluster.client.openReaderAsync(STREAM, options)));
  }

  private static void verifyFailure(ThrowingCallable request, Code expectedCode) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            OrderbusException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
