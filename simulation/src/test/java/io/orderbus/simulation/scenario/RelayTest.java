package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static io.orderbus.simulation.scenario.LoadedCluster.FULL_SIZE_WAL;
import static io.orderbus.simulation.scenario.LoadedCluster.RECORD_BYTES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static io.orderbus.simulation.scenario.LoadedCluster.getWritesSince;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ReplicationMessage.Commit;
import io.orderbus.protocol.message.ReplicationMessage.Replicate;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower gets its entries from the target in its zone, and from the owner if that fails. */
final class RelayTest {
  enum TargetFault {
    KILL,
    PAUSE,
    CUT_FROM_OWNER,
    CUT_FROM_FOLLOWER
  }

  enum Load {
    BUSY,
    /** One write at a time, from the follower's zone. */
    IDLE_LOCAL_PRODUCER,
    /** One write at a time, from the owner's zone: the follower forwards nothing. */
    IDLE_REMOTE_PRODUCER
  }

  enum ColdBroker {
    NEW,
    RESTARTED,
    /** It has the log up to the time when it was cut from the owner. */
    RECONNECTED
  }

  private static final Duration EXTRA_LATENCY_LIMIT = ofMillis(25);
  private static final Duration BUSY_INTERVAL = ofMillis(5);
  private static final Duration IDLE_INTERVAL = ofMillis(300);

  /** When the reader of {@link #zone} was first seen at each next offset. */
  private final NavigableMap<Long, Long> readNanosByOffset = new TreeMap<>();

  private LoadedCluster venue;
  private String zone;
  private ServerHost follower;
  private ServerHost target;
  private RecordingReader reader;

  @Test
  void sendsEachEntryIntoEachRemoteZoneOnce() {
    startCluster(FULL_SIZE_WAL);
    startLoad(Load.BUSY);

    venue.getFollowerZones().forEach(this::verifyEntriesCrossOnce);
    venue.cluster.verifyHistories();
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "IDLE_LOCAL_PRODUCER"})
  void acknowledgesRemoteProducerInOneCrossZoneRoundTrip(Load load) {
    startCluster(FULL_SIZE_WAL);
    // The delay is far above all others, so that a latency shows the number of cross-zone hops.
    Duration hopDelay = ofMillis(10);
    for (String source : ZONES) {
      venue.network.addDelay(
          host -> host.getZone().equals(source),
          host -> !host.getZone().equals(source),
          hopDelay::toNanos);
    }
    startLoad(load);

    long startNanos = venue.getTimeNanos();
    venue.runFor(ofSeconds(1));
    List<Duration> latencies =
        venue.verifyAckLatency(getProducers(zone), startNanos, hopDelay.multipliedBy(3));
    assertThat(latencies.getFirst()).isGreaterThan(hopDelay.multipliedBy(2));
  }

  @ParameterizedTest
  @MethodSource("listFaultsAndLoads")
  void boundsStallWhenLocalTargetFailsAndRelaysAgainAfterHeal(TargetFault fault, Load load) {
    startCluster(FULL_SIZE_WAL);
    startLoad(load);
    Duration limit = measureMaxLatency(ofMillis(600)).plus(EXTRA_LATENCY_LIMIT);
    verifyEntriesCrossOnce(zone);

    AtomicInteger replicateCount =
        venue.messages.countMessages(venue.getOwner()::equals, Replicate.class::isInstance);
    Cancellable activeFault = injectFault(fault);
    // The first write precedes the owner's detection of a silent fault.
    venue.cluster.schedule(0, () -> getWriter(load).append(1, RECORD_BYTES));
    assertThat(measureMaxLatency(ofMillis(1500))).as("during the fault").isLessThan(limit);
    assertThat(replicateCount).hasPositiveValue();

    activeFault.cancel();
    assertThat(measureMaxLatency(ofSeconds(4))).as("after the heal").isLessThan(limit);
    verifyEntriesCrossOnce(zone);
    venue.cluster.verifyHistories();
  }

  @Test
  void sendsCommitIndexOnlyWithEachTickToFollowerThatCountsNotices() {
    startCluster(FULL_SIZE_WAL);
    startLoad(Load.BUSY);
    AtomicInteger commitCount =
        venue.messages.countMessages(venue.getOwner()::equals, Commit.class::isInstance);

    venue.runFor(ofSeconds(1));

    // Each of two followers gets one every 25 ms.
    assertThat(commitCount).hasValueBetween(1, 2 * 41);
  }

  @Test
  void sendsEachCommitIndexToFollowerThatGetsOnlyLocalNotices() {
    startCluster(FULL_SIZE_WAL);
    startLoad(Load.IDLE_LOCAL_PRODUCER);
    Duration limit = measureMaxLatency(ofMillis(600)).plusMillis(3);

    venue.network.cutBothWays(
        follower::equals, host -> host.getRole() == Role.STORAGE && !host.equals(target));
    venue.runFor(ofSeconds(1));
    getWriter(Load.IDLE_LOCAL_PRODUCER).startLoad(ofMillis(37), 1, RECORD_BYTES);

    assertThat(measureMaxLatency(ofSeconds(1))).isLessThan(limit);
  }

  @Test
  void stopsWaitingForRelayThatIsAlwaysLateByLessThanItsTimeout() {
    startCluster(FULL_SIZE_WAL);
    startLoad(Load.BUSY);
    Duration delay = ofMillis(8);

    Cancellable fault =
        venue.network.addDelay(venue.getOwner()::equals, target::equals, delay::toNanos);
    venue.runFor(ofMillis(200));
    long startNanos = venue.getTimeNanos();
    venue.runFor(ofSeconds(1));
    venue.verifyAckLatency(getProducers(zone), startNanos, delay.dividedBy(2));

    fault.cancel();
    venue.runFor(ofMillis(200));
    verifyEntriesCrossOnce(zone);
    venue.cluster.verifyHistories();
  }

  /** On a slow network, the owner's copy would add bytes, and be no faster. */
  @Test
  void keepsRelayWhoseDelaysAreSmallForTheNetwork() {
    startCluster(FULL_SIZE_WAL);
    venue.network.addDelay(_ -> true, _ -> true, ofMillis(4)::toNanos);
    venue.network.addDelay(target::equals, follower::equals, ofMillis(5)::toNanos);
    startLoad(Load.BUSY);
    AtomicInteger replicateCount =
        venue.messages.countMessages(venue.getOwner()::equals, Replicate.class::isInstance);
    venue.runFor(ofMillis(300));
    assertThat(replicateCount).as("with a steady delay").hasValue(0);

    Cancellable delay =
        venue.network.addDelay(target::equals, follower::equals, ofMillis(15)::toNanos);
    venue.runFor(ofMillis(30));
    delay.cancel();
    venue.runFor(ofMillis(300));

    assertThat(replicateCount).as("after a delay spike").hasValue(0);
    venue.cluster.verifyHistories();
  }

  @Test
  void sendsNoSecondCopyOfLoadedOwnersEntriesThatReachTheRelayLate() {
    startLoadedCluster();
    String ownerZone = venue.getOwner().getZone();
    venue.network.addDelay(
        host -> host.getZone().equals(ownerZone), target::equals, ofMillis(40)::toNanos);
    venue.runFor(ofMillis(500));
    AtomicInteger replicateCount =
        venue.messages.countMessages(venue.getOwner()::equals, Replicate.class::isInstance);

    venue.runFor(ofSeconds(1));

    assertThat(replicateCount).hasValue(0);
    venue.cluster.verifyHistories();
  }

  @ParameterizedTest
  @CsvSource({"KILL", "PAUSE", "CUT_FROM_FOLLOWER"})
  void leavesSilentRelayOfLoadedOwnerAtOnce(TargetFault fault) {
    startLoadedCluster();
    Duration limit = measureMaxLatency(ofMillis(600)).plus(EXTRA_LATENCY_LIMIT);

    injectFault(fault);

    assertThat(measureMaxLatency(ofMillis(1500))).isLessThan(limit);
  }

  /** The delay exceeds the relay's timeout, and its limit on lateness. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNoSecondCopyWhileLoopIsSaturated(boolean isOwnerSaturated) {
    startCluster(FULL_SIZE_WAL);
    startLoad(Load.BUSY);
    saturateLoop(isOwnerSaturated ? venue.getOwner() : follower);
    AtomicInteger replicateCount =
        venue.messages.countMessages(venue.getOwner()::equals, Replicate.class::isInstance);

    venue.network.addDelay(target::equals, follower::equals, ofMillis(150)::toNanos);
    venue.runFor(ofSeconds(1));

    assertThat(replicateCount).hasValue(0);
    venue.cluster.verifyHistories();
  }

  @ParameterizedTest
  @CsvSource({"KILL, 100", "CUT_FROM_OWNER, 400", "CUT_FROM_FOLLOWER, 400"})
  void leavesFailedRelayWhileLoopIsSaturated(TargetFault fault, int maxLatencyMillis) {
    startCluster(FULL_SIZE_WAL);
    startLoad(Load.BUSY);
    saturateLoop(follower);
    long startNanos = venue.getTimeNanos();

    injectFault(fault);
    venue.runFor(ofSeconds(1));

    venue.verifyAckLatency(getProducers(zone), startNanos, ofMillis(maxLatencyMillis));
  }

  /**
   * The write reaches two members of the old segment, and one of the proposed one. The next owner
   * fences only the latter segment, without that member.
   */
  @Test
  void doesNotAcknowledgeOnOldSegmentAloneDuringRoll() {
    startCluster(FULL_SIZE_WAL.withNodesPerZone(1, 2));
    venue.getProducers().forEach(RecordingProducer::stopLoad);
    venue.runFor(ofMillis(20));
    ServerHost owner = venue.getOwner();
    long oldSegmentId = venue.getMetadata().getOpenSegmentId();
    target.drain();
    venue.messages.waitForMessage(owner::equals, MessageMonitor::isSegmentProposal);

    Cancellable metadataCut =
        venue.network.cutOneWay(hasRole(CONTROLLER), Set.of(owner, follower, target)::contains);
    venue.network.cutOneWay(
        owner::equals,
        hasRole(STORAGE).and(host -> host != target && !host.getZone().equals(owner.getZone())));
    Write write = getProducers(zone).getFirst().append(1, RECORD_BYTES);
    AtomicInteger relayCount =
        venue.messages.countMessages(target::equals, MessageMonitor::isDataEntry);
    venue.runFor(ofMillis(20));
    assertThat(relayCount).hasValue(1);
    assertThat(venue.getMetadata().getOpenSegmentId()).isGreaterThan(oldSegmentId);
    assertThat(write.isCommitted()).isFalse();

    venue.network.isolateZone(owner.getZone());
    metadataCut.cancel();
    venue.cluster.waitUntil("an outcome", RESUME_LIMIT, write::hasOutcome);
    venue.network.healAll();
    venue.cluster.verifyHistories();
  }

  /**
   * The producers write through another zone while their sessions on the local broker wait. That
   * broker then reads their acknowledgements from a target, for longer than its cache lasts.
   */
  @ParameterizedTest
  @EnumSource
  void keepsAcknowledgingProducerThatMovesToColdBroker(ColdBroker kind) {
    startCluster(FULL_SIZE_WAL.withCacheBytes(32 << 10));
    ServerHost broker = kind == ColdBroker.NEW ? venue.cluster.addServer(BROKER, zone) : follower;
    venue.network.addDelay(broker::equals, hasRole(STORAGE), ofMillis(5)::toNanos);
    Cancellable cut = venue.network.cutBothWays(broker::equals, venue.getOwner()::equals);
    if (kind != ColdBroker.RECONNECTED) {
      follower.kill();
    }
    venue.runFor(ofSeconds(1));
    venue.verifyWritesResume();
    venue.setWriteInterval(ofMillis(1));
    broker.start();
    waitForAttach(broker);
    venue.runFor(ofMillis(300));

    long startNanos = venue.getTimeNanos();
    cut.cancel();
    venue.messages.waitForMessage(broker::equals, Append.class::isInstance);
    venue.runFor(ofMillis(500));
    venue.verifyAckLatency(getProducers(zone), startNanos, EXTRA_LATENCY_LIMIT);
    venue.cluster.verifyHistories();
  }

  static Stream<Arguments> listFaultsAndLoads() {
    return Arrays.stream(TargetFault.values())
        .flatMap(fault -> Arrays.stream(Load.values()).map(load -> Arguments.of(fault, load)));
  }

  private void startCluster(ClusterConfig config) {
    venue = new LoadedCluster(config);
    zone = venue.getFollowerZones().getFirst();
    follower = venue.cluster.getServer("broker-" + zone + "1");
    target = venue.getTarget(zone);
    reader = venue.getClient(zone).openReader(venue.stream, venue.stream.getKnownEndOffset());
    reader.setPollRate(ofMillis(1), Integer.MAX_VALUE);
  }

  /** The owner counts as loaded at any rate. */
  private void startLoadedCluster() {
    startCluster(FULL_SIZE_WAL.withTuning(FULL_SIZE_WAL.tuning().withForwardingFrom(0)));
    startLoad(Load.BUSY);
  }

  private void startLoad(Load load) {
    if (load == Load.BUSY) {
      venue.setWriteInterval(BUSY_INTERVAL);
    } else {
      venue.getProducers().forEach(RecordingProducer::stopLoad);
      getWriter(load).startLoad(IDLE_INTERVAL, 1, RECORD_BYTES);
    }
    venue.runFor(ofMillis(500));
  }

  /**
   * Makes each iteration of the loop of {@code broker} take 8 ms, and waits until it reports so.
   */
  private void saturateLoop(ServerHost broker) {
    SimulatedEventLoop eventLoop = broker.getEventLoop();
    eventLoop.scheduleRepeating(1, () -> eventLoop.chargeCpuNanos(ofMillis(8).toNanos()));
    venue.runFor(ofSeconds(2));
  }

  private RecordingProducer getWriter(Load load) {
    return getProducers(load == Load.IDLE_REMOTE_PRODUCER ? venue.getOwner().getZone() : zone)
        .getFirst();
  }

  private void waitForAttach(ServerHost broker) {
    AtomicInteger attachCount = new AtomicInteger();
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (_, destination, message) -> {
              if (destination.equals(broker.getName()) && message instanceof AttachProducer) {
                attachCount.incrementAndGet();
              }
            });
    venue.cluster.waitUntil("a session on " + broker, RESUME_LIMIT, () -> attachCount.get() > 0);
  }

  private Cancellable injectFault(TargetFault fault) {
    return switch (fault) {
      case KILL -> {
        target.kill();
        yield target::start;
      }
      case PAUSE -> {
        target.setPaused(true);
        yield () -> target.setPaused(false);
      }
      case CUT_FROM_OWNER -> venue.network.cutBothWays(target::equals, venue.getOwner()::equals);
      case CUT_FROM_FOLLOWER -> venue.network.cutBothWays(target::equals, follower::equals);
    };
  }

  /**
   * Runs for {@code duration}. Returns the longest time from an append in any zone to its read in
   * {@link #zone}, or from an append in that zone to its acknowledgement.
   */
  private Duration measureMaxLatency(Duration duration) {
    long startNanos = venue.getTimeNanos();
    recordReads(duration);
    List<Write> writes = getWritesSince(venue.getProducers(), startNanos);
    List<Write> localWrites = getWritesSince(getProducers(zone), startNanos);
    recordReads(LoadedCluster.STALL_LIMIT);

    assertThat(writes)
        .isNotEmpty()
        .allMatch(write -> write.getAckNanos() != Write.NONE, "acknowledged")
        .allMatch(write -> write.getOffset() < readNanosByOffset.lastKey(), "read");
    Stream<Long> readLatencies =
        writes.stream()
            .map(
                write ->
                    readNanosByOffset.higherEntry(write.getOffset()).getValue()
                        - write.getAppendNanos());
    Stream<Long> ackLatencies =
        localWrites.stream().map(write -> write.getAckNanos() - write.getAppendNanos());
    return Duration.ofNanos(
        Stream.concat(readLatencies, ackLatencies).max(Long::compare).orElseThrow());
  }

  private void recordReads(Duration duration) {
    for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis++) {
      venue.runFor(ofMillis(1));
      readNanosByOffset.putIfAbsent(reader.getNextOffset(), venue.getTimeNanos());
    }
  }

  /** Requires that new entries enter {@code remoteZone} once, and reach its broker by relay. */
  private void verifyEntriesCrossOnce(String remoteZone) {
    List<Long> crossingIndexes = new ArrayList<>();
    List<Long> relayedIndexes = new ArrayList<>();
    AtomicInteger replicateCount = new AtomicInteger();
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (sourceName, destinationName, message) -> {
              Host source = venue.cluster.getHost(sourceName);
              if (!venue.cluster.getHost(destinationName).getZone().equals(remoteZone)) {
                return;
              }
              if (message instanceof Replicate) {
                replicateCount.incrementAndGet();
              } else if (message instanceof StoreEntry store) {
                (source.getZone().equals(remoteZone) ? relayedIndexes : crossingIndexes)
                    .add(store.entry().getIndex());
              }
            });
    venue.runFor(IDLE_INTERVAL.multipliedBy(2));
    List<Long> expectedIndexes = List.copyOf(crossingIndexes);
    venue.runFor(ofMillis(2));

    assertThat(replicateCount).as("Replicate messages to zone %s", remoteZone).hasValue(0);
    assertThat(expectedIndexes).isNotEmpty().doesNotHaveDuplicates();
    assertThat(relayedIndexes).containsSequence(expectedIndexes);
  }

  private List<RecordingProducer> getProducers(String producerZone) {
    return venue.getProducers(host -> host.getZone().equals(producerZone));
  }
}
