package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.StreamDescriptor;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TargetDiskTest {
  enum Damage {
    EMPTY,
    OLD,
    CORRUPT
  }

  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final ServerHost targetA = venue.getTarget("a");
  private final ServerHost targetB = venue.getTarget("b");
  private final ServerHost targetC = venue.getTarget("c");
  private final SimulatedDisk.Snapshot earlySnapshot = targetB.getDisk().takeSnapshot();

  /** After 20 ms target C is still a member of the ensemble; after 2 s it is not. */
  @ParameterizedTest
  @CsvSource({"EMPTY,20", "EMPTY,2000", "OLD,20", "OLD,2000"})
  void refusesWritesRatherThanContinueFromShorterHistory(Damage damage, int lagMillis) {
    ServerHost owner = venue.getOwner();
    Cancellable lag = venue.network.cutOneWay(owner::equals, targetC::equals);
    List<Write> writes = venue.appendWrites();
    venue.runFor(ofMillis(lagMillis));
    assertThat(writes).allMatch(Write::isCommitted);
    assertThat(venue.getEnsembleIds()).hasSize(lagMillis == 20 ? 3 : 2);

    // The brokers restart too, so that target A has the only copy of the writes.
    targetA.setPaused(true);
    damageTargetB(damage);
    cluster.getServers(BROKER).forEach(Host::kill);
    venue.runFor(ofMillis(200));
    lag.cancel();
    cluster.getServers(BROKER).forEach(Host::start);
    venue.verifyWritesAreRefused(ofSeconds(10));

    targetA.setPaused(false);
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 1000, 1400})
  void keepsAcknowledgedRecordsThroughPowerLossEverywhere(int delayMicros) {
    venue.runFor(ofSeconds(5));
    List<Write> writes = venue.appendWrites();
    venue.messages.waitForMessage(hasRole(BROKER), MessageMonitor::isDataEntry);
    cluster.getSimulator().runFor(Duration.ofNanos(1000L * delayMicros));
    List<Host> hosts = cluster.getHosts().stream().filter(Host::isRunning).toList();

    hosts.forEach(Host::powerOff);
    assertThat(writes).anyMatch(write -> write.getWriteId() != null && !write.hasOutcome());
    venue.runFor(ofSeconds(1));
    hosts.forEach(Host::start);
    long startNanos = venue.getTimeNanos();
    ZONES.forEach(venue::startLoad);

    cluster.waitUntil("all producers open", RESUME_LIMIT, () -> venue.getProducers().size() == 12);
    venue.verifyWritesResume(venue.getProducers(), startNanos);
    cluster.verifyHistories();
  }

  @Test
  void takesOverAroundCorruptionInTheMiddleOfTheWal() {
    AtomicInteger reportCount =
        venue.messages.countMessages(
            targetB::equals,
            message ->
                message instanceof Message.Response(_, SegmentStatus status) && !status.intact());

    cluster.getServers(BROKER).forEach(Host::kill);
    damageTargetB(Damage.CORRUPT);
    // A takeover prefers to read from the target in its own zone.
    cluster.getServer("broker-b1").start();
    venue.verifyWritesResume();

    assertThat(reportCount).hasPositiveValue();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "manifest"})
  void restoresCorruptMetadataFileFromItsCopy(String fileName) {
    Path file = ServerHost.DATA_DIRECTORY.resolve(fileName);
    cluster.getServers(BROKER).forEach(Host::kill);
    targetB.kill();
    targetB.getDisk().flipBit(file, 13, 0);
    assertThat(readFile(file)).isNotEqualTo(readFile(file.resolveSibling(fileName + ".copy")));

    targetB.start();
    cluster.getServer("broker-b1").start();
    venue.verifyWritesResume();

    assertThat(readFile(file)).isEqualTo(readFile(file.resolveSibling(fileName + ".copy")));
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @EnumSource
  void repairsClosedSegmentDuringOutageAndSurvivesLossOfItsLastCopy(Damage damage) {
    venue.setObjectStoreDown(true);
    targetC.kill();
    venue.waitForEnsembleSize(2);
    long segmentId = venue.getMetadata().getOpenSegmentId();
    venue.commitBulkData(1);
    targetC.start();
    venue.waitForEnsembleSize(3);

    damageTargetB(damage);
    venue.verifyWritesResume();
    venue.verifyLatencyIsOnTarget(ofSeconds(12));
    assertThat(venue.getMetadata().chain()).noneMatch(segment -> segment.segmentId() == segmentId);

    targetA.kill();
    targetA.getDisk().erase();
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.verifyWritesResume();
    cluster.verifyHistories();
    assertThat(cluster.getObjectStore().getObjects().tailMap(cluster.getClusterId()).keySet())
        .as("only descriptors and claims, and no entries")
        .allMatch(key -> StreamDescriptor.parseStreamId(key).isPresent() || key.endsWith("_claim"));
  }

  @Test
  void replacesEveryTargetWithFaultInEachChange() {
    for (String zone : ZONES) {
      ServerHost oldTarget = venue.getTarget(zone);
      ServerHost newTarget = cluster.addServer(STORAGE, zone);
      newTarget.start();
      venue.runFor(ofMillis(500));
      oldTarget.drain();
      ServerHost owner = venue.getOwner();
      venue.messages.waitForMessage(
          owner::equals,
          zone.equals("a") ? MessageMonitor::isSegmentHeader : MessageMonitor::isSegmentProposal);
      switch (zone) {
        case "a" -> owner.kill();
        case "b" ->
            venue.network.isolateHosts(host -> host.equals(owner) || host.equals(oldTarget));
        default -> newTarget.kill();
      }
      venue.verifyWritesResume();

      venue.network.healAll();
      List.of(owner, newTarget).forEach(Host::start);
      cluster.waitUntil(
          "the change completes",
          ofSeconds(20),
          () -> !oldTarget.isRunning() && venue.getEnsembleIds().contains(newTarget.getName()));
      venue.waitForOffload();
      oldTarget.getDisk().erase();
    }

    venue.waitForEnsembleSize(3);
    assertThat(venue.getEnsembleIds()).containsExactly("target-a2", "target-b2", "target-c2");
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    cluster.verifyHistories();
  }

  @Test
  void doesNotCompleteDrainThatWouldLeaveOneZone() {
    targetC.kill();
    venue.waitForEnsembleSize(2);

    targetB.drain();
    venue.verifyLatencyIsOnTarget(ofSeconds(5));
    assertThat(targetB.isRunning()).isTrue();

    targetC.start();
    cluster.waitUntil("the drain completes", RESUME_LIMIT, () -> !targetB.isRunning());
    cluster.verifyHistories();
  }

  private void damageTargetB(Damage damage) {
    targetB.kill();
    SimulatedDisk disk = targetB.getDisk();
    switch (damage) {
      case EMPTY -> disk.erase();
      case OLD -> disk.restore(earlySnapshot);
      case CORRUPT -> PayloadCorruption.corruptDataFiles(disk, 0.5);
    }
    targetB.start();
  }

  private byte[] readFile(Path path) {
    return PayloadCorruption.readFile(targetB.getDisk(), path);
  }
}
