package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.OrderbusException;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a backlog disappear from the targets while the object store is down. */
final class MissingDataTest {
  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "c");
  private final List<ServerHost> targets = cluster.getServers(STORAGE);
  private final long segmentId = venue.getMetadata().getOpenSegmentId();

  @BeforeEach
  void commitBacklog() {
    venue.setObjectStoreDown(true);
    venue.commitBulkData(4);
  }

  @Test
  void keepsRecordsWhenEveryDataDirectoryIsChangedAndReverted() {
    verifyRevertOfDirectories(/* restartsOwner= */ false);
  }

  private void verifyRevertOfDirectories(boolean restartsOwner) {
    Map<ServerHost, SimulatedDisk.Snapshot> originalDisks = new LinkedHashMap<>();
    for (ServerHost target : targets) {
      target.kill();
      originalDisks.put(target, target.getDisk().takeSnapshot());
      target.getDisk().erase();
      target.start();
      if (restartsOwner) {
        LoadedCluster.restartHost(venue.getOwner());
      }
      venue.runFor(ofSeconds(2));
    }
    operator.waitForProblem("stream_data_missing");

    originalDisks.forEach(
        (target, snapshot) -> {
          target.kill();
          target.getDisk().restore(snapshot);
          target.start();
        });
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);

    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  @Test
  void reportsReplacedDiskUntilBacklogIsCopied() {
    for (ServerHost target : targets) {
      target.kill();
      target.getDisk().erase();
      target.start();
      operator.waitForProblem("replica_damaged");
      waitUntilRepaired();
    }

    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsReplacedDiskWhileOwnerChangesEveryThreeSeconds(boolean isIdle) {
    if (isIdle) {
      venue.getProducers().forEach(RecordingProducer::stopLoad);
    }
    ServerHost target = venue.getTarget("b");
    target.replaceMachine();
    target.start();

    for (int count = 0; count < 4; count++) {
      venue.runFor(ofSeconds(3));
      LoadedCluster.restartHost(venue.getOwner());
    }

    assertThat(venue.getMetadata().chain())
        .flatMap(Segment::ensemble)
        .noneMatch(cluster.getMetadata()::hasLostDisk);
    cluster.verifyHistories();
  }

  @Test
  void repairsTwoReplacedDisksUnderOneOwner() {
    replaceDisks("b", "c");
    verifyRepair(/* ownerCount= */ 1, ofSeconds(30));
  }

  @Test
  void repairsTwoReplacedDisksWhileOwnerChangesEveryThreeSeconds() {
    replaceDisks("b", "c");
    verifyRepair(/* ownerCount= */ 10, ofSeconds(3));
  }

  @Test
  void repairsSlowReplacedDiskUnderOneOwner() {
    replaceDiskWithSlowOne();
    verifyRepair(/* ownerCount= */ 1, ofSeconds(30));
  }

  @Test
  void repairsSlowReplacedDiskWhileOwnerChangesEveryThreeSeconds() {
    replaceDiskWithSlowOne();
    verifyRepair(/* ownerCount= */ 10, ofSeconds(3));

    verifyRecordsWithoutTarget("a");
  }

  /** The rolled-back members keep the segment's first entries, so only its last are copied. */
  @Test
  void repairsSlowRolledBackDisksWhileOwnerChangesEveryThreeSeconds() {
    Map<ServerHost, SimulatedDisk.Snapshot> olderDisks = new LinkedHashMap<>();
    for (ServerHost target : List.of(venue.getTarget("b"), venue.getTarget("c"))) {
      olderDisks.put(target, target.getDisk().takeSnapshot());
    }
    venue.commitBulkData(4);
    olderDisks.forEach(
        (target, snapshot) -> {
          target.kill();
          target.getDisk().restore(snapshot);
          target.getDisk().setThroughput(1 << 20);
          target.start();
        });
    venue.runFor(ofSeconds(2));
    verifyRepair(/* ownerCount= */ 10, ofSeconds(3));

    verifyRecordsWithoutTarget("a");
  }

  @Test
  void keepsRecordsWhenEveryMachineRestartsOnWrongDirectoryAndIsReverted() {
    verifyRevertOfDirectories(/* restartsOwner= */ true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "idle", "closed"})
  void repairsFirstCorruptCopy(String segmentState) {
    if (segmentState.equals("closed")) {
      LoadedCluster.restartHost(venue.getOwner());
      venue.verifyWritesResume();
    } else if (segmentState.equals("idle")) {
      venue.getProducers().forEach(RecordingProducer::stopLoad);
    }
    venue.runFor(ofSeconds(6));
    SimulatedDisk disk = venue.getTarget("b").getDisk();
    listSpillFiles(disk).forEach(file -> disk.flipBit(file, 100, 0));

    operator.waitForProblem("replica_damaged");
    waitUntilRepaired();

    assertThat(venue.getMetadata().chain()).noneMatch(segment -> segment.segmentId() == segmentId);
    cluster.verifyHistories();
  }

  @Test
  void reportsRecordsOnNoTargetAndAcceptsTheirLoss() {
    targets.forEach(MissingDataTest::deleteSpillFiles);
    RecordingReader reader = venue.getClient("b").openReader(venue.stream, 0);
    cluster.expectEnd(venue.stream);

    String description = operator.waitForProblem("stream_data_missing").description();
    long endOffset = venue.getMetadata().findAttribute(Gap.class).orElseThrow().end().offset();
    String expectedOffsets = "offsets 0 to %d".formatted(endOffset - 1);
    assertThat(description).contains(expectedOffsets);
    cluster.waitUntil("the reader fails", ofSeconds(5), () -> reader.findFailure().isPresent());
    OrderbusException failure = reader.findFailure().orElseThrow();
    assertThat(failure.getCode()).isEqualTo(OrderbusException.Code.UNREADABLE);
    assertThat(failure).hasMessageContaining(expectedOffsets);
    venue.runFor(ofSeconds(1));
    venue.verifyWritesAreRefused(ofSeconds(3));

    venue.setObjectStoreDown(false);
    operator.execute(admin -> admin.acceptDataLossAsync("orders"));
    operator.waitUntilHealthy();
    assertThat(venue.getMetadata().getOrigins()).hasSize(1);
  }

  @Test
  void resumesWhenFilesOfOneTargetReturn() throws IOException {
    SimulatedDisk disk = venue.getTarget("b").getDisk();
    Map<Path, byte[]> contents = new LinkedHashMap<>();
    for (Path file : listSpillFiles(disk)) {
      contents.put(file, disk.readFile(file));
    }
    targets.forEach(MissingDataTest::deleteSpillFiles);
    operator.waitForProblem("stream_data_missing");

    for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
      disk.replaceFile(file.getKey(), ByteBuffer.wrap(file.getValue()));
    }

    waitUntilRepaired();
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  @Test
  void resumesAfterSecondGapAndStopsChangingMetadata() throws IOException {
    int epoch = venue.getMetadata().epoch();
    for (int count = 0; count < 2; count++) {
      Map<ServerHost, Map<Path, byte[]>> contents = new LinkedHashMap<>();
      for (ServerHost target : targets) {
        contents.put(target, new LinkedHashMap<>());
        for (Path file : listSpillFiles(target.getDisk())) {
          contents.get(target).put(file, target.getDisk().readFile(file));
        }
        deleteSpillFiles(target);
      }
      cluster.waitUntil("a recorded gap", ofSeconds(60), this::hasGap);
      long version = cluster.getMetadata().getVersion();
      venue.runFor(ofSeconds(1));
      assertThat(cluster.getMetadata().getVersion() - version).isLessThan(10);

      for (ServerHost target : targets) {
        for (Map.Entry<Path, byte[]> file : contents.get(target).entrySet()) {
          target.getDisk().replaceFile(file.getKey(), ByteBuffer.wrap(file.getValue()));
        }
      }
      cluster.waitUntil("the end of the gap", ofSeconds(60), () -> !hasGap());
      waitUntilRepaired();
      venue.verifyWritesResume();
    }
    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
  }

  private void replaceDisks(String... zones) {
    for (String zone : zones) {
      venue.getTarget(zone).replaceMachine();
      venue.getTarget(zone).start();
      venue.runFor(ofSeconds(1));
    }
  }

  /** The copy of the backlog of 4 MiB then takes at least 4 s. */
  private void replaceDiskWithSlowOne() {
    replaceDisks("b");
    venue.getTarget("b").getDisk().setThroughput(1 << 20);
  }

  private void verifyRepair(int ownerCount, Duration ownershipDuration) {
    for (int count = 0; count < ownerCount; count++) {
      LoadedCluster.restartHost(venue.getOwner());
      venue.runFor(ownershipDuration);
    }

    assertThat(venue.getMetadata().chain())
        .flatMap(Segment::ensemble)
        .noneMatch(cluster.getMetadata()::hasLostDisk);
  }

  private void verifyRecordsWithoutTarget(String zone) {
    venue.getTarget(zone).replaceMachine();
    targets.forEach(target -> target.getDisk().setThroughput(1L << 30));
    venue.getTarget(zone).start();
    venue.runFor(ofSeconds(1));
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  private boolean hasGap() {
    return venue.getMetadata().findAttribute(Gap.class).isPresent();
  }

  private void waitUntilRepaired() {
    operator.waitForStatus(
        "the repair",
        status ->
            status.problems().stream()
                .noneMatch(problem -> problem.kind().equals("replica_damaged")));
  }

  private static void deleteSpillFiles(ServerHost target) {
    listSpillFiles(target.getDisk()).forEach(target.getDisk()::eraseFile);
  }

  private static List<Path> listSpillFiles(SimulatedDisk disk) {
    return disk.listFiles().stream()
        .filter(file -> file.getFileName().toString().startsWith("spill-"))
        .toList();
  }
}
