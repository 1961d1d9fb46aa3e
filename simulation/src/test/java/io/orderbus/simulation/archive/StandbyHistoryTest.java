package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamReader;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A standby of a primary whose history has expired records, restores and accepted losses. */
final class StandbyHistoryTest {
  private ArchiveCluster primary = new ArchiveCluster();
  private Regions regions;
  private ArchiveCluster standby;

  @Test
  void startsAtRetainedStartAndFollowsExpiry() {
    Producer producer = primary.openProducer("gateway");
    primary.appendObjects(producer, 2);
    primary.expireAllRecords();
    primary.appendObjects(producer, 2);
    startStandby();

    regions.verifyMirror(STREAM, 40);
    assertThat(standby.readRecords(20)).isEqualTo(listRecords("old", 20, 40));
    assertThat(standby.getExpiryMessage(() -> standby.readRecords(0))).contains("20");

    primary.expireAllRecords();
    primary.appendObjects(producer, 1);
    regions.verifyMirror(STREAM, 50);
    assertThat(standby.listKeys()).allMatch(key -> key.start().offset() >= 40);
  }

  @Test
  void stopsBehindRetentionUntilOperatorSkipsExpiredRecords() {
    Producer producer = primary.openProducer("gateway");
    primary.appendObjects(producer, 1);
    startStandby();
    regions.verifyMirror(STREAM, 10);
    StreamReader reader = standby.openReader(10);
    Operator operator = new Operator(regions.standby, "a");

    Cancellable cut = regions.cutLink();
    primary.appendObjects(producer, 1);
    primary.expireAllRecords();
    primary.appendObjects(producer, 1);
    cut.cancel();

    assertThat(operator.waitForProblem("standby_stopped").action()).contains("skip-expired");
    standby.restartBrokers();
    assertThat(operator.waitForProblem("standby_stopped").subjects()).containsExactly(STREAM);
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 10));

    operator.execute(admin -> admin.skipExpiredRecordsAsync(STREAM));

    regions.verifyMirror(STREAM, 30);
    assertThat(standby.getExpiryMessage(() -> standby.readRecords(reader))).contains("20");
    assertThat(standby.readRecords(20)).isEqualTo(listRecords("old", 20, 30));
    operator.waitUntilHealthy();
  }

  @Test
  void idleStreamContinuesAfterItsCheckpointsHaveExpired() {
    Producer producer = primary.openProducer("gateway");
    primary.appendObjects(producer, 1);
    primary.setRetention(Duration.ofSeconds(1));
    startStandby();
    regions.verifyMirror(STREAM, 10);

    Cancellable cut = regions.cutLink();
    primary.cluster.runFor(Duration.ofSeconds(30));
    assertThat(primary.getMetadata().getRetainedStart().index())
        .isGreaterThan(standby.getMetadata().offloadedIndex() + 1);
    primary.waitForResult(primary.client.getAdmin().clearRetentionAsync(STREAM));
    cut.cancel();
    primary.appendObjects(producer, 1);

    regions.verifyMirror(STREAM, 20);
  }

  @Test
  void copiesHistoryAcrossRestoreAndAcceptedLoss() {
    primary.appendObjects(primary.openProducer("gateway"), 2);
    primary = primary.restoreAs("new", GapPolicy.FAIL);
    Producer producer = primary.openProducer("gateway");
    primary.appendObjects(producer, 1);
    primary.appendRecords(producer, 3);
    primary.acceptLossOfAllDisks();
    primary.appendObjects(primary.openProducer("gateway"), 1);
    startStandby();

    regions.verifyMirror(STREAM, 40);

    assertThat(standby.getMetadata().getResumedOffsets()).containsExactly(20L, 30L);
    assertThat(standby.readRecords(0)).isEqualTo(primary.readRecords(0)).hasSize(40);
    assertThat(standby.getObjects().keySet()).noneMatch(key -> key.startsWith("old/"));
  }

  @Test
  void startsAfterExpiredOrigin() {
    primary.appendObjects(primary.openProducer("gateway"), 1);
    primary.acceptLossOfAllDisks();
    Producer producer = primary.openProducer("gateway");
    primary.appendObjects(producer, 1);
    primary.expireAllRecords();
    primary.appendObjects(producer, 1);
    startStandby();

    regions.verifyMirror(STREAM, 30);

    assertThat(standby.readRecords(20)).isEqualTo(listRecords("old", 20, 30));
  }

  @Test
  void repeatsLossOfRecordsThatItNeverHad() {
    Producer producer = primary.openProducer("gateway");
    primary.appendObjects(producer, 1);
    startStandby();
    regions.verifyMirror(STREAM, 10);

    Cancellable cut = regions.cutLink();
    primary.appendObjects(producer, 1);
    primary.appendRecords(producer, 3);
    primary.acceptLossOfAllDisks();
    primary.appendObjects(primary.openProducer("gateway"), 1);
    cut.cancel();

    regions.verifyMirror(STREAM, 30);
  }

  @Test
  void keepsRecordsThatPrimaryHasLostAndStops() {
    Producer producer = primary.openProducer("gateway");
    startStandby();
    primary.appendObjects(producer, 1);
    primary.appendRecords(producer, 3);
    primary.cluster.runFor(Duration.ofMillis(200));

    primary.acceptLossOfAllDisks();
    primary.appendObjects(primary.openProducer("gateway"), 1);

    assertThat(primary.getMetadata().getResumedOffsets()).containsExactly(10L);
    assertThat(new Operator(regions.standby, "a").waitForProblem("standby_stopped").description())
        .contains("history differs");
    primary.expireAllRecords();
    standby.restartBrokers();
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 13));
  }

  /** The command "promote" repeats this problem. */
  @Test
  @ExpectedToFail(
      value = "Only the brokers' memory has the primary's origins",
      withExceptions = AssertionError.class)
  void reportsADivergenceAfterARestartWithoutThePrimary() {
    Producer producer = primary.openProducer("gateway");
    startStandby();
    primary.appendObjects(producer, 1);
    primary.appendRecords(producer, 3);
    primary.cluster.runFor(Duration.ofMillis(200));
    primary.acceptLossOfAllDisks();
    Operator operator = new Operator(regions.standby, "a");
    operator.waitForProblem("standby_stopped");

    regions.cutLink();
    standby.restartBrokers();

    assertThat(operator.waitForProblem("standby_stopped").description())
        .contains("history differs");
  }

  @Test
  void stopsAfterItsOwnAcceptedLoss() {
    Producer producer = primary.openProducer("gateway");
    primary.appendObjects(producer, 1);
    startStandby();
    regions.verifyMirror(STREAM, 10);

    standby.acceptLossOfAllDisks();
    primary.appendObjects(producer, 1);

    assertThat(new Operator(regions.standby, "a").waitForProblem("standby_stopped").description())
        .contains("history differs");
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  @Test
  void waitsAtUnreadableHistoryOfPrimary() {
    primary.appendObjects(primary.openProducer("gateway"), 3);
    String key =
        primary.listKeys().stream()
            .filter(object -> object.start().offset() == 10 && object.end().offset() == 20)
            .findFirst()
            .orElseThrow()
            .toString();
    byte[] content = primary.getObjects().remove(key);
    startStandby();

    new Operator(regions.standby, "a")
        .waitForStatus(
            "the unreadable range",
            status ->
                status.problems().stream()
                    .anyMatch(
                        problem ->
                            problem.kind().equals("standby_lagging")
                                && problem.description().contains("10 to 19")));
    assertThat(standby.readRecords(0)).isEqualTo(listRecords("old", 0, 10));

    primary.getObjects().put(key, content);
    regions.verifyMirror(STREAM, 30);
  }

  @Test
  void bucketOfStandbyCanBeRestored() {
    Producer producer = primary.openProducer("gateway");
    primary.appendObjects(producer, 1);
    primary.expireAllRecords();
    primary.appendObjects(producer, 2);
    startStandby();
    regions.verifyMirror(STREAM, 30);

    ArchiveCluster restored = standby.restoreAs("new", GapPolicy.FAIL);

    assertThat(restored.readRecords(10)).isEqualTo(listRecords("old", 10, 30));
    assertThat(restored.openProducer("gateway").getInitialPosition().cursor()).hasValue(29);
  }

  private void startStandby() {
    regions = new Regions(primary.cluster);
    standby = new ArchiveCluster(regions.standby);
    regions.waitForMirror(STREAM);
  }
}
