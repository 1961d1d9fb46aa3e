package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.client.RejectReason;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Full file systems block neither a takeover nor the offload that frees them. */
final class RecoveryReserveTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientHost client = cluster.startClient("a");
  private final RecordingProducer producer = client.openProducer(stream, "gateway");

  @BeforeEach
  void stopOffloadAndFillFileSystemsOfTargets() {
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    cluster.runFor(ofSeconds(1));
    fillFileSystems(Role.STORAGE);
  }

  /** The barrier of each query takes WAL space. Larger records leave a larger uncommitted tail. */
  @ParameterizedTest
  @ValueSource(ints = {200, 8 << 10, 32 << 10})
  void completesRepeatedTakeoversOnFullTargets(int recordBytes) {
    producer.startLoad(ofMillis(1), 1, recordBytes);
    Cancellable queries =
        client
            .getEventLoop()
            .scheduleRepeating(ofMillis(50).toNanos(), () -> client.queryEndOffset(stream));
    cluster.runFor(ofSeconds(1));
    producer.startLoad(ofMillis(100), 1, 200);
    cluster.runFor(ofSeconds(30));
    assertThat(cluster.getMetadata(stream).epoch()).isEqualTo(1);

    for (int count = 0; count < 5; count++) {
      restartOwnerAndWaitForTakeover();
      cluster.runFor(ofSeconds(5));
    }

    verifyWritesResumeWithObjectStore();
    queries.cancel();
    cluster.verifyHistories();
  }

  @Test
  void resumesAfterRestartOfAllNodesOnFullFileSystems() {
    fillFileSystems(Role.CONTROLLER);
    producer.startLoad(ofMillis(20), 1, 200);
    cluster.runFor(ofSeconds(30));

    cluster.getServers().forEach(ServerHost::powerOff);
    cluster.getServers().forEach(ServerHost::start);
    cluster.runFor(ofSeconds(10));

    verifyWritesResumeWithObjectStore();
    cluster.verifyHistories();
  }

  /** The two full targets have reserved nothing for the tail, and a restart clears all accounts. */
  @ParameterizedTest
  @CsvSource({"8,false", "8,true", "40,false"})
  void resumesWithTailThatOnlyOneTargetHolds(int producerCount, boolean restartsTargets) {
    failOverWithTailOnOneTarget(producerCount, restartsTargets);

    verifyWritesResumeWithObjectStore();
    cluster.verifyHistories();
  }

  @Test
  void resumesWithLargeTailAfterRestartOfFullTargets() {
    resumesWithTailThatOnlyOneTargetHolds(/* producerCount= */ 24, /* restartsTargets= */ true);
  }

  /** The tail takes 11 of the 15 WAL files. */
  @Test
  void resumesWithTailOfMostOfTheWalAfterCheckpoint() {
    commitBacklog(/* freeFileCount= */ 10);
    cluster.runFor(ofSeconds(6));
    sendTailAndFailOver(/* producerCount= */ 32, /* restartsTargets= */ true);

    verifyWritesResumeWithObjectStore();
  }

  @Test
  void resumesWithTailOfMostOfTheWalBeforeCheckpoint() {
    commitBacklog(/* freeFileCount= */ 10);
    sendTailAndFailOver(/* producerCount= */ 32, /* restartsTargets= */ true);

    verifyWritesResumeWithObjectStore();
  }

  /** The WAL has 3.75 MiB, and the larger tail 4 MiB. */
  @ParameterizedTest
  @ValueSource(ints = {40, 64})
  void resumesWithTailThatExceedsTheSpaceOfTwoTargets(int producerCount) {
    resumesWithTailThatOnlyOneTargetHolds(producerCount, /* restartsTargets= */ true);
  }

  /** The same tail commits in parts if no member is damaged. */
  @Test
  @ExpectedToFail(
      value = "A partial segment would hide the lost disk from the next takeover",
      withExceptions = AssertionError.class)
  void resumesWithTailThatExceedsTheSpaceOfTwoTargetsAfterLossOfOneDisk() {
    commitBacklog(/* freeFileCount= */ 6);
    sendTailAndFailOver(
        /* producerCount= */ 64,
        () -> {
          cluster.getServers(Role.STORAGE).forEach(ServerHost::kill);
          cluster.getServer("target-c1").getDisk().erase();
          cluster.getServers(Role.STORAGE).forEach(ServerHost::start);
        });

    verifyWritesResumeWithObjectStore();
  }

  /** After a rollback of another member, the entries with one copy could be acknowledged ones. */
  @Test
  void waitsForHolderOfTailInPartialSegment() {
    commitBacklog(/* freeFileCount= */ 10);
    sendTailAndFailOver(/* producerCount= */ 32, /* restartsTargets= */ true);
    Segment partial = cluster.getMetadata(stream).chain().getLast();
    assertThat(partial.isPartial()).isTrue();
    ServerHost holder = cluster.getServer("target-a1");

    holder.powerOff();
    LoadedCluster.restartHost(cluster.getOwner(stream));
    cluster.getObjectStore().setFault(Fault.NONE, 0);
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.getMetadata(stream).chain().getLast()).isEqualTo(partial);
    assertThat(new Operator(cluster, "b").waitForProblem("stream_waits_for_targets").description())
        .contains("target-a1");
    holder.start();
    long startNanos = cluster.getTimeNanos();
    cluster.waitUntil("an acknowledgement", ofSeconds(20), () -> producer.hasAckSince(startNanos));
    assertThat(stream.getWrites())
        .filteredOn(write -> !producer.getWrites().contains(write))
        .hasSize(32)
        .allMatch(Write::isCommitted);
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 40})
  void reportsTailThatDoesNotFitAndResumesWithMoreSpace(int producerCount) {
    failOverWithTailOnOneTarget(producerCount, /* restartsTargets= */ true);
    Operator operator = new Operator(cluster, "a");
    operator.waitForProblem("stream_unavailable");
    operator.waitForProblem("target_full");

    cluster.getServer("target-b1").getDisk().setCapacityBytes(Long.MAX_VALUE);

    verifyWritesResumeWithObjectStore();
    cluster.verifyHistories();
  }

  /** The delay exceeds the write interval, so some writes are transmitted after the suspension. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void rejectsTransmittedWritesWithNoSpace(String zone) {
    ClientHost distantClient = cluster.startClient(zone);
    RecordingProducer distantProducer = distantClient.openProducer(stream, "distant");
    cluster.waitUntil("the producer opens", ofSeconds(1), distantProducer::isOpen);
    cluster.getNetworkFaults().addDelay(_ -> true, distantClient::equals, ofMillis(2)::toNanos);
    distantProducer.startLoad(ofMillis(1).dividedBy(4), 1, 200);

    cluster.runFor(ofSeconds(4));

    assertThat(distantProducer.getWrites())
        .filteredOn(Write::isRejected)
        .anyMatch(Write::wasReportedUnknown)
        .extracting(Write::getRejectReason)
        .containsOnly(RejectReason.NO_SPACE);
  }

  private void failOverWithTailOnOneTarget(int producerCount, boolean restartsTargets) {
    commitBacklog(/* freeFileCount= */ 6);
    sendTailAndFailOver(producerCount, restartsTargets);
  }

  private void sendTailAndFailOver(int producerCount, boolean restartsTargets) {
    List<ServerHost> targets = restartsTargets ? cluster.getServers(Role.STORAGE) : List.of();
    sendTailAndFailOver(producerCount, () -> targets.forEach(LoadedCluster::restartHost));
  }

  /** Each producer adds 64 KiB to the tail. {@code targetFault} runs while the owner is down. */
  private void sendTailAndFailOver(int producerCount, Runnable targetFault) {
    List<RecordingProducer> burstProducers =
        IntStream.range(0, producerCount)
            .mapToObj(index -> client.openProducer(stream, "burst-" + index))
            .toList();
    producer.startLoad(ofMillis(20), 1, 200);
    ServerHost thirdTarget = cluster.getServer("target-a1");
    thirdTarget.getDisk().setCapacityBytes(Long.MAX_VALUE);
    cluster.runFor(ofMillis(500));
    ServerHost owner = cluster.getOwner(stream);
    Cancellable cut =
        cluster
            .getNetworkFaults()
            .cutBothWays(
                owner::equals, host -> host.getRole() == Role.STORAGE && !host.equals(thirdTarget));
    long writtenBytes = getWrittenBytes(thirdTarget);
    for (RecordingProducer burst : burstProducers) {
      burst.append(2, 32 << 10);
      cluster.runFor(ofMillis(2));
    }
    cluster.runFor(ofMillis(20));
    assertThat(getWrittenBytes(thirdTarget) - writtenBytes)
        .isGreaterThanOrEqualTo(producerCount * (64L << 10));
    owner.kill();
    cut.cancel();
    targetFault.run();
    owner.start();
    cluster.runFor(ofSeconds(30));
  }

  /** Commits records until each target's WAL has {@code freeFileCount} free files. */
  private void commitBacklog(int freeFileCount) {
    cluster.waitUntil("the producer opens", ofSeconds(1), producer::isOpen);
    long freeBytes = (long) freeFileCount * ClusterConfig.DEFAULT.walFileBytes();
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      while (getFreeWalBytes(target) > freeBytes) {
        cluster.waitUntil("a commit", ofSeconds(1), producer.append(1, 8 << 10)::isCommitted);
      }
    }
  }

  private static long getFreeWalBytes(ServerHost target) {
    var statistics = ((StorageNode) target.getNode()).collectStatistics();
    return statistics.walBytes() - statistics.walUsedBytes();
  }

  private static long getWrittenBytes(ServerHost target) {
    return ((StorageNode) target.getNode()).collectStatistics().writtenBytes();
  }

  private void fillFileSystems(Role role) {
    cluster.getServers(role).stream()
        .map(ServerHost::getDisk)
        .forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));
  }

  private void restartOwnerAndWaitForTakeover() {
    int epoch = cluster.getMetadata(stream).epoch();
    LoadedCluster.restartHost(cluster.getOwner(stream));
    cluster.waitUntil(
        "a takeover",
        LoadedCluster.RESUME_LIMIT,
        () ->
            cluster.getMetadata(stream).epoch() > epoch
                && cluster.getMetadata(stream).isTakeoverComplete());
  }

  private void verifyWritesResumeWithObjectStore() {
    assertThat(producer.hasAckSince(cluster.getTimeNanos() - ofSeconds(5).toNanos())).isFalse();
    cluster.getObjectStore().setFault(Fault.NONE, 0);
    long healNanos = cluster.getTimeNanos();
    cluster.waitUntil("an acknowledgement", ofSeconds(10), () -> producer.hasAckSince(healNanos));
  }
}
