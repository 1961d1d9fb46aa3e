package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults on the path into an owner, whose own connections and heartbeats keep working. */
final class UnreachableOwnerTest {
  enum InboundFault {
    LISTEN_PORT,
    MTU,
    ZONE_LISTEN_PORTS,
    ZONE_MTU,
    BANDWIDTH,
    LATENCY
  }

  private static final int LARGE_RECORD_BYTES = 2000;

  private LoadedCluster venue;
  private ServerHost owner;

  @ParameterizedTest
  @CsvSource({
    "LISTEN_PORT, 1",
    "LISTEN_PORT, 2",
    "MTU, 1",
    "MTU, 2",
    "ZONE_LISTEN_PORTS, 2",
    "ZONE_MTU, 1",
    "ZONE_MTU, 2",
    "BANDWIDTH, 1",
    "LATENCY, 1",
    "LATENCY, 2"
  })
  void resumesWritesOfLoadedStream(InboundFault kind, int brokersPerZone) {
    startCluster(brokersPerZone);
    long faultNanos = venue.getTimeNanos();
    Cancellable fault = injectFault(kind);

    waitForFailover();

    // A client in a zone with a wrong MTU is on the minority side.
    Predicate<Host> clients =
        host -> kind != InboundFault.ZONE_MTU || !host.getZone().equals(owner.getZone());
    venue.verifyWritesResume(venue.getProducers(clients), faultNanos);
    fault.cancel();
    venue.cluster.verifyHistories();
  }

  @ParameterizedTest
  @CsvSource({"LISTEN_PORT, 1", "LISTEN_PORT, 2", "MTU, 1", "MTU, 2"})
  void replacesOwnerOfIdleStream(InboundFault kind, int brokersPerZone) {
    startCluster(brokersPerZone);
    venue.getProducers().forEach(RecordingProducer::close);
    venue.runFor(ofSeconds(7));

    injectFault(kind);

    waitForFailover();
  }

  @ParameterizedTest
  @EnumSource(names = {"LISTEN_PORT", "MTU"})
  void reportsBrokerAndReturnsNoStreamUntilFaultEnds(InboundFault kind) {
    startCluster(1);
    venue.setWriteInterval(ofSeconds(1));
    Operator operator = new Operator(venue.cluster, venue.getFollowerZones().getFirst());
    operator.execute(admin -> admin.moveStreamAsync("orders", owner.getName()));
    Cancellable fault = injectFault(kind);
    waitForFailover();
    int epoch = venue.getMetadata().epoch();

    venue.runFor(ofSeconds(70));

    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
    assertThat(operator.waitForProblem("broker_unreachable").description())
        .contains(owner.getName());
    fault.cancel();
    operator.waitUntilHealthy();
    venue.cluster.waitUntil("the return", ofSeconds(130), () -> venue.getOwner().equals(owner));
    venue.cluster.verifyHistories();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsOwnerWhenBrokersOfOneZoneCannotConnect(int brokersPerZone) {
    startCluster(brokersPerZone);
    String faultyZone = venue.getFollowerZones().getFirst();
    int epoch = venue.getMetadata().epoch();

    venue.network.blockListenPort(
        hasRole(Role.BROKER).and(host -> host.getZone().equals(faultyZone)), hasRole(Role.BROKER));
    venue.runFor(ofSeconds(8));

    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
    venue.verifyWritesResume();
  }

  @Test
  void replacesOwnerWhenOnlyOneOtherBrokerRuns() {
    startClusterWithOneFollower();
    long faultNanos = venue.getTimeNanos();

    injectFault(InboundFault.LISTEN_PORT);

    waitForFailover();
    venue.verifyWritesResume(venue.getProducers(), faultNanos);
  }

  @Test
  @ExpectedToFail("A sole report does not show which end of the path is broken")
  void keepsOwnerWhenTheOnlyOtherBrokerCannotConnect() {
    ServerHost follower = startClusterWithOneFollower();

    venue.network.blockListenPort(follower::equals, hasRole(Role.BROKER));
    venue.runFor(ofSeconds(4));

    assertThat(venue.getOwner()).isEqualTo(owner);
  }

  @Test
  void keepsOwnerWhenInboundLinksOfAllBrokersAreSaturated() {
    startCluster(1);
    int epoch = venue.getMetadata().epoch();

    Cancellable limit = venue.network.limitListenPort(_ -> true, hasRole(Role.BROKER), 500_000);
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(10), 4, LARGE_RECORD_BYTES));
    venue.runFor(ofSeconds(6));

    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
    limit.cancel();
    venue.cluster.verifyHistories();
  }

  @Test
  void replacesOwnerOnceIfAllZonesSaturateOnlyItsInboundLinks() {
    startCluster(1);
    int epoch = venue.getMetadata().epoch();

    Cancellable limit = venue.network.limitListenPort(_ -> true, owner::equals, 500_000);
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(10), 4, LARGE_RECORD_BYTES));
    venue.runFor(ofSeconds(6));

    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch + 1);
    limit.cancel();
    venue.cluster.verifyHistories();
  }

  @Test
  void replacesOwnerWhoseInboundLinksCarryAFractionOfTheLoad() {
    startCluster(1);
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(10), 1, LARGE_RECORD_BYTES));

    venue.network.limitListenPort(hasRole(Role.BROKER), owner::equals, 200_000);

    waitForFailover();
  }

  @ParameterizedTest
  @CsvSource({"1, 500000, 2", "1, 500000, 1", "2, 500000, 2", "1, 2500000, 2"})
  void replacesOwnerOnceIfOnlyItsInboundLinksAreSaturated(
      int brokersPerZone, long bytesPerSecond, int loadedZoneCount) {
    startCluster(brokersPerZone);
    int epoch = venue.getMetadata().epoch();
    List<String> loadedZones = venue.getFollowerZones().subList(0, loadedZoneCount);

    Cancellable limit = venue.network.limitListenPort(_ -> true, owner::equals, bytesPerSecond);
    venue
        .getProducers(host -> loadedZones.contains(host.getZone()))
        .forEach(producer -> producer.startLoad(ofMillis(10), 4, LARGE_RECORD_BYTES));
    venue.runFor(ofSeconds(5));

    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch + 1);
    assertThat(venue.getOwner().getZone()).isNotEqualTo(owner.getZone());
    limit.cancel();
    venue.cluster.verifyHistories();
  }

  @Test
  void replacesOwnerInTimeSoonAfterAnOverload() {
    startCluster(1);
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(10), 1, LARGE_RECORD_BYTES));
    Cancellable limit = venue.network.limitListenPort(_ -> true, hasRole(Role.BROKER), 200_000);
    venue.runFor(ofSeconds(24));
    limit.cancel();
    venue.runFor(ofSeconds(6));
    assertThat(venue.getOwner()).isEqualTo(owner);

    venue.network.limitListenPort(hasRole(Role.BROKER), owner::equals, 200_000);

    waitForFailover();
  }

  @Test
  void returnsNoStreamUntilInboundLinksCarryTheLoad() {
    startCluster(1);
    Operator operator = new Operator(venue.cluster, venue.getFollowerZones().getFirst());
    operator.execute(admin -> admin.moveStreamAsync("orders", owner.getName()));
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(10), 1, LARGE_RECORD_BYTES));
    Cancellable limit = venue.network.limitListenPort(_ -> true, owner::equals, 400_000);
    waitForFailover();
    int epoch = venue.getMetadata().epoch();
    venue.setWriteInterval(ofSeconds(1));

    venue.runFor(ofSeconds(70));

    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
    assertThat(operator.waitForProblem("broker_unreachable").description())
        .contains(owner.getName());
    limit.cancel();
    venue.cluster.waitUntil("the return", ofSeconds(130), () -> venue.getOwner().equals(owner));
    operator.waitUntilHealthy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOwnerWhenLinksOfOneFollowerAreSlow(boolean toAllBrokers) {
    startCluster(1);
    int epoch = venue.getMetadata().epoch();
    String faultyZone = venue.getFollowerZones().getFirst();
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(10), 1, LARGE_RECORD_BYTES));

    venue.network.limitListenPort(
        host -> host.getZone().equals(faultyZone),
        toAllBrokers ? hasRole(Role.BROKER) : owner::equals,
        200_000);
    venue.runFor(ofSeconds(8));

    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
  }

  @Test
  void namesZoneWhoseLinkToOwnerIsSlow() {
    startCluster(1);
    String faultyZone = venue.getFollowerZones().getFirst();
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(10), 1, LARGE_RECORD_BYTES));

    Cancellable limit =
        venue.network.limitListenPort(
            host -> host.getZone().equals(faultyZone), owner::equals, 200_000);

    Operator operator = new Operator(venue.cluster, owner.getZone());
    assertThat(operator.waitForProblem("broker_unreachable").description())
        .contains("zone " + faultyZone);
    limit.cancel();
    operator.waitUntilHealthy();
  }

  @Test
  void replacesOwnerWithSlowInboundLinkWhenOnlyOneOtherBrokerRuns() {
    startClusterWithOneFollower();
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(10), 1, LARGE_RECORD_BYTES));

    venue.network.limitListenPort(hasRole(Role.BROKER), owner::equals, 200_000);
    venue.runFor(ofSeconds(5));

    assertThat(venue.getOwner()).isNotEqualTo(owner);
  }

  private void startCluster(int brokersPerZone) {
    venue = new LoadedCluster(LoadedCluster.FULL_SIZE_WAL.withNodesPerZone(brokersPerZone, 1));
    venue
        .getProducers()
        .forEach(producer -> producer.startLoad(ofMillis(100), 1, LARGE_RECORD_BYTES));
    venue.runFor(ofSeconds(1));
    owner = venue.getOwner();
  }

  private ServerHost startClusterWithOneFollower() {
    startCluster(1);
    List<ServerHost> followers =
        venue.cluster.getServers(Role.BROKER).stream().filter(host -> !host.equals(owner)).toList();
    followers.getLast().kill();
    venue.runFor(ofSeconds(1));
    return followers.getFirst();
  }

  private void waitForFailover() {
    venue.cluster.waitUntil("the failover", ofSeconds(3), () -> !venue.getOwner().equals(owner));
  }

  private Cancellable injectFault(InboundFault kind) {
    Predicate<Host> zone = host -> host.getZone().equals(owner.getZone());
    return switch (kind) {
      case LISTEN_PORT -> venue.network.blockListenPort(_ -> true, owner::equals);
      case MTU -> venue.network.dropLargePackets(_ -> true, owner::equals);
      case ZONE_LISTEN_PORTS -> venue.network.blockListenPort(zone.negate(), zone);
      case ZONE_MTU -> venue.network.dropLargePackets(zone.negate(), zone);
      case LATENCY ->
          venue.network.addDelay(
              hasRole(Role.BROKER).or(hasRole(Role.CLIENT)), owner::equals, ofMillis(900)::toNanos);
      case BANDWIDTH -> venue.network.limitListenPort(_ -> true, owner::equals, 8000);
    };
  }
}
