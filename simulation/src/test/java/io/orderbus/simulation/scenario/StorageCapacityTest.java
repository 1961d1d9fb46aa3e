package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static io.orderbus.simulation.scenario.LoadedCluster.restartHost;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RejectReason;
import io.orderbus.client.StreamReader;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.protocol.message.TargetMessage.SpaceLow;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StorageCapacityTest {
  private static final int WAL_FILE_BYTES = 256 << 10;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneFullOrFailingTargetStallsNothing(boolean syncFails) {
    LoadedCluster venue = new LoadedCluster();
    ServerHost target = venue.getTarget(venue.getOwner().getZone());
    SimulatedDisk disk = target.getDisk();
    venue.setObjectStoreDown(true);
    venue.setWriteInterval(ofMillis(20));
    if (syncFails) {
      disk.setSyncFailing(true);
    } else {
      disk.setCapacityBytes(disk.getUsedBytes());
    }
    AtomicInteger syncCount =
        venue.messages.countMessages(target::equals, Synced.class::isInstance);

    venue.verifyLatencyIsOnTarget(ofSeconds(10));

    assertThat(venue.getEnsembleIds()).doesNotContain(target.getName());
    assertThat(syncCount.get() == 0).as("the target acknowledged nothing").isEqualTo(syncFails);
    disk.setSyncFailing(false);
    disk.setCapacityBytes(1L << 30);
    venue.setObjectStoreDown(false);
    venue.waitForEnsembleSize(3);
    venue.cluster.verifyHistories();
  }

  @Test
  void advancesAWatermarkWithFewEntriesWhileAllTargetsAreFull() {
    LoadedCluster venue =
        new LoadedCluster(ClusterConfig.DEFAULT.withStorage(WAL_FILE_BYTES, 1 << 20));
    fillStorage(venue);
    ReaderOptions options = ReaderOptions.fromEnd().withWatermarkInterval(ofMillis(10));
    StreamReader reader =
        venue.cluster.waitForResult(
            "the open",
            ofSeconds(5),
            venue
                .getClient("a")
                .getClient()
                .openReaderAsync(venue.stream.getStreamName(), options));
    AtomicInteger storeCount =
        venue.messages.countMessages(hasRole(BROKER), StoreEntry.class::isInstance);

    venue.runFor(ofSeconds(20));

    assertThat(storeCount.get()).isLessThan(300);
    assertThat(venue.cluster.getTimeNanos() / 1000 - reader.getWatermarkMicros())
        .isLessThan(4_000_000);
  }

  @Test
  void refusesWritesWhileAllTargetsAreFullAndThenResumes() {
    LoadedCluster venue =
        new LoadedCluster(ClusterConfig.DEFAULT.withStorage(WAL_FILE_BYTES, 1 << 20));
    fillStorage(venue);

    // A takeover still fits, and must find every record that is not offloaded.
    venue.getOwner().kill();
    venue.runFor(ofSeconds(2));
    verifyRejectionForLackOfSpace(venue);
    assertThat(venue.getMetadata().isTakeoverComplete()).isTrue();

    venue.setObjectStoreDown(false);
    venue.waitForOffload();
    venue.verifyWritesResume();
    venue.cluster.verifyHistories();
  }

  @Test
  void refusesWritesWhileTwoZonesHaveNoSpaceAndThenResumes() {
    LoadedCluster venue = new LoadedCluster();
    venue.getTarget("b").getDisk().setCapacityBytes(16L * WAL_FILE_BYTES);
    venue.getTarget("c").getDisk().setCapacityBytes(20L * WAL_FILE_BYTES);
    fillStorage(venue);

    venue.getTarget("c").getDisk().setCapacityBytes(1L << 30);
    venue.verifyWritesResume();

    assertThat(venue.getMetadata().offloadedIndex()).isZero();
    assertThat(venue.getMetadata().epoch()).isEqualTo(1);
    venue.cluster.verifyHistories();
  }

  /** Until the next probe, a burst could use up the reserve that the checkpoint needs. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void ordersCheckpointAsSoonAsTargetReportsLowSpace(long seed) {
    LoadedCluster venue = new LoadedCluster(seed, ClusterConfig.DEFAULT);
    SimulatedDisk disk = venue.getTarget("c").getDisk();
    venue.setObjectStoreDown(true);
    venue.setWriteInterval(ofMillis(5));
    disk.setCapacityBytes(disk.getUsedBytes());
    venue.messages.waitForMessage(hasRole(STORAGE), SpaceLow.class::isInstance);
    AtomicInteger checkpointCount =
        venue.messages.countMessages(
            hasRole(BROKER),
            message ->
                message instanceof StoreEntry store
                    && store.entry().getType() == EntryType.CHECKPOINT);

    venue.runFor(ofMillis(2));

    assertThat(checkpointCount).hasPositiveValue();
  }

  /** A roll back to it copies the uncommitted tail, which could fill it again at once. */
  @Test
  void holdsFullTargetDownAfterItHasSpaceAgain() {
    LoadedCluster venue = new LoadedCluster();
    fillTarget(venue, "c");

    venue.getTarget("c").getDisk().setCapacityBytes(1L << 30);
    venue.messages.waitForMessage(
        venue.getTarget("c")::equals,
        message -> message instanceof Response(_, TargetStatus status) && status.hasSpace());
    venue.runFor(ofMillis(700));

    assertThat(venue.getEnsembleIds()).doesNotContain("target-c1");
    venue.waitForEnsembleSize(3);
    venue.setObjectStoreDown(false);
    venue.cluster.verifyHistories();
  }

  /** No checkpoint follows the last closed segment, and the blocked takeover cannot commit one. */
  @Test
  void offloadsClosedSegmentsDuringTakeoverWhileTargetIsFull() {
    LoadedCluster venue = new LoadedCluster(ClusterConfig.DEFAULT.withNodesPerZone(1, 2));
    fillTarget(venue, "c");
    venue.runFor(ofMillis(500));
    venue.getTarget("b").kill();
    venue.cluster.waitUntil(
        "a roll", RESUME_LIMIT, () -> !venue.getEnsembleIds().contains("target-b1"));
    long headerIndex = venue.getMetadata().chain().getLast().startIndex() - 1;

    venue.getOwner().kill();
    venue.messages.waitForMessage(hasRole(BROKER), MessageMonitor::isFenceRequest);
    venue.messages.waitForMessage(hasRole(BROKER), MessageMonitor::isSegmentHeader);
    venue.network.cutBothWays(
        hasRole(BROKER), hasRole(STORAGE).and(host -> !host.getZone().equals("c")));
    venue.setObjectStoreDown(false);
    venue.runFor(RESUME_LIMIT);

    assertThat(venue.getMetadata().isTakeoverComplete()).isFalse();
    assertThat(venue.getMetadata().offloadedIndex()).isEqualTo(headerIndex);
    venue.network.healAll();
    venue.cluster.verifyHistories();
  }

  @Test
  void staysOnTargetThroughFiveMinuteObjectStoreOutage() {
    LoadedCluster venue = new LoadedCluster();
    SimulatedCluster cluster = venue.cluster;
    venue.setWriteInterval(ofMillis(250));
    venue.waitForOffload();
    venue.setObjectStoreDown(true);
    venue.verifyLatencyIsOnTarget(ofSeconds(30));
    long offloadedOffset = venue.getMetadata().offloadedOffset();

    ServerHost firstOwner = venue.getOwner();
    restartHost(firstOwner);
    venue.verifyWritesResume();
    restartHost(venue.getTarget("a"));
    venue.verifyLatencyIsOnTarget(ofSeconds(150));
    long allocatedBytes = venue.getOwner().getEventLoop().getAllocatedBytes();
    venue.verifyLatencyIsOnTarget(Duration.ofMinutes(2));

    assertThat(venue.getOwner()).isNotEqualTo(firstOwner);
    assertThat(venue.getOwner().getEventLoop().getAllocatedBytes())
        .isLessThan(allocatedBytes * 11 / 10);
    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(offloadedOffset);
    assertThat(listSpillFiles(venue)).isNotEmpty();
    RecordingReader spillReader = venue.getClient("a").openReader(venue.stream, offloadedOffset);
    long endOffset = venue.stream.getKnownEndOffset();
    cluster.waitUntil(
        "a read of spilled data", RESUME_LIMIT, () -> spillReader.getNextOffset() >= endOffset);

    venue.setObjectStoreDown(false);
    venue.verifyLatencyIsOnTarget(ofSeconds(20));
    assertThat(venue.getMetadata().offloadedOffset()).isGreaterThan(endOffset);
    assertThat(listSpillFiles(venue)).isEmpty();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL", "LATE_PUT"})
  void keepsHistoryCompleteWhenUploadsFailOrLandLate(InMemoryObjectStore.Fault fault) {
    LoadedCluster venue = new LoadedCluster();
    venue.cluster.getObjectStore().setFault(fault, 1);
    for (int count = 0; count < 3; count++) {
      venue.verifyLatencyIsOnTarget(ofSeconds(7));
      restartHost(venue.getOwner());
      venue.verifyWritesResume();
    }
    assertThat(venue.getMetadata().offloadedIndex()).isZero();

    venue.setObjectStoreDown(false);
    venue.waitForOffload();
    venue.cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.cluster.verifyHistories();
  }

  /** Stops offload, and writes until the first target of {@code zone} has left the ensemble. */
  private static void fillTarget(LoadedCluster venue, String zone) {
    ServerHost target = venue.getTarget(zone);
    venue.setObjectStoreDown(true);
    target.getDisk().setCapacityBytes(target.getDisk().getUsedBytes());
    venue.cluster.waitUntil(
        "a full target", ofSeconds(60), () -> !venue.getEnsembleIds().contains(target.getName()));
  }

  /** Stops offload, and writes until the stream has no space. */
  private static void fillStorage(LoadedCluster venue) {
    venue.setObjectStoreDown(true);
    RecordingProducer producer = venue.openProducer(venue.getClient("a"), "bulk");
    producer.startLoad(ofMillis(10), 2, 8 << 10);
    venue.messages.waitForMessage(
        hasRole(BROKER),
        message ->
            message instanceof ProducerSuspended(_, _, var reason)
                && reason == SuspendReason.NO_SPACE);
    producer.stopLoad();
    venue.runFor(ofSeconds(2));
    verifyRejectionForLackOfSpace(venue);
  }

  private static void verifyRejectionForLackOfSpace(LoadedCluster venue) {
    List<Write> writes = venue.appendWrites();
    venue.verifyWritesAreRefused(ofSeconds(10));
    assertThat(writes).extracting(Write::getRejectReason).containsOnly(RejectReason.NO_SPACE);
  }

  private static List<Path> listSpillFiles(LoadedCluster venue) {
    return venue.getTarget("b").getDisk().listFiles().stream()
        .filter(file -> file.getFileName().toString().startsWith("spill-"))
        .toList();
  }
}
