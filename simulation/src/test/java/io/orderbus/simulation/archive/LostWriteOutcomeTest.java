package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.random.ControllerRollback;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that a lost history may have committed is never reported as rejected. */
final class LostWriteOutcomeTest {
  private final ArchiveCluster venue = new ArchiveCluster();

  /** The ids of an offloaded write, and of acknowledged ones that are only on the targets. */
  private record Writes(WriteId offloaded, long offloadedOffset, List<WriteId> lost) {}

  @Test
  void failsAfterAcceptedLoss() {
    Writes writes = appendDuringOutage(venue);

    acceptLoss(venue);

    verifyOutcomes(venue, writes);
  }

  @Test
  void failsAfterRestore() {
    Writes writes = appendDuringOutage(venue);

    verifyOutcomes(venue.restoreAs("new", GapPolicy.FAIL), writes);
  }

  @Test
  void failsAfterOlderMetadata() throws IOException {
    venue.cluster.runFor(Duration.ofSeconds(1));
    Runnable backup = ControllerRollback.backUpControllers(venue.cluster);
    // The backup lacks the segment of the new owner.
    venue.restartBrokers();
    Writes writes = appendDuringOutage(venue);

    venue.startOnBackup(backup);
    venue.cluster.getObjectStore().setFault(Fault.FAIL, 0);
    waitForGeneration(venue, 1);

    verifyOutcomes(venue, writes);
  }

  @Test
  void failsAfterAcceptedLossThatFollowsPromotion() {
    var regions = new Regions(venue.cluster);
    regions.waitForMirror(STREAM);
    regions.cutLink();
    regions.promoteStandby();
    var promoted = new ArchiveCluster(regions.standby);
    Writes writes = appendDuringOutage(promoted);

    acceptLoss(promoted);
    waitForGeneration(promoted, 2);

    verifyOutcomes(promoted, writes);
  }

  /** The producer ends its epoch in the new generation, before a lookup has shown it that. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 1500})
  void runningProducerNeverRejectsLostWrite(int isolationMillis) {
    ClientHost host = venue.cluster.startClient("a");
    Producer producer = venue.waitForResult(host.getClient().openProducerAsync(STREAM, "gateway"));
    venue.appendObjects(producer, 1);
    // A client of many streams repeats its lookups less often.
    for (int index = 0; index < 200; index++) {
      venue.createStream("idle-" + index);
      venue.waitForResult(host.getClient().openReaderAsync("idle-" + index, 0));
    }
    venue.cluster.getObjectStore().setFault(Fault.FAIL, 1);
    NetworkFaults network = venue.cluster.getNetworkFaults();
    Cancellable delay = network.addDelay(_ -> true, host::equals, ofMillis(40)::toNanos);
    CompletableFuture<AppendResult> append = producer.appendRecordAsync(new byte[1]);
    venue.cluster.waitUntil(
        "the commit",
        ArchiveCluster.TIMEOUT,
        () -> venue.waitForResult(venue.client.getEndOffsetAsync(STREAM)) == 11);
    network.resetConnections(_ -> true, host::equals);
    Cancellable isolation = network.isolateHosts(host::equals);
    delay.cancel();
    var unknown = (AppendResult.Unknown) venue.waitForResult(append);
    acceptLoss(venue);

    venue.cluster.runFor(ofMillis(isolationMillis));
    isolation.cancel();
    venue.cluster.waitUntil("the outcome", ArchiveCluster.TIMEOUT, unknown.outcome()::isDone);

    assertThat(unknown.outcome()).isCompletedExceptionally();
  }

  @Test
  void rejectsWriteOfEpochAfterTheLoss() {
    appendDuringOutage(venue);
    acceptLoss(venue);
    WriteId unsent = getWriteId(venue.openProducer("gateway"), "gateway", /* writeCount= */ 1);

    assertThat(venue.waitForResult(venue.client.getAppendOutcomeAsync(unsent)))
        .isInstanceOf(AppendResult.Rejected.class);
  }

  /** One lost write is of an epoch that survives, and one of an epoch that is lost. */
  private static Writes appendDuringOutage(ArchiveCluster region) {
    Producer first = region.openProducer("gateway");
    region.appendObjects(first, 1);
    long offloadedOffset = region.getMetadata().offloadedOffset() - 1;
    region.cluster.getObjectStore().setFault(Fault.FAIL, 1);
    region.appendRecords(first, 1);
    Producer second = region.openProducer("other");
    region.appendRecords(second, 1);
    return new Writes(
        getWriteId(first, "gateway", 10),
        offloadedOffset,
        List.of(getWriteId(first, "gateway", 11), getWriteId(second, "other", 1)));
  }

  private static void acceptLoss(ArchiveCluster region) {
    region.cluster.getServers(Role.STORAGE).forEach(ServerHost::replaceMachine);
    region.cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    region.cluster.getObjectStore().setFault(Fault.FAIL, 0);
    region.acceptLossOfAllDisks();
  }

  private static void waitForGeneration(ArchiveCluster region, int generation) {
    region.cluster.waitUntil(
        "generation=" + generation,
        ArchiveCluster.TIMEOUT,
        () ->
            region.getMetadata().getOrigins().size() == generation
                && region.getMetadata().isTakeoverComplete());
  }

  private static WriteId getWriteId(Producer producer, String producerName, int writeCount) {
    var position = producer.getInitialPosition();
    return new WriteId(
        STREAM,
        producer.getStreamId(),
        producerName,
        position.producerEpoch(),
        position.lastSequence() + writeCount);
  }

  private static void verifyOutcomes(ArchiveCluster region, Writes writes) {
    assertThat(region.waitForResult(region.client.getAppendOutcomeAsync(writes.offloaded)))
        .isEqualTo(new AppendResult.Committed(writes.offloadedOffset));
    for (WriteId lost : writes.lost) {
      assertThatThrownBy(() -> region.waitForResult(region.client.getAppendOutcomeAsync(lost)))
          .isInstanceOfSatisfying(
              OrderbusException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(Code.DATA_LOST));
    }
  }
}
