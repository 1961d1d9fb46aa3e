package io.orderbus.simulation.archive;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static io.orderbus.simulation.random.ControllerRollback.backUpControllers;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.storage.StorageConfig;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.Cancellable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All controllers start on a backup of their directories. */
class OlderMetadataTest {
  private final ArchiveCluster venue =
      new ArchiveCluster(ClusterConfig.DEFAULT.withStorage(32 << 10, StorageConfig.NO_SPILL_LIMIT));
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "a");

  @Test
  void reportsABackupThatLacksOnlyAChangeOfRetention() {
    // With WAL files of this size, no other write of the manifest follows the change.
    var quiet =
        new ArchiveCluster(
            ClusterConfig.DEFAULT.withStorage(2 << 20, StorageConfig.NO_SPILL_LIMIT));
    quiet.setRetention(Duration.ofHours(1));
    quiet.cluster.runFor(ofSeconds(2));
    Runnable backup = backUpControllers(quiet.cluster);
    quiet.waitForResult(quiet.client.getAdmin().clearRetentionAsync(STREAM));
    quiet.cluster.runFor(ofMillis(50));

    quiet.cluster.getServers().forEach(ServerHost::powerOff);
    backup.run();
    quiet.cluster.getServers().forEach(ServerHost::start);

    waitForRollbackReport(new Operator(quiet.cluster, "a"), "target-a1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsABackupThatLacksAChangeConfirmedAtThePowerLoss(int targetsPerZone) {
    var quiet =
        new ArchiveCluster(
            ClusterConfig.DEFAULT
                .withStorage(2 << 20, StorageConfig.NO_SPILL_LIMIT)
                .withNodesPerZone(1, targetsPerZone));
    quiet.setRetention(Duration.ofHours(1));
    quiet.cluster.runFor(ofSeconds(2));
    Runnable backup = backUpControllers(quiet.cluster);
    // Only these slow targets return, so the faster ones must not have been enough.
    List<ServerHost> returning =
        Stream.of("a", "b")
            .map(zone -> quiet.cluster.getServer("target-" + zone + targetsPerZone))
            .toList();
    quiet
        .cluster
        .getNetworkFaults()
        .addDelay(_ -> true, returning::contains, ofMillis(80)::toNanos);
    quiet.waitForResult(quiet.client.getAdmin().clearRetentionAsync(STREAM));

    quiet.cluster.getServers().forEach(ServerHost::powerOff);
    backup.run();
    quiet.cluster.getServers().stream()
        .filter(host -> host.getRole() != STORAGE || returning.contains(host))
        .forEach(ServerHost::start);

    waitForRollbackReport(new Operator(quiet.cluster, "a"), "older metadata");
  }

  @Test
  void keepsDeletionConfirmedWhileTargetsOfTwoZonesAreDownOrReportsBackup() {
    venue.createStream("retired");
    cluster.runFor(ofSeconds(2));
    Runnable backup = backUpControllers(cluster);

    executeAndRollBack(admin -> admin.deleteStreamAsync("retired"), backup);

    if (cluster.getMetadata().findStream("retired").isPresent()) {
      waitForRollbackReport(operator, "older metadata");
    }
  }

  @Test
  void keepsDrainConfirmedWhileTargetsOfTwoZonesAreDownOrReportsBackup() {
    cluster.runFor(ofSeconds(2));
    Runnable backup = backUpControllers(cluster);

    executeAndRollBack(admin -> admin.drainNodeAsync("broker-c1"), backup);

    if (cluster.getMetadata().findNode("broker-c1").orElseThrow().mode() != NodeMode.DRAINED) {
      waitForRollbackReport(operator, "older metadata");
    }
  }

  @Test
  void appliesButDoesNotConfirmDrainWhileTargetsOfTwoZonesAreStopped() {
    List<String> stoppedIds = List.of("target-b1", "target-c1");
    stoppedIds.forEach(id -> cluster.getServer(id).kill());
    cluster.runFor(ofSeconds(2));

    operator.verifyRefused(
        admin -> admin.drainNodeAsync("broker-c1"),
        OrderbusException.Code.UNAVAILABLE,
        "target-b1, target-c1");

    assertThat(cluster.getMetadata().findNode("broker-c1").orElseThrow().mode())
        .isEqualTo(NodeMode.DRAINED);
    stoppedIds.forEach(id -> operator.execute(admin -> admin.declareTargetLostAsync(id)));
    operator.execute(admin -> admin.undrainNodeAsync("broker-c1"));
  }

  /** The two stopped targets alone could later confirm controllers on a backup. */
  @Test
  void confirmsNoCommandWhileOneTargetIsStoppedInEachOfTwoZones() {
    var large = new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(1, 2));
    var largeOperator = new Operator(large, "c");
    largeOperator.execute(admin -> admin.createStreamAsync("retired"));
    large.getServer("target-a1").kill();
    large.getServer("target-b1").kill();
    large.runFor(ofSeconds(2));

    largeOperator.verifyRefused(
        admin -> admin.deleteStreamAsync("retired"),
        OrderbusException.Code.UNAVAILABLE,
        "target-a1, target-b1");

    largeOperator.execute(admin -> admin.removeNodeAsync("target-a1"));
    largeOperator.execute(admin -> admin.createStreamAsync("later"));
  }

  @Test
  void confirmsCommandsWhileDrainedTargetsAreStopped() {
    var large = new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(1, 2));
    var largeOperator = new Operator(large, "c");
    for (String targetId : List.of("target-a1", "target-b1", "target-c1")) {
      largeOperator.execute(admin -> admin.drainNodeAsync(targetId));
      large.getServer(targetId).kill();
      large.runFor(ofSeconds(1));
    }

    largeOperator.execute(admin -> admin.createStreamAsync("later"));

    assertThat(large.getMetadata().findStream("later")).isPresent();
  }

  @Test
  void keepsVersionOfAnotherHistoryOnTargetThatOnlyBrokersReach() {
    cluster.runFor(ofSeconds(2));
    ServerHost outdated = cluster.getServer("target-c1");
    outdated.kill();
    Runnable backup = backUpControllers(cluster);
    venue.createStream("lost");
    stopServers();
    backup.run();
    Cancellable cut =
        cluster
            .getNetworkFaults()
            .cutBothWays(
                host -> host.getRole() == STORAGE && !host.equals(outdated),
                host -> host.getRole() == CONTROLLER);
    cluster.getServers().forEach(ServerHost::start);
    cluster.runFor(ofSeconds(3));

    operator.verifyRefused(
        admin -> admin.drainNodeAsync("broker-c1"),
        OrderbusException.Code.UNAVAILABLE,
        "have not recorded");
    cut.cancel();

    waitForRollbackReport(operator, "target-a1");
  }

  @Test
  void confirmsACommandWhileOneTargetCannotRecordIt() {
    cluster.getServer("target-a1").getDisk().setHung(true);

    venue.setRetention(Duration.ofHours(1));
    assertThat(venue.getMetadata().getRetention().maxAgeMillis()).isEqualTo(3_600_000);

    cluster.getServer("target-b1").kill();
    assertThatThrownBy(() -> venue.setRetention(Duration.ofHours(2)))
        .hasMessageContaining("have not recorded");
  }

  @Test
  void leavesNoTraceOfABackupThatRanBeforeTheTargets() {
    venue.createStream("retired");
    appendObjects(1);
    Runnable backup = backUpControllers(cluster);
    operator.execute(admin -> admin.deleteStreamAsync("retired"));
    stopServers();
    Runnable newest = backUpControllers(cluster);

    backup.run();
    cluster.getServers(CONTROLLER).forEach(ServerHost::start);
    cluster.runFor(ofSeconds(3));
    cluster.getServers(BROKER).forEach(ServerHost::start);
    cluster.runFor(ofSeconds(3));
    cluster.getServers(STORAGE).forEach(ServerHost::start);
    waitForRollbackReport(operator, "target-a1");
    cluster.getServers(CONTROLLER).forEach(ServerHost::kill);
    newest.run();
    cluster.getServers(CONTROLLER).forEach(ServerHost::start);

    operator.waitUntilHealthy();
    appendObjects(1);
    SnapshotCluster.assertFailure(
        OrderbusException.Code.STREAM_NOT_FOUND,
        "retired",
        () -> venue.waitForResult(venue.client.openReaderAsync("retired", 0)));
  }

  @Test
  void reportsThatNoTargetHasConfirmedTheMetadata() {
    stopServers();
    cluster.getServers(CONTROLLER).forEach(ServerHost::start);
    cluster.getServers(BROKER).forEach(ServerHost::start);

    assertThat(operator.waitForProblem("metadata_commits_stalled").description())
        .contains("has heard no storage target");
  }

  /** The fork makes more changes than the backup lacks, so a count of changes would hide it. */
  @Test
  void detectsAForkThatAnOutdatedTargetHasConfirmed() {
    appendObjects(1);
    ServerHost outdated = cluster.getServer("target-c1");
    outdated.kill();
    cluster.runFor(ofSeconds(2));
    Runnable backup = backUpControllers(cluster);
    venue.createStream("lost");
    stopServers();

    backup.run();
    cluster.getServers(CONTROLLER).forEach(ServerHost::start);
    cluster.getServers(BROKER).forEach(ServerHost::start);
    outdated.start();
    for (int count = 0; count < 5; count++) {
      venue.restartBrokers();
    }
    assertThatThrownBy(() -> venue.createStream("forked")).hasMessageContaining("storage target");
    cluster.getServer("target-a1").start();

    waitForRollbackReport(operator, "target-a1");
    // It has not replaced its recorded version with the fork's.
    cluster.getServer("target-a1").kill();
    cluster.runFor(ofSeconds(2));
    cluster.getServer("target-a1").start();
    waitForRollbackReport(operator, "target-a1");
  }

  @Test
  void reusesNoStreamIdIndexOrSnapshotIdWhenOneBackupIsAcceptedRepeatedly() throws IOException {
    appendObjects(1);
    Runnable backup = backUpControllers(cluster);
    Set<Integer> streamIds = new HashSet<>();
    Set<Long> snapshotIds = new HashSet<>();
    for (int round = 1; round <= 3; round++) {
      venue.createStream("payroll");
      streamIds.add(cluster.getMetadata().findStream("payroll").orElseThrow().streamId());
      venue.restartBrokers();
      appendObjects(1);
      new SnapshotCluster(venue).storeAsSuccessor("a", new byte[] {1});
      snapshotIds.add(venue.getMetadata().getSnapshots().lastSnapshotId());
      int lostEpoch = venue.getMetadata().epoch();
      long lostIndex = venue.getMetadata().offloadedIndex();

      acceptBackup(backup);

      assertThat(streamIds).hasSize(round);
      assertThat(snapshotIds).hasSize(round);
      assertThat(venue.getMetadata().epoch()).isGreaterThan(lostEpoch);
      assertThat(venue.getMetadata().chain().getFirst().startIndex()).isGreaterThan(lostIndex);
    }
    verifyRecords(0, 40);
  }

  @Test
  void keepsRecordsThatWereNotOffloaded() throws IOException {
    appendObjects(1);
    cluster.getServers(BROKER).forEach(broker -> broker.setObjectStorePartitioned(true));
    venue.appendRecords(venue.openProducer("gateway"), 5);
    Runnable backup = backUpControllers(cluster);
    venue.createStream("lost");
    stopServers();
    cluster.getServers(BROKER).forEach(broker -> broker.setObjectStorePartitioned(false));

    acceptBackup(backup);

    verifyRecords(0, 15);
  }

  @Test
  void keepsRecordsWhoseSegmentWasMergedAfterTheBackup() throws IOException {
    appendObjects(1);
    cluster.getServers(BROKER).forEach(broker -> broker.setObjectStorePartitioned(true));
    for (int count = 0; count < 12; count++) {
      restartOwner();
      venue.appendRecords(venue.openProducer("gateway"), 1);
    }
    Runnable backup = backUpControllers(cluster);
    List<Segment> chain = venue.getMetadata().chain();
    // The merge takes the shortest segments, and these have more entries.
    for (int count = 0; count < 22; count++) {
      restartOwner();
      List.of("first", "second", "third", "fourth").forEach(venue::openProducer);
    }
    assertThat(venue.getMetadata().chain()).doesNotContain(chain.get(6));
    stopServers();
    cluster.getServers(BROKER).forEach(broker -> broker.setObjectStorePartitioned(false));

    acceptBackup(backup);

    verifyRecords(0, 22);
  }

  @Test
  void omitsAnEntryThatALostTakeoverHasDiscarded() throws IOException {
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, 1);
    cluster.getServers(BROKER).forEach(broker -> broker.setObjectStorePartitioned(true));
    Runnable backup = backUpControllers(cluster);
    ServerHost owner = cluster.getServer(venue.waitForOwnerId());
    ServerHost holder = cluster.getServer("target-" + owner.getZone() + "1");
    Cancellable cut =
        cluster.getNetworkFaults().cutOneWay(owner::equals, host -> !host.equals(holder));
    var _ = producer.appendRecordAsync(ByteBuffer.allocate(1));
    cluster.runFor(ofMillis(30));
    List.of(owner, holder).forEach(ServerHost::kill);
    venue.clientHost.setPaused(true);
    cluster.runFor(ofSeconds(3));
    cut.cancel();
    assertThat(venue.getMetadata().isTakeoverComplete()).isTrue();
    stopServers();
    cluster.getServers(BROKER).forEach(broker -> broker.setObjectStorePartitioned(false));
    venue.clientHost.setPaused(false);

    acceptBackup(backup);

    verifyRecords(0, 10);
  }

  @Test
  void failsTheReadersFromBeforeTheLoss() throws IOException {
    appendObjects(1);
    Runnable backup = backUpControllers(cluster);
    venue.restartBrokers();
    StreamReader reader = venue.openReader(10);

    acceptBackup(backup);
    appendObjects(1);

    assertThatThrownBy(() -> venue.readRecords(reader))
        .isInstanceOfSatisfying(
            OrderbusException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(OrderbusException.Code.DATA_LOST));
  }

  @Test
  void continuesAfterRecordsThatTheLostMetadataExpired() throws IOException {
    appendObjects(1);
    venue.setRetention(Duration.ofHours(1));
    Runnable backup = backUpControllers(cluster);
    venue.restartBrokers();
    appendObjects(2);
    venue.expireAllRecords();
    appendObjects(1);

    acceptBackup(backup);

    assertThat(venue.getStartOffset()).isEqualTo(30);
    assertThat(venue.getMetadata().getRetention().maxAgeMillis()).isEqualTo(Retention.FOREVER);
    verifyRecords(30, 40);
  }

  @Test
  void reportsNoUnreadableHistoryForRecordsThatTheLostMetadataExpired() throws IOException {
    appendObjects(2);
    Runnable backup = backUpControllers(cluster);
    venue.expireAllRecords();
    appendObjects(1);

    // The descriptor is unreadable at first, so the scans run before the owner adopts it.
    InMemoryObjectStore store = cluster.getObjectStore();
    store.getObjects().keySet().stream()
        .filter(key -> StreamDescriptor.parseStreamId(key).isPresent())
        .forEach(store.getArchivedKeys()::add);
    venue.startOnBackup(backup);
    cluster.runFor(ofSeconds(3));

    for (int count = 0; count < 100; count++) {
      assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
          .noneMatch(problem -> problem.kind().equals("history_unreadable"));
      cluster.runFor(ofMillis(100));
    }
    assertThat(venue.getMetadata().needsArchiveAdoption()).isTrue();
    store.getArchivedKeys().clear();
    operator.waitUntilHealthy();
    verifyRecords(20, 30);
  }

  @Test
  void continuesAStreamThatHadNoSegmentInTheBackup() throws IOException {
    assertThat(venue.getMetadata().chain()).isEmpty();
    Runnable backup = backUpControllers(cluster);
    appendObjects(1);

    acceptBackup(backup);

    verifyRecords(0, 10);
  }

  @Test
  void deletesAStreamThatTheBucketMarksAsDeleted() throws IOException {
    appendObjects(1);
    Runnable backup = backUpControllers(cluster);
    operator.execute(admin -> admin.deleteStreamAsync(STREAM));
    cluster.waitUntil("the objects are deleted", TIMEOUT, () -> venue.listKeys().isEmpty());

    acceptBackup(backup);

    assertThat(operator.execute(Admin::listStreamsAsync)).isEmpty();
    venue.createStream(STREAM);
    verifyRecords(0, 0);
  }

  @Test
  void freesTheSpillOfALostStream() throws IOException {
    appendObjects(1);
    Runnable backup = backUpControllers(cluster);
    cluster.getServers(BROKER).forEach(broker -> broker.setObjectStorePartitioned(true));
    venue.createStream("lost");
    Producer producer = venue.waitForResult(venue.client.openProducerAsync("lost", "gateway"));
    for (int index = 0; index < 100; index++) {
      venue.waitForResult(producer.appendRecordAsync(ByteBuffer.allocate(8 << 10)));
    }
    assertThat(getSpillBytes()).isGreaterThan(100 << 10);
    stopServers();
    cluster.getServers(BROKER).forEach(broker -> broker.setObjectStorePartitioned(false));

    acceptBackup(backup);

    cluster.waitUntil("the spill is freed", TIMEOUT, () -> getSpillBytes() < 32 << 10);
  }

  @Test
  void ignoresAnAcceptanceOnceTheControllersAreCurrent() throws IOException {
    appendObjects(1);
    Runnable backup = backUpControllers(cluster);
    venue.createStream("later");

    acceptBackup(() -> {});
    assertThat(venue.getMetadata().getGeneration()).isZero();
    List<ServerHost> restarted =
        cluster.getServers().stream().filter(host -> host.getRole() != STORAGE).toList();
    restarted.forEach(ServerHost::kill);
    backup.run();
    restarted.forEach(ServerHost::start);
    cluster.runFor(ofSeconds(5));

    waitForRollbackReport(operator, "target-a1");
  }

  private static void waitForRollbackReport(Operator operator, String nodeId) {
    operator.waitForStatus(
        "a rollback that names " + nodeId,
        status ->
            status.problems().stream()
                .anyMatch(
                    problem ->
                        problem.kind().equals("metadata_commits_stalled")
                            && problem.description().contains(nodeId)));
  }

  /** Only target-a1 records {@code command}. All other servers then start on {@code backup}. */
  private void executeAndRollBack(
      Function<Admin, CompletableFuture<Void>> command, Runnable backup) {
    ServerHost recorder = cluster.getServer("target-a1");
    // Brokers still reach these targets, which the fence of a deletion requires.
    Cancellable cut =
        cluster
            .getNetworkFaults()
            .cutBothWays(
                host -> host.getRole() == STORAGE && !host.equals(recorder),
                host -> host.getRole() == CONTROLLER);
    cluster.runFor(ofSeconds(2));
    operator.execute(command);

    cluster.getServers().forEach(ServerHost::powerOff);
    cut.cancel();
    backup.run();
    cluster.getServers().stream().filter(host -> !host.equals(recorder)).forEach(ServerHost::start);
    cluster.runFor(ofSeconds(10));
  }

  private void restartOwner() {
    ServerHost owner = cluster.getServer(venue.waitForOwnerId());
    owner.kill();
    owner.start();
    cluster.runFor(ofMillis(500));
  }

  private void stopServers() {
    cluster.runFor(ofSeconds(2));
    cluster.getServers().forEach(ServerHost::kill);
  }

  private void acceptBackup(Runnable backup) throws IOException {
    venue.startOnBackup(backup);
    cluster.runFor(ofSeconds(3));
    operator.waitUntilHealthy();
  }

  private void appendObjects(int objectCount) {
    venue.appendObjects(venue.openProducer("gateway"), objectCount);
  }

  private long getSpillBytes() {
    return ((StorageNode) cluster.getServer("target-a1").getNode())
        .collectStatistics()
        .spillUsedBytes();
  }

  /** Appends 10 records at {@code endOffset}, and reads all from this and a restored cluster. */
  private void verifyRecords(long startOffset, long endOffset) {
    appendObjects(1);
    venue.restartBrokers();
    List<String> expected = listRecords("old", startOffset, endOffset + 10);
    assertThat(venue.readRecords(startOffset)).isEqualTo(expected);
    assertThat(venue.verifyBucket()).allSatisfy(report -> assertThat(report.problems()).isEmpty());
    assertThat(venue.restoreAs("new", GapPolicy.FAIL).readRecords(startOffset)).isEqualTo(expected);
  }
}
