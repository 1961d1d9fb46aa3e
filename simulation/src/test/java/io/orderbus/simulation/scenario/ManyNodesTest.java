package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerNode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clusters in which most links are in standby. */
final class ManyNodesTest {
  @Test
  void sendsNoMoreIdleFramesPerNodeInLargerCluster() {
    assertThat(countIdleFrames(16) / 16).isLessThan(countIdleFrames(4) / 4 * 11 / 10);
  }

  @Test
  void detectsCutFromAllTargetsWithoutProbingThemInTurn() {
    SimulatedCluster cluster = startCluster(8);
    ServerHost broker = cluster.getServer("broker-a1");

    cluster.getNetworkFaults().cutBothWays(broker::equals, hasRole(Role.STORAGE));

    cluster.waitUntil("no target", ofSeconds(1), () -> countReachableTargets(broker) == 0);
  }

  @Test
  void detectsCutFromUnusedTarget() {
    SimulatedCluster cluster = startCluster(8);
    ServerHost broker = cluster.getServer("broker-a1");

    Cancellable cut =
        cluster
            .getNetworkFaults()
            .cutBothWays(broker::equals, cluster.getServer("target-b5")::equals);

    cluster.waitUntil("the cut", ofSeconds(3), () -> countReachableTargets(broker) == 23);
    cut.cancel();
    cluster.waitUntil("the heal", ofSeconds(1), () -> countReachableTargets(broker) == 24);
  }

  /** {@code -Dorderbus.streamCount=N} runs more streams. */
  @Test
  void acknowledgesOnAllStreamsWithinOneSecondOfZoneLoss() {
    SimulatedCluster cluster = startCluster(4);
    String lostZone = cluster.findLeader().orElseThrow().getZone();
    ClientHost client = cluster.startClient(lostZone.equals("b") ? "c" : "b");
    List<RecordingProducer> producers =
        IntStream.range(0, Integer.getInteger("orderbus.streamCount", 240))
            .mapToObj(
                index -> client.openProducer(cluster.createStream("stream-" + index), "gateway"))
            .toList();
    cluster.runFor(ofSeconds(1));

    Cancellable cut = cluster.getNetworkFaults().isolateZone(lostZone);
    List<Write> writes = producers.stream().map(producer -> producer.append(1, 100)).toList();

    cluster.waitUntil(
        "all commits", ofSeconds(1), () -> writes.stream().allMatch(Write::isCommitted));
    cut.cancel();
    cluster.verifyHistories();
  }

  private static SimulatedCluster startCluster(int groupCount) {
    var cluster =
        new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(groupCount, groupCount));
    cluster.runFor(ofSeconds(2));
    return cluster;
  }

  private static long countIdleFrames(int groupCount) {
    SimulatedCluster cluster = startCluster(groupCount);
    long startCount = cluster.getNetwork().getFrameCount();
    cluster.runFor(ofSeconds(5));
    return cluster.getNetwork().getFrameCount() - startCount;
  }

  private static int countReachableTargets(ServerHost broker) {
    return ((BrokerNode) broker.getNode()).collectStatistics().reachableTargetCount();
  }
}
