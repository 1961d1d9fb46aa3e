package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.cluster.ServerHost.DATA_DIRECTORY;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All nodes of a role run with another {@code data_directory}, and then with the first again. */
final class RevertedDirectoryTest {
  /** What the second directory holds at first. */
  enum Contents {
    EMPTY,
    COPY
  }

  private static final Path SECOND_DIRECTORY = Path.of("/second");

  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "c");

  @ParameterizedTest
  @CsvSource({"EMPTY, false", "EMPTY, true", "COPY, true"})
  void refusesWritesOnRevertedTargets(Contents contents, boolean restartsAllNodes) {
    runWithSecondDirectories(STORAGE, contents, /* isObjectStoreDown= */ true);
    List<ServerHost> restarted =
        restartsAllNodes ? cluster.getServers() : cluster.getServers(STORAGE);

    restartTogether(restarted, STORAGE, DATA_DIRECTORY);
    venue.runFor(ofSeconds(12));
    venue.verifyWritesAreRefused(ofSeconds(3));
    assertThat(operator.execute(Admin::getClusterStatusAsync).verdict())
        .isEqualTo(ClusterStatus.Verdict.UNAVAILABLE);

    restartTogether(restarted, STORAGE, SECOND_DIRECTORY);
    verifyRecovery();
  }

  /** A running owner needs no takeover, so only its audit finds that the segments are gone. */
  @Test
  void reportsBacklogThatRevertedCopiesLack() {
    runWithSecondDirectories(STORAGE, Contents.COPY, /* isObjectStoreDown= */ true);
    venue.commitBulkData(2);

    restartTogether(cluster.getServers(STORAGE), STORAGE, DATA_DIRECTORY);

    assertThat(operator.waitForProblem("stream_data_missing").subjects()).containsExactly("orders");
  }

  @ParameterizedTest
  @CsvSource({
    "EMPTY, false, true",
    "EMPTY, false, false",
    "EMPTY, true, true",
    "COPY, true, false"
  })
  void commitsNothingOnRevertedControllers(
      Contents contents, boolean restartsAllNodes, boolean isObjectStoreDown) {
    runWithSecondDirectories(CONTROLLER, contents, isObjectStoreDown);
    List<ServerHost> restarted =
        restartsAllNodes ? cluster.getServers() : cluster.getServers(CONTROLLER);

    restartTogether(restarted, CONTROLLER, DATA_DIRECTORY);
    venue.runFor(ofSeconds(12));
    verifyRollbackIsReported();

    restartTogether(restarted, CONTROLLER, SECOND_DIRECTORY);
    verifyRecovery();
  }

  /** Meanwhile, their metadata version passes the last one that the targets have seen. */
  @Test
  void commitsNothingOnRevertedControllersThatStartBeforeTheTargets() {
    runWithSecondDirectories(CONTROLLER, Contents.COPY, /* isObjectStoreDown= */ true);
    cluster.getServers().forEach(ServerHost::powerOff);
    restartTogether(cluster.getServers(CONTROLLER), CONTROLLER, DATA_DIRECTORY);
    for (int count = 0; count < 5; count++) {
      cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
      venue.runFor(ofSeconds(2));
    }

    cluster.getServers(STORAGE).forEach(ServerHost::start);
    venue.verifyWritesAreRefused(ofSeconds(5));
    verifyRollbackIsReported();

    restartTogether(cluster.getServers(), CONTROLLER, SECOND_DIRECTORY);
    verifyRecovery();
  }

  /** A command to a stream would give it a later version than any that the targets have seen. */
  @Test
  void changesNoStreamOnRevertedControllersUntilATargetIsHeard() {
    runWithSecondDirectories(CONTROLLER, Contents.COPY, /* isObjectStoreDown= */ true);
    cluster.getServers().forEach(ServerHost::powerOff);
    restartTogether(cluster.getServers(CONTROLLER), CONTROLLER, DATA_DIRECTORY);
    for (int count = 0; count < 5; count++) {
      cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
      venue.runFor(ofSeconds(2));
    }
    Admin admin = venue.getClient("a").getClient().getAdmin();
    var commands =
        List.of(admin.createStreamAsync("new"), admin.setPreferredZoneAsync("orders", "b"));
    cluster.waitUntil(
        "the commands end", ofSeconds(60), () -> commands.stream().allMatch(Future::isDone));

    cluster.getServers(STORAGE).forEach(ServerHost::start);

    verifyRollbackIsReported();
    assertThat(commands)
        .allSatisfy(
            command -> assertThat(command.exceptionNow()).hasMessageContaining("storage target"));
    restartTogether(cluster.getServers(), CONTROLLER, SECOND_DIRECTORY);
    verifyRecovery();
  }

  @Test
  void continuesWithOlderMetadataOnceEveryTargetAcceptsIt() throws IOException {
    Map<ServerHost, SimulatedDisk.Snapshot> backups = new LinkedHashMap<>();
    venue.setObjectStoreDown(true);
    venue.runFor(ofSeconds(1));
    cluster
        .getServers(CONTROLLER)
        .forEach(controller -> backups.put(controller, controller.getDisk().takeSnapshot()));
    cluster.expectEnd(cluster.createStream("lost"));
    venue.runFor(ofSeconds(1));
    cluster.getServers().forEach(ServerHost::kill);
    backups.forEach((controller, backup) -> controller.getDisk().restore(backup));
    cluster.getServers().forEach(ServerHost::start);
    verifyRollbackIsReported();

    Path acceptanceFile = DATA_DIRECTORY.resolve("accept-older-metadata");
    // The acceptance ends their producers and readers with DATA_LOST.
    SimulatedCluster.ZONES.forEach(zone -> venue.getClient(zone).kill());
    for (ServerHost target : cluster.getServers(STORAGE).reversed()) {
      verifyRollbackIsReported();
      target.getDisk().replaceFile(acceptanceFile, ByteBuffer.allocate(0));
      LoadedCluster.restartHost(target);
      cluster.runFor(ofSeconds(1));
    }

    venue.setObjectStoreDown(false);
    operator.waitUntilHealthy();
    var producer = cluster.startClient("a").openProducer(venue.stream, "after-acceptance");
    venue.verifyWritesResume(
        List.of(producer.startLoad(ofMillis(20), 1, 200)), venue.getTimeNanos());
    cluster.verifyHistories();
    assertThat(cluster.getServers(STORAGE))
        .noneMatch(target -> target.getDisk().exists(acceptanceFile));
  }

  @ParameterizedTest
  @CsvSource({"STORAGE, EMPTY", "STORAGE, COPY", "CONTROLLER, EMPTY", "CONTROLLER, COPY"})
  void keepsRecordsInRollingRevert(Role role, Contents contents) {
    runWithSecondDirectories(role, contents, /* isObjectStoreDown= */ true);

    cluster.getServers(role).forEach(server -> restartAndWaitForRepair(server, DATA_DIRECTORY));

    cluster.getServers().forEach(LoadedCluster::restartHost);
    verifyRecovery();
  }

  @Test
  void keepsRecordsWhenAllControllersStartEmptyTogether() {
    operator.waitUntilHealthy();
    venue.setObjectStoreDown(true);
    restartTogether(cluster.getServers(), CONTROLLER, SECOND_DIRECTORY);
    venue.runFor(ofSeconds(12));

    restartTogether(cluster.getServers(), CONTROLLER, DATA_DIRECTORY);
    verifyRecovery();
  }

  @Test
  void refusesDirectoryOfAnotherController() {
    ServerHost controller = cluster.getServer("controller-a");
    controller
        .getDisk()
        .copyDirectory(
            cluster.getServer("controller-b").getDisk(), DATA_DIRECTORY, SECOND_DIRECTORY);
    controller.setDiskErrorExpected(true);

    restartTogether(List.of(controller), CONTROLLER, SECOND_DIRECTORY);
    venue.runFor(ofSeconds(1));

    assertThat(controller.findExitCause().orElseThrow()).hasMessageContaining("controller-b");
  }

  private void runWithSecondDirectories(Role role, Contents contents, boolean isObjectStoreDown) {
    venue.setObjectStoreDown(isObjectStoreDown);
    venue.commitBulkData(2);
    for (ServerHost server : cluster.getServers(role)) {
      server.kill();
      if (contents == Contents.COPY) {
        server.getDisk().copyDirectory(server.getDisk(), DATA_DIRECTORY, SECOND_DIRECTORY);
      }
      restartAndWaitForRepair(server, SECOND_DIRECTORY);
    }
    LoadedCluster.restartHost(venue.getOwner());
    venue.verifyWritesResume();
    venue.runFor(ofSeconds(7));
  }

  private void restartAndWaitForRepair(ServerHost server, Path directory) {
    restartTogether(List.of(server), server.getRole(), directory);
    venue.runFor(ofSeconds(2));
    operator.waitForStatus(
        "the repair",
        status ->
            status.problems().stream()
                .noneMatch(problem -> problem.kind().equals("replica_damaged")));
  }

  private void restartTogether(List<ServerHost> servers, Role role, Path directory) {
    servers.forEach(ServerHost::kill);
    servers.stream()
        .filter(server -> server.getRole() == role)
        .forEach(
            server ->
                server.setDirectories(
                    directory, directory.resolve(StorageConfig.DEFAULT_SPILL_DIRECTORY)));
    servers.forEach(ServerHost::start);
  }

  private void verifyRollbackIsReported() {
    // The targets connect in any order, and the first one already causes the problem.
    operator.waitForStatus(
        "a problem that names target-a1",
        status ->
            status.problems().stream()
                .anyMatch(
                    problem ->
                        problem.kind().equals("metadata_commits_stalled")
                            && problem.description().contains("target-a1")));
    assertThat(operator.waitForProblem("metadata_commits_stalled").description())
        .contains("older metadata", "target-a1");
  }

  private void verifyRecovery() {
    venue.setObjectStoreDown(false);
    operator.waitUntilHealthy();
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }
}
