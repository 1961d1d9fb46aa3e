package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Another node answers at the address of a target or a broker. */
final class ReusedAddressTest {
  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;

  @Test
  void countsOneFenceOnceForDeletion() {
    Operator operator = new Operator(cluster, "c");
    cluster.expectEnd(venue.stream);
    venue.getTarget("c").kill();
    replaceAtAddress("a", "b");

    operator.verifyRefused(
        admin -> admin.deleteStreamAsync("orders"), Code.UNAVAILABLE, "being deleted");
  }

  @Test
  void repairsSegmentWithOneCopy() {
    venue.setObjectStoreDown(true);
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.runFor(ofSeconds(1));
    long segmentId = venue.getMetadata().getOpenSegmentId();
    replaceAtAddress("a", "b");
    venue.getTarget("c").start();

    cluster.waitUntil(
        "the repair",
        ofSeconds(45),
        () ->
            venue.getMetadata().chain().stream()
                .noneMatch(segment -> segment.segmentId() == segmentId));
  }

  @Test
  void sendsNoFenceToOtherTarget() {
    venue.getTarget("c").kill();
    venue.waitForEnsembleSize(2);
    venue.getTarget("c").start();
    venue.getTarget("a").setPaused(true);
    LoadedCluster.restartHost(venue.getTarget("b"));
    venue.getOwner().kill();
    venue.messages.waitForMessage(_ -> true, MessageMonitor::isFenceRequest);
    var replyCount =
        venue.messages.countMessages(venue.getTarget("c")::equals, MessageMonitor::isFenceReply);

    replaceAtAddress("a", "c");
    venue.runFor(ofSeconds(3));

    assertThat(replyCount).hasValue(0);
  }

  @Test
  void clientReconnectsOnceTheAddressLeadsToItsBrokerAgain() {
    ServerHost expected = cluster.getServer("broker-b1");
    Cancellable redirection =
        cluster
            .getNetwork()
            .redirectAddress(expected.getAddress(), cluster.getServer("broker-a1").getAddress());
    ClientHost client = cluster.startClient("b");
    RecordingProducer producer = venue.openProducer(client, "subject");
    venue.runFor(ofSeconds(1));
    redirection.cancel();
    venue.runFor(ofSeconds(4));
    Set<String> destinations = new HashSet<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, destination, message) -> {
              if (source.equals(client.getName()) && message instanceof Append) {
                destinations.add(destination);
              }
            });

    producer.append(1, 100);
    venue.runFor(ofSeconds(1));

    assertThat(destinations).containsExactly(expected.getName());
  }

  private void replaceAtAddress(String stoppedZone, String answeringZone) {
    ServerHost stopped = venue.getTarget(stoppedZone);
    stopped.kill();
    cluster
        .getNetwork()
        .redirectAddress(stopped.getAddress(), venue.getTarget(answeringZone).getAddress());
  }
}
