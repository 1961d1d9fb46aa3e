package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A loaded owner sends one copy of an entry, and yet does not depend on the target that gets it.
 */
final class ForwardingTest {
  enum ForwarderFault {
    KILL,
    POWER_LOSS,
    PAUSE,
    CUT_FROM_OWNER,
    SLOW_LINK_FROM_OWNER,
    HUNG_DISK
  }

  /** The faults that leave every link of the owner intact. */
  enum RouteFault {
    CUT,
    CUT_OF_ONE_ROUTE,
    DELAY,
    LOW_BANDWIDTH,
    LARGE_PACKETS_DROPPED
  }

  private static final long BYTES_PER_SECOND = 4_000_000;

  /** A write without a fault takes up to 4 ms, and the timeout is 5 to 7 ms. */
  private static final long MAX_LATENCY_MILLIS = 12;

  private final OverloadCluster load =
      new OverloadCluster(
          OverloadCluster.CONFIG.withTuning(
              BrokerTuning.DEFAULT.withForwardingFrom(BYTES_PER_SECOND / 4)),
          /* streamCount= */ 1,
          /* producersPerStream= */ 3);
  private final SimulatedCluster cluster = load.cluster;
  private final NetworkFaults network = cluster.getNetworkFaults();
  private final TrafficCounter traffic = new TrafficCounter(cluster);
  private final StreamHistory stream = cluster.getStreams().getFirst();
  private final ServerHost owner = cluster.getOwner(stream);
  private final ServerHost forwarder =
      cluster.getServers(Role.STORAGE).stream()
          .filter(target -> target.getZone().equals(owner.getZone()))
          .findFirst()
          .orElseThrow();
  private final List<ServerHost> destinations =
      cluster.getServers(Role.STORAGE).stream().filter(target -> target != forwarder).toList();

  @BeforeEach
  void startLoad() {
    load.setTotalRate(BYTES_PER_SECOND);
    load.runForSeconds(2);
    verifyForwarding();
  }

  @Test
  void sendsDirectlyAtLowRate() {
    load.setTotalRate(BYTES_PER_SECOND / 20);
    load.runForSeconds(2);
    traffic.reset();
    load.runForSeconds(1);

    assertThat(countEntryBytes(forwarder, destinations::contains)).isZero();
    cluster.verifyHistories();
  }

  @ParameterizedTest
  @EnumSource
  void commitsWithinTimeoutWhenForwarderFails(ForwarderFault fault) {
    long faultNanos = cluster.getTimeNanos();
    switch (fault) {
      case KILL -> forwarder.kill();
      case POWER_LOSS -> forwarder.powerOff();
      case PAUSE -> forwarder.setPaused(true);
      case CUT_FROM_OWNER -> network.cutBothWays(owner::equals, forwarder::equals);
      case SLOW_LINK_FROM_OWNER ->
          network.limitListenPort(owner::equals, forwarder::equals, BYTES_PER_SECOND / 4);
      case HUNG_DISK -> forwarder.getDisk().setHung(true);
    }
    long endNanos = load.runForSeconds(3);

    assertThat(getOpenSegment().ensemble().stream().map(Member::targetId))
        .containsAll(destinations.stream().map(Host::getName).toList());
    verifyWrites(faultNanos, endNanos);
  }

  @ParameterizedTest
  @EnumSource
  void bypassesFailedRouteWithoutBlamingAnyNode(RouteFault fault) {
    Segment segment = getOpenSegment();
    long faultNanos = cluster.getTimeNanos();
    Cancellable injected = injectFault(fault);
    load.runForSeconds(8);
    traffic.reset();
    long endNanos = load.runForSeconds(4);

    assertThat(countEntryBytes(forwarder, destinations.getFirst()::equals))
        .as("the copies that test the route again")
        .isLessThan(countEntryBytes(owner, destinations.getFirst()::equals) / 100);
    injected.cancel();
    load.runForSeconds(7);
    verifyForwarding();
    assertThat(getOpenSegment()).isEqualTo(segment);
    verifyWrites(faultNanos, endNanos);
  }

  /** A burst delays the entries of such an owner for as long. */
  @Test
  void ownerOfHotStreamKeepsForwardingThroughShortDelay() {
    load.setTotalRate(340_000_000);
    // The owner samples its rate with each probe.
    cluster.runFor(ofMillis(250));
    verifyForwarding();
    traffic.reset();

    forwarder.setPaused(true);
    cluster.runFor(ofMillis(10));
    forwarder.setPaused(false);
    cluster.runFor(ofMillis(20));

    assertThat(countEntryBytes(owner, forwarder::equals)).isGreaterThan(8_000_000);
    assertThat(countEntryBytes(owner, destinations::contains)).as("direct bytes").isZero();
  }

  @Test
  void forwardsAgainSoonAfterEachShortPauseOfForwarder() {
    for (int count = 0; count < 10; count++) {
      forwarder.setPaused(true);
      cluster.runFor(ofMillis(15));
      forwarder.setPaused(false);
      cluster.runFor(ofMillis(100));
      verifyForwarding();
    }
  }

  @Test
  void replacesSlowDestinationAndKeepsForwarder() {
    ServerHost slow = destinations.getFirst();
    load.setDiskLatency(List.of(slow), 400, 500);
    load.runForSeconds(3);

    assertThat(getOpenSegment().ensemble().stream().map(Member::targetId))
        .containsExactlyInAnyOrder(forwarder.getName(), destinations.getLast().getName());
    verifyForwarding();
  }

  @Test
  void resendsLastEntryOfStreamThatBecomesIdle() {
    load.producers.forEach(RecordingProducer::stopLoad);
    cluster.runFor(ofMillis(100));
    network.cutOneWay(forwarder::equals, destinations::contains);
    long startNanos = cluster.getTimeNanos();
    load.producers.getFirst().append(1, 100);
    long endNanos = load.runForSeconds(1);

    verifyWrites(startNanos, endNanos);
  }

  private Cancellable injectFault(RouteFault fault) {
    return switch (fault) {
      case CUT -> network.cutOneWay(forwarder::equals, destinations::contains);
      case CUT_OF_ONE_ROUTE ->
          network.cutOneWay(forwarder::equals, destinations.getFirst()::equals);
      case DELAY -> network.addDelay(forwarder::equals, destinations::contains, () -> 300_000_000);
      case LOW_BANDWIDTH ->
          network.limitListenPort(forwarder::equals, destinations::contains, BYTES_PER_SECOND / 2);
      case LARGE_PACKETS_DROPPED ->
          network.dropLargePackets(forwarder::equals, destinations::contains);
    };
  }

  /** Runs for 200 ms, in which the owner must send entries only to the forwarder. */
  private void verifyForwarding() {
    traffic.reset();
    cluster.runFor(ofMillis(200));
    assertThat(countEntryBytes(owner, forwarder::equals)).isPositive();
    assertThat(countEntryBytes(owner, destinations::contains)).as("direct bytes").isZero();
  }

  private void verifyWrites(long startNanos, long endNanos) {
    cluster.runFor(ofSeconds(1));
    WriteStatistics writes = WriteStatistics.of(load.producers, startNanos, endNanos);
    assertThat(writes.committedCount()).isPositive();
    assertThat(writes.backpressureCount() + writes.rejectedCount() + writes.unknownCount())
        .isZero();
    assertThat(writes.maxLatencyMillis()).isLessThanOrEqualTo(MAX_LATENCY_MILLIS);
    assertThat(load.getOwnerEpochs()).containsExactly(1);
  }

  private long countEntryBytes(Host source, Predicate<Host> receivers) {
    return traffic
        .getTraffic(
            flow ->
                flow.messageType() == StoreEntry.class
                    && flow.source() == source
                    && receivers.test(flow.destination()))
        .byteCount();
  }

  private Segment getOpenSegment() {
    return cluster.getMetadata(stream).findOpenSegment().orElseThrow();
  }
}
