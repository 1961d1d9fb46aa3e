package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.scenario.LoadedCluster.FULL_SIZE_WAL;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.simulation.cluster.TrafficCounter.Flow;
import io.orderbus.simulation.history.Write;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a producer goes when it loses its broker, and what that costs the servers. */
final class ProducerMoveTest {
  private final LoadedCluster venue =
      new LoadedCluster(FULL_SIZE_WAL.withNodesPerZone(2, 1).withCacheBytes(256 << 10));
  private final String zone = venue.getFollowerZones().getFirst();
  private final ServerHost follower = getGroupBroker(zone);

  @Test
  void usesOwnerUntilItsBrokerReturns() {
    follower.kill();
    venue.runFor(ofSeconds(1));

    assertThat(listBrokersInUse()).containsExactly(venue.getOwner().getName());

    follower.start();
    venue.runFor(ofSeconds(4));

    assertThat(listBrokersInUse()).containsExactly(follower.getName());
    venue.cluster.verifyHistories();
  }

  /** The writes have left every tail cache. A broker of another group has never had them. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void getsLostAcknowledgementsWithoutReadOfTargets(boolean movesWithinGroup) {
    ServerHost remoteFollower = getGroupBroker(venue.getFollowerZones().getLast());
    ServerHost destination =
        movesWithinGroup ? remoteFollower : getOtherGroupBroker(remoteFollower.getZone());
    ClientHost client = venue.cluster.startClient(zone);
    RecordingProducer producer = venue.openProducer(client, "moving");
    RecordingProducer bulk =
        venue.openProducer(venue.getClient(venue.getOwner().getZone()), "bulk");
    venue.runFor(ofMillis(100));
    AtomicInteger readCount =
        venue.messages.countMessages(
            destination::equals, message -> message instanceof Message.Request(_, ReadEntries _));

    venue.network.cutOneWay(
        hasRole(Role.BROKER).and(host -> !host.equals(destination)), client::equals);
    List<Write> writes = Stream.generate(() -> producer.append(1, 200)).limit(3).toList();
    venue.runFor(ofMillis(10));
    for (int count = 0; count < 16; count++) {
      venue.cluster.waitUntil("a bulk write", ofMillis(10), bulk.append(1, 32 << 10)::isCommitted);
    }
    venue.cluster.waitUntil(
        "the acknowledgements",
        ofSeconds(1),
        () -> writes.stream().allMatch(write -> write.getAckNanos() != Write.NONE));

    assertThat(readCount).hasValue(0);
    venue.network.healAll();
    venue.cluster.verifyHistories();
  }

  /** Returns the brokers that get appends from the client of {@link #zone} in the next 300 ms. */
  private List<String> listBrokersInUse() {
    TrafficCounter traffic = new TrafficCounter(venue.cluster);
    venue.runFor(ofMillis(300));
    return venue.cluster.getServers(Role.BROKER).stream()
        .filter(
            broker ->
                traffic
                        .getTraffic(new Flow(venue.getClient(zone), broker, Append.class)::equals)
                        .messageCount()
                    > 0)
        .map(Host::getName)
        .toList();
  }

  private ServerHost getGroupBroker(String brokerZone) {
    return getRankedBroker(brokerZone, 0);
  }

  private ServerHost getOtherGroupBroker(String brokerZone) {
    return getRankedBroker(brokerZone, 1);
  }

  private ServerHost getRankedBroker(String brokerZone, int rank) {
    List<NodeMetadata> brokers =
        Placement.rankNodes(
            venue.cluster.getMetadata(), Role.BROKER, brokerZone, venue.getOwner().getName());
    return venue.cluster.getServer(brokers.get(rank).info().nodeId());
  }
}
