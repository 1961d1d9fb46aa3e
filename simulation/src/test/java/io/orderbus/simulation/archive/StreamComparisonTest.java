package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static io.orderbus.simulation.archive.SnapshotCluster.assertFailure;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.UnreplicatedRecords;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.random.ControllerRollback;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A change of roles keeps, exports or names what only one cluster has. Both start with 20 records.
 */
final class StreamComparisonTest {
  private static final byte[] CONTENT = {1};

  private final ArchiveCluster east = new ArchiveCluster();
  private final Regions regions = new Regions(east.cluster);
  private final ArchiveCluster west = new ArchiveCluster(regions.standby);
  private final Producer producer = east.openProducer(MATCHER);

  @BeforeEach
  void copyRecords() {
    east.appendObjects(producer, 2);
    regions.verifyMirror(STREAM, 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failbackWaitsUntilThePrimaryHasExpiredWhatTheOldOneHas(boolean isCutExpired) {
    Cancellable cut = isCutExpired ? regions.cutLink() : cutAt30AndExpire20();
    if (isCutExpired) {
      east.appendObjects(producer, 1);
      east.expireAllRecords();
    }
    long startOffset = isCutExpired ? 30 : 20;
    east.appendObjects(producer, 1);
    new SnapshotCluster(east).storeSnapshot(producer, 40, CONTENT);
    regions.promoteStandby();
    Producer resumed = west.openProducer(MATCHER);
    west.appendObjects(resumed, isCutExpired ? 2 : 1);
    waitForFence(cut);

    assertFailure(Code.PRECONDITION_FAILED, "offsets 0 to " + (startOffset - 1), this::failBack);

    west.expireAllRecords();
    west.appendObjects(resumed, 1);
    assertThat(east.readRecords(startOffset)).isEqualTo(listRecords("old", startOffset, 40));
    assertThat(failBack()).containsExactly(new UnreplicatedRecords(STREAM, 1, startOffset));
    regions.verifyMirror(STREAM, 50);
    assertThat(east.getMetadata().getSnapshots().committed()).isEmpty();
    regions.switchOver(east.cluster);
    east.appendObjects(east.openProducer(MATCHER), 1);
    assertThat(east.restoreAs("new", GapPolicy.FAIL).readRecords(40))
        .isEqualTo(listRecords("old", 40, 60));
  }

  @Test
  void failbackExportsAStreamThatThePromotedClusterHasDeleted() {
    Cancellable cut = regions.cutLink();
    east.appendRecords(producer, 5);
    regions.promoteStandby();
    waitForFence(cut);
    List<UnreplicatedRecords> earlier = listUnreplicatedRecords();
    west.waitForResult(west.client.getAdmin().deleteStreamAsync(STREAM));
    west.createStream(STREAM);
    east.cluster.runFor(ofSeconds(1));

    assertFailure(
        Code.PRECONDITION_FAILED,
        "exported",
        () -> east.waitForResult(east.client.getAdmin().failBackAsync(earlier)));
    assertThat(failBack()).containsExactly(new UnreplicatedRecords(STREAM, 1, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failbackExportsExpiredRecordsOnlyIfTheOldPrimaryWouldKeepThem(boolean keepsForever) {
    Cancellable cut = regions.cutLink();
    if (!keepsForever) {
      east.setRetention(Duration.ofHours(1));
    }
    regions.promoteStandby();
    west.setRetention(ofSeconds(1));
    waitUntil("the expiry", () -> west.getStartOffset() == 20);
    west.setRetention(Duration.ofHours(1));
    waitForFence(cut);

    assertThat(failBack())
        .containsExactly(new UnreplicatedRecords(STREAM, 1, keepsForever ? 0 : 20));
  }

  @Test
  void switchoverWaitsUntilTheStandbyHasRepeatedTheLastExpiry() {
    west.cluster.getObjectStore().setFault(Fault.FAIL, 1);
    east.appendObjects(producer, 1);
    east.expireAllRecords();
    assertThat(west.getStartOffset()).isZero();

    assertFailure(Code.PRECONDITION_FAILED, "last expiry", this::switchOverToWest);

    west.cluster.getObjectStore().setFault(Fault.FAIL, 0);
    waitUntil("the expiry", () -> west.getStartOffset() == 30);
    regions.switchOver(west.cluster);
  }

  @Test
  void standbyAdoptsAStartAtTheOffsetOfASnapshotThatItHasCopiedFirst() {
    Cancellable cut = cutAt30AndExpire20();
    new SnapshotCluster(east).storeSnapshot(producer, 20, CONTENT);
    east.appendObjects(producer, 1);
    west.cluster.getServers(Role.STORAGE).forEach(Host::kill);
    cut.cancel();
    waitUntil("the copy", () -> !west.getMetadata().getSnapshots().committed().isEmpty());

    west.cluster.getServers(Role.STORAGE).forEach(Host::start);

    regions.verifyMirror(STREAM, 40);
  }

  @Test
  void switchoverIsRefusedWhileTheStandbysHistoryIsUnreadable() {
    String key =
        west.listKeys().stream()
            .filter(object -> object.end().offset() > object.start().offset())
            .findFirst()
            .orElseThrow()
            .toString();
    byte[] content = west.getObjects().remove(key);
    var operator = new Operator(west.cluster, "a");
    operator.waitForProblem("history_unreadable");

    assertFailure(
        Code.PRECONDITION_FAILED, "history_unreadable of " + STREAM, this::switchOverToWest);

    west.getObjects().put(key, content);
    operator.waitUntilHealthy();
    regions.switchOver(west.cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyKeepsAStreamThatThePrimaryHasLostUntilAnOperatorDeletesIt(boolean isPrimaryLost)
      throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(east.cluster);
    east.createStream("quotes");
    regions.waitForMirror("quotes");
    startOnBackup(backup);
    east.createStream("quotes");
    int newId = east.cluster.getMetadata().findStream("quotes").orElseThrow().streamId();
    var operator = new Operator(west.cluster, "a");

    assertThat(operator.waitForProblem("standby_stopped").subjects()).containsExactly("quotes");

    if (isPrimaryLost) {
      east.cluster.runFor(ofSeconds(1));
      east.cluster.getServers().forEach(Host::kill);
      west.restartBrokers();
      assertFailure(
          Code.PRECONDITION_FAILED,
          "lost stream \"quotes\"",
          () -> west.waitForResult(west.client.getAdmin().promoteStandbyAsync()));
    }
    assertFailure(
        Code.PRECONDITION_FAILED,
        "read-only standby",
        () -> west.waitForResult(west.client.getAdmin().deleteStreamAsync(STREAM)));
    operator.execute(admin -> admin.deleteStreamAsync("quotes"));
    if (isPrimaryLost) {
      regions.promoteStandby();
    } else {
      waitUntil("the new stream", () -> west.cluster.getMetadata().findStream(newId).isPresent());
      operator.waitUntilHealthy();
      regions.switchOver(west.cluster);
    }
  }

  @Test
  void standbyReportsAStreamWhoseDeletionThePrimaryHasLost() throws IOException {
    east.createStream("quotes");
    regions.waitForMirror("quotes");
    east.cluster.runFor(ofSeconds(1));
    Runnable backup = ControllerRollback.backUpControllers(east.cluster);
    // With its marker in the bucket, the primary would repeat the deletion.
    east.cluster.getObjectStore().setFault(Fault.FAIL, 1);
    east.waitForResult(east.client.getAdmin().deleteStreamAsync("quotes"));
    waitUntil("the deletion", () -> west.cluster.getMetadata().findStream("quotes").isEmpty());

    startOnBackup(
        () -> {
          backup.run();
          east.cluster.getObjectStore().setFault(Fault.FAIL, 0);
        });

    assertThat(east.cluster.getMetadata().findStream("quotes")).isPresent();
    assertThat(new Operator(west.cluster, "a").waitForProblem("standby_stopped").description())
        .contains("quotes");
  }

  @Test
  @ExpectedToFail(
      value = "A skipped snapshot id looks like a deleted snapshot",
      withExceptions = AssertionError.class)
  void standbyKeepsASnapshotThatThePrimaryHasLost() throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(east.cluster);
    new SnapshotCluster(east).storeSnapshot(producer, 20, CONTENT);
    waitUntil("the copy", () -> !west.getMetadata().getSnapshots().committed().isEmpty());

    startOnBackup(backup);
    east.cluster.runFor(ofSeconds(10));

    assertThat(west.getMetadata().getSnapshots().committed()).hasSize(1);
  }

  /** Only the primary expires the first 20 records, and it keeps the later ones forever. */
  private Cancellable cutAt30AndExpire20() {
    east.setRetention(ofSeconds(24));
    east.cluster.runFor(ofSeconds(3));
    east.appendObjects(producer, 1);
    regions.verifyMirror(STREAM, 30);
    Cancellable cut = regions.cutLink();
    waitUntil("the expiry", () -> east.getStartOffset() == 20);
    east.waitForResult(east.client.getAdmin().clearRetentionAsync(STREAM));
    return cut;
  }

  private void switchOverToWest() {
    west.waitForResult(regions.startSwitchover(west.cluster));
  }

  private void startOnBackup(Runnable backup) throws IOException {
    east.startOnBackup(backup);
    new Operator(east.cluster, "a").waitUntilHealthy();
  }

  private void waitForFence(Cancellable cut) {
    cut.cancel();
    regions.waitForRole(east.cluster, ClusterRole.FENCED);
    east.cluster.runFor(ofSeconds(1));
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    east.cluster.waitUntil(description, Regions.TIMEOUT, condition);
  }

  private List<UnreplicatedRecords> listUnreplicatedRecords() {
    return east.waitForResult(east.client.getAdmin().listUnreplicatedRecordsAsync());
  }

  private List<UnreplicatedRecords> failBack() {
    List<UnreplicatedRecords> unreplicated = listUnreplicatedRecords();
    east.waitForResult(east.client.getAdmin().failBackAsync(unreplicated));
    return unreplicated;
  }
}
