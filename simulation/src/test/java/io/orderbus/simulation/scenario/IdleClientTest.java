package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerNode;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.CommandSender;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients whose links are in standby, and whose producers and readers get few ticks. */
final class IdleClientTest {
  private static final Duration IDLE_DURATION = ofSeconds(5);

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(4, 4));
  private final StreamHistory stream = cluster.createStream("orders");
  private final CommandSender sender =
      new CommandSender(cluster.startClient("a"), cluster.getServer("broker-a1"));

  @Test
  void idleProducerCausesFewFrames() {
    cluster.runFor(IDLE_DURATION);
    cluster.startClient("a").openProducer(stream, "first");
    double serverFrameRate = measureIdleFrameRate();
    int clientCount = 100;

    IntStream.range(0, clientCount)
        .forEach(index -> cluster.startClient("a").openProducer(stream, "gateway-" + index));

    // One connection that is not in standby has 80 frames a second.
    assertThat((measureIdleFrameRate() - serverFrameRate) / clientCount).isLessThan(12);
  }

  @Test
  void connectsOnlyToPreferredBrokersUntilTheyFail() {
    cluster.runFor(IDLE_DURATION);
    int startCount = countClientConnections();
    ClientHost client = cluster.startClient("a");
    client.restartWithBootstrap(findClientBroker());

    RecordingProducer producer = openIdleProducer(client);

    assertThat(countClientConnections() - startCount).isEqualTo(6);
    List<String> preferredIds = listRoute().subList(0, 6);
    Cancellable cut =
        cluster
            .getNetworkFaults()
            .cutBothWays(client::equals, host -> preferredIds.contains(host.getName()));
    long cutNanos = cluster.getTimeNanos();
    producer.startLoad(ofMillis(50), 1, 100);
    cluster.waitUntil("a commit", ofSeconds(1), () -> producer.hasAckSince(cutNanos));
    cut.cancel();
    cluster.verifyHistories();
  }

  @Test
  void looksUpARouteOnlyAfterAChange() {
    ClientHost client = cluster.startClient("a");
    client.openReader(stream, 0);
    openIdleProducer(client);
    List<Message> messages = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(client.getName())) {
                messages.add(message);
              }
            });

    cluster.runFor(ofSeconds(130));
    assertThat(messages)
        .noneMatch(message -> message instanceof Message.Request(_, Command.LookupStream _));

    String otherGroupId = listRoute().getLast();
    cluster.waitForResult(
        "the move",
        ofSeconds(5),
        cluster.startClient("a").getClient().getAdmin().moveStreamAsync("orders", otherGroupId));
    cluster.runFor(ofSeconds(2));
    assertThat(messages)
        .hasAtLeastOneElementOfType(ClientMessage.AttachProducer.class)
        .hasAtLeastOneElementOfType(ClientMessage.Subscribe.class);
  }

  @Test
  void idleProducerReturnsToItsZoneAfterARestartOfAFollower() {
    cluster.runFor(IDLE_DURATION);
    String zone = cluster.getOwner(stream).getZone().equals("a") ? "b" : "a";
    RecordingProducer producer = openIdleProducer(cluster.startClient(zone));
    ServerHost follower = cluster.getServer(listRoute(zone).getFirst());
    follower.kill();
    cluster.runFor(ofSeconds(20));
    List<String> attachedIds = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (_, destination, message) -> {
              if (message instanceof ClientMessage.AttachProducer) {
                attachedIds.add(destination);
              }
            });

    follower.start();

    cluster.waitUntil("the return", ofSeconds(30), () -> attachedIds.contains(follower.getName()));
    cluster.waitUntil("a commit", ofMillis(100), producer.append(1, 100)::isCommitted);
  }

  @Test
  void ticksOnlyTheProducersAndReadersThatHaveTraffic() {
    ClientHost client = cluster.startClient("a");
    StreamHistory otherStream = cluster.createStream("trades");
    for (int index = 0; index < 50; index++) {
      client.openProducer(otherStream, "gateway-" + index);
      client.openReader(otherStream, 0);
    }
    client.openReader(stream, 0);
    client.openProducer(stream, "gateway").startLoad(ofMillis(20), 1, 100);

    cluster.runFor(IDLE_DURATION);

    assertThat(((DefaultClient) client.getClient()).countActiveSessions()).isEqualTo(2);
  }

  @Test
  void idleClientRarelyWakesItsThread() {
    ClientHost client = cluster.startClient("a");
    openIdleProducer(client);
    long startCount = client.getEventLoop().getIterationCount();

    cluster.runFor(ofSeconds(10));

    // A tick each 10 ms would be 1,000 iterations.
    assertThat(client.getEventLoop().getIterationCount() - startCount).isBetween(10L, 250L);
  }

  @Test
  void idleClientsRarelyWakeTheirBroker() {
    openIdleProducer(cluster.startClient("a"));
    long baseCount = countBrokerIterations();
    int clientCount = 100;

    for (int index = 0; index < clientCount; index++) {
      cluster.startClient("a").openProducer(stream, "gateway-" + index);
      cluster.runFor(ofMillis(1));
    }
    cluster.runFor(IDLE_DURATION);

    assertThat((countBrokerIterations() - baseCount) / clientCount).isLessThan(5);
  }

  private long countBrokerIterations() {
    ServerHost broker = findClientBroker();
    long startCount = broker.getEventLoop().getIterationCount();
    cluster.runFor(ofSeconds(1));
    return broker.getEventLoop().getIterationCount() - startCount;
  }

  @Test
  void firstWriteCommitsWithinMilliseconds() {
    RecordingProducer producer = openIdleProducer(cluster.startClient("a"));

    Write write = producer.append(1, 100);

    cluster.waitUntil("the commit", ofMillis(10), write::isCommitted);
    cluster.verifyHistories();
  }

  @Test
  void rejectsWriteWhoseConnectionHasFailedInStandby() {
    ClientHost client = cluster.startClient("a");
    RecordingProducer producer = openIdleProducer(client);
    Cancellable cut = cluster.getNetworkFaults().isolateHosts(client::equals);
    cluster.runFor(ofSeconds(1));

    Write write = producer.append(1, 100);

    cluster.waitUntil("the rejection", ofSeconds(2), write::isRejected);
    cut.cancel();
    cluster.verifyHistories();
  }

  @Test
  void commitsWriteWhoseBrokerHasFailedInStandby() {
    RecordingProducer producer = openIdleProducer(cluster.startClient("a"));
    Cancellable cut = cluster.getNetworkFaults().isolateHosts(findClientBroker()::equals);
    cluster.runFor(ofSeconds(3));

    Write write = producer.append(1, 100);

    cluster.waitUntil("the commit", ofMillis(300), write::isCommitted);
    cut.cancel();
    cluster.verifyHistories();
  }

  @Test
  void idleReaderLeavesSilentBrokerBeforeItsConnectionTimesOut() {
    ClientHost client = cluster.startClient("a");
    RecordingReader reader = client.openReader(stream, 0);
    RecordingProducer producer = openIdleProducer(cluster.startClient("b"));
    Cancellable cut =
        cluster.getNetworkFaults().cutBothWays(client::equals, findClientBroker()::equals);

    producer.append(1, 100);

    cluster.waitUntil("the delivery", ofMillis(300), () -> reader.getNextOffset() == 1);
    cut.cancel();
    cluster.verifyHistories();
  }

  @Test
  void idleClientsReturnAfterRestartOfAllBrokers() {
    List<RecordingProducer> producers =
        IntStream.range(0, 20)
            .mapToObj(index -> cluster.startClient("a").openProducer(stream, "gateway-" + index))
            .toList();
    cluster.runFor(IDLE_DURATION);
    int connectionCount = countClientConnections();

    cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    cluster.runFor(ofSeconds(10));
    cluster.getServers(Role.BROKER).forEach(ServerHost::start);

    cluster.waitUntil(
        "all connections", ofSeconds(10), () -> countClientConnections() >= connectionCount);
    cluster.runFor(ofSeconds(2));
    List<Write> writes = producers.stream().map(producer -> producer.append(1, 100)).toList();
    cluster.waitUntil(
        "all commits", ofSeconds(1), () -> writes.stream().allMatch(Write::isCommitted));
    cluster.verifyHistories();
  }

  @Test
  void dormantProducerReplacesItsSessionOnlyForAWrite() {
    RecordingProducer producer = openIdleProducer(cluster.startClient("a"));
    List<Message> attachments = recordAttachments();

    findClientBroker().kill();
    cluster.runFor(ofSeconds(5));

    assertThat(attachments).isEmpty();
    cluster.waitUntil("the commit", ofMillis(20), producer.append(1, 100)::isCommitted);
    cluster.verifyHistories();
  }

  @Test
  void dormantProducerReplacesItsSessionForAHeartbeat() {
    openIdleProducer(cluster.startClient("a"));
    List<Message> attachments = recordAttachments();

    findClientBroker().kill();

    cluster.waitUntil("a session", ofSeconds(20), () -> !attachments.isEmpty());
  }

  @Test
  void dormantProducerSleepsThroughARestartOfAllBrokersAndRestoresItsSession() {
    ClientHost client = cluster.startClient("a");
    openIdleProducer(client);
    List<Message> attachments = recordAttachments();
    long startCount = client.getEventLoop().getIterationCount();

    cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    cluster.runFor(ofSeconds(2));
    cluster.getServers(Role.BROKER).forEach(ServerHost::start);
    cluster.runFor(ofSeconds(8));

    assertThat(attachments).isNotEmpty();
    assertThat(client.getEventLoop().getIterationCount() - startCount).isLessThan(1000);
  }

  private List<Message> recordAttachments() {
    List<Message> attachments = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof ClientMessage.AttachProducer) {
                attachments.add(message);
              }
            });
    return attachments;
  }

  private RecordingProducer openIdleProducer(ClientHost client) {
    RecordingProducer producer = client.openProducer(stream, "gateway");
    cluster.runFor(IDLE_DURATION);
    return producer;
  }

  /** Returns the broker that serves the stream's clients in zone a. */
  private ServerHost findClientBroker() {
    return cluster.getServer(listRoute().getFirst());
  }

  private List<String> listRoute() {
    return listRoute("a");
  }

  /** Returns the brokers' ids, best first for a client in {@code zone}. */
  private List<String> listRoute(String zone) {
    var lookup = new Command.LookupStream("orders", zone, /* allowsStale= */ false);
    Result route = cluster.waitForResult("the route", ofSeconds(1), sender.sendCommand(lookup));
    return ((Result.StreamRoute) route).brokers().stream().map(NodeInfo::nodeId).toList();
  }

  private double measureIdleFrameRate() {
    cluster.runFor(IDLE_DURATION);
    long startCount = cluster.getNetwork().getFrameCount();
    cluster.runFor(ofSeconds(20));
    return (cluster.getNetwork().getFrameCount() - startCount) / 20.0;
  }

  private int countClientConnections() {
    return cluster.getServers(Role.BROKER).stream()
        .mapToInt(
            broker -> ((BrokerNode) broker.getNode()).collectStatistics().clientConnectionCount())
        .sum();
  }
}
