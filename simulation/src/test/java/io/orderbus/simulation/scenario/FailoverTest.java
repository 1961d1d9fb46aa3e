package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static io.orderbus.simulation.scenario.LoadedCluster.restartHost;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.Acks;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FailoverTest {
  /** The message of a new owner after which a test interrupts its takeover. */
  enum TakeoverStep {
    FENCE,
    NEW_SEGMENT,
    CHAIN_COMMIT
  }

  enum SegmentChange {
    ROLL,
    TAKEOVER
  }

  enum Dependency {
    CONTROLLERS,
    TARGET
  }

  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final ServerHost owner = venue.getOwner();
  private final Predicate<Host> isOtherBroker = hasRole(BROKER).and(host -> !host.equals(owner));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesOverWithoutReadingTheBacklog(boolean restartsOtherBrokers) {
    venue.setObjectStoreDown(true);
    venue.commitBulkData(17);
    venue.runFor(ofMillis(100));
    AtomicLong checkpointIndex = new AtomicLong();
    List<Long> readIndexes = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Message.Response(_, SegmentStatus status)) {
                checkpointIndex.accumulateAndGet(status.checkpointIndex(), Math::max);
              } else if (message instanceof Message.Request(_, ReadEntries read) && read.urgent()) {
                readIndexes.add(read.position().index());
              }
            });

    owner.kill();
    if (restartsOtherBrokers) {
      cluster.getHosts().stream().filter(isOtherBroker).forEach(LoadedCluster::restartHost);
    }
    venue.verifyWritesResume();

    assertThat(venue.getMetadata().offloadedIndex()).isZero();
    assertThat(checkpointIndex.get()).as("the checkpoint after 16 MiB").isGreaterThan(500);
    assertThat(readIndexes).allMatch(index -> index >= checkpointIndex.get());
    assertThat(readIndexes.isEmpty() && restartsOtherBrokers).isFalse();
    cluster.verifyHistories();
  }

  @Test
  void resumesAllStreamsAfterLossOfEachZone() {
    IntStream.range(1, 48).forEach(index -> venue.addStream("shard-" + index));
    venue.setWriteInterval(ofMillis(500));
    venue.runFor(ofSeconds(1));
    int firstIndex = ZONES.indexOf(cluster.findLeader().orElseThrow().getZone());
    for (int count = 0; count < ZONES.size(); count++) {
      String zone = ZONES.get((firstIndex + count) % ZONES.size());
      List<Host> hosts =
          cluster.getHosts().stream()
              .filter(host -> host.isRunning() && host.getZone().equals(zone))
              .toList();
      assertThat(cluster.getStreams()).anyMatch(stream -> hosts.contains(cluster.getOwner(stream)));

      hosts.forEach(Host::powerOff);
      venue.verifyWritesResume();
      venue.verifyLatencyIsOnTarget(ofSeconds(2));

      hosts.forEach(Host::start);
      venue.startLoad(zone);
      venue.runFor(ofSeconds(3));
    }
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @EnumSource
  void takesOverUnequalTailsWithOneTargetDownAndNewOwnerKilled(TakeoverStep step) {
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.network.cutOneWay(owner::equals, venue.getTarget("b")::equals);
    List<Write> tailWrites = venue.appendWrites();
    venue.runFor(ofMillis(20));
    assertThat(tailWrites).noneMatch(Write::isCommitted);
    List<Long> lastIndexes = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Message.Response(_, SegmentStatus status)) {
                lastIndexes.add(status.lastIndex());
              }
            });

    owner.kill();
    long faultNanos = venue.getTimeNanos();
    venue.messages.waitForMessage(
        isOtherBroker,
        switch (step) {
          case FENCE -> MessageMonitor::isFenceRequest;
          case NEW_SEGMENT -> MessageMonitor::isSegmentHeader;
          case CHAIN_COMMIT -> MessageMonitor::isSegmentProposal;
        });
    assertThat(venue.getMetadata().isTakeoverComplete()).isFalse();
    venue.getOwner().kill();
    venue.verifyWritesResume(venue.getProducers(), faultNanos);

    assertThat(lastIndexes.get(0)).isNotEqualTo(lastIndexes.get(1));
    assertThat(venue.getMetadata().epoch()).isEqualTo(3);
    assertThat(tailWrites).allMatch(Write::isCommitted);
    cluster.verifyHistories();
  }

  @Test
  void clientsLeavePausedOwnerBeforeTheirIdleTimeout() {
    owner.setPaused(true);
    List<Write> writes = venue.appendWrites();

    venue.runFor(ofMillis(300));

    assertThat(writes).allMatch(Write::isCommitted);
  }

  @Test
  void fencedOwnerStopsRollingBeforeItLearnsTheNewEpoch() {
    venue.appendWrites();
    owner.setPaused(true);
    venue.network.cutBothWays(owner::equals, hasRole(CONTROLLER));
    AtomicInteger rejectionCount = new AtomicInteger();
    cluster
        .getNetwork()
        .addObserver(
            (_, destination, message) -> {
              if (message instanceof StoreRejected && destination.equals(owner.getName())) {
                rejectionCount.incrementAndGet();
              }
            });
    venue.verifyWritesResume();
    owner.setPaused(false);
    venue.runFor(ofSeconds(1));
    AtomicInteger headerCount =
        venue.messages.countMessages(owner::equals, MessageMonitor::isSegmentHeader);
    venue.runFor(ofSeconds(1));

    assertThat(rejectionCount).hasPositiveValue();
    assertThat(headerCount).hasValue(0);
    venue.network.healAll();
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  @Test
  void oldOwnerCommitsNothingAfterLostFenceAndTargetRestart() {
    ServerHost unfenced = venue.getTarget(owner.getZone());
    ServerHost restarted = venue.getTarget(venue.getFollowerZones().getFirst());
    venue.appendWrites();
    Cancellable heldEntries = venue.network.cutOneWay(owner::equals, hasRole(STORAGE));
    venue.runFor(ofMillis(5));
    owner.setPaused(true);
    // Neither the old owner nor its target may learn of the new epoch in any other way.
    venue.network.cutBothWays(
        host -> host.equals(owner) || host.equals(unfenced), isOtherBroker.or(hasRole(CONTROLLER)));
    long faultNanos = venue.getTimeNanos();

    venue.messages.waitForMessage(restarted::equals, MessageMonitor::isFenceReply);
    restartHost(restarted);
    venue.verifyWritesResume(venue.getProducers(), faultNanos);
    AtomicInteger syncCount =
        venue.messages.countMessages(unfenced::equals, Synced.class::isInstance);
    AtomicInteger storeCount =
        venue.messages.countMessages(owner::equals, MessageMonitor::isDataEntry);
    AtomicInteger rejectionCount =
        venue.messages.countMessages(restarted::equals, StoreRejected.class::isInstance);
    AtomicInteger ackCount = venue.messages.countMessages(owner::equals, Acks.class::isInstance);
    heldEntries.cancel();
    owner.setPaused(false);
    venue.runFor(ofSeconds(5));

    assertThat(storeCount).hasPositiveValue();
    assertThat(syncCount).hasPositiveValue();
    assertThat(rejectionCount).hasPositiveValue();
    assertThat(ackCount).hasValue(0);
    venue.network.healAll();
    venue.verifyWritesResume();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @CsvSource({"ROLL,CONTROLLERS", "ROLL,TARGET", "TAKEOVER,CONTROLLERS", "TAKEOVER,TARGET"})
  void resumesSameProducersAfterFailedSegmentChange(SegmentChange change, Dependency dependency) {
    List<RecordingProducer> producers = venue.getProducers();
    venue.getTarget("c").kill();
    if (change == SegmentChange.TAKEOVER) {
      venue.waitForEnsembleSize(2);
      owner.kill();
    }
    long segmentId = venue.getMetadata().getOpenSegmentId();
    if (dependency == Dependency.CONTROLLERS) {
      venue.messages.waitForMessage(hasRole(BROKER), MessageMonitor::isSegmentProposal);
      venue.network.cutBothWays(hasRole(BROKER), hasRole(CONTROLLER));
    } else {
      venue.messages.waitForMessage(hasRole(BROKER), MessageMonitor::isSegmentHeader);
      venue.getTarget("b").getDisk().setSyncFailing(true);
    }
    venue.runFor(ofSeconds(3));
    assertThat(venue.getMetadata().getOpenSegmentId()).isEqualTo(segmentId);

    venue.network.healAll();
    venue.getTarget("b").getDisk().setSyncFailing(false);
    venue.verifyWritesResume(producers, venue.getTimeNanos());

    cluster.verifyHistories();
    for (RecordingProducer producer : producers) {
      cluster.waitForResult("close", ofSeconds(3), producer.getProducer().closeAsync());
    }
  }

  @Test
  void closesProducerWhileStreamIsUnavailable() {
    venue.getTarget("b").kill();
    venue.getTarget("c").kill();
    List<Write> writes = venue.appendWrites();
    venue.getProducers().forEach(RecordingProducer::stopLoad);

    CompletableFuture<?>[] closes =
        venue.getProducers().stream()
            .map(producer -> producer.getProducer().closeAsync())
            .toArray(CompletableFuture<?>[]::new);
    cluster.waitForResult("close", ofSeconds(3), CompletableFuture.allOf(closes));

    assertThat(writes).allMatch(write -> write.wasReportedUnknown() || write.isRejected());
  }
}
